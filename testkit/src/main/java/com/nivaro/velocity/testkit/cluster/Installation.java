package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.testkit.clock.ClockControl;
import com.nivaro.velocity.testkit.os.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A checkout or an unpacked archive, from which nodes are started.
 *
 * @param nodeMainClass runs a node when it is given the arguments {@code server --config FILE}
 */
public record Installation(Path homeDirectory, String classPath, String nodeMainClass) {
    private static final String MAIN_CLASS = "com.nivaro.velocity.cli.VelocityCommand";

    /** Returns the one of this process. Reads the system property {@code velocity.home}, which {@code bin/velocity} and the build's tests set. */
    public static Installation findInstallation() {
        String home = System.getProperty("velocity.home");
        if (home == null) {
            throw new IllegalStateException("the system property velocity.home is not set; use bin/velocity");
        }
        return new Installation(
                Path.of(home).toAbsolutePath().normalize(), System.getProperty("java.class.path"), MAIN_CLASS);
    }

    /** Returns the checkout in {@code directory}, after building it unless it is built. */
    public static Installation buildCheckout(Path directory) {
        Path home = directory.toAbsolutePath().normalize();
        Path buildScript = home.resolve("bin/build-jars");
        if (!Files.isExecutable(buildScript)) {
            throw new IllegalArgumentException(
                    "%s is not a checkout of Velocity: it has no bin/build-jars".formatted(home));
        }
        String jarDirectory = Programs.runProgram(buildScript.toString(), "cli")
                .lines()
                .toList()
                .getLast();
        return new Installation(home, jarDirectory + "/*", MAIN_CLASS);
    }

    public Path getDefaultSchema() {
        return homeDirectory.resolve("examples/payments.yaml");
    }

    /** Returns {@code clusters/} in the checkout or, since an archive is never written to, in the working directory. */
    public Path getDefaultDataDirectory() {
        boolean isCheckout = Files.exists(homeDirectory.resolve("pom.xml"));
        return (isCheckout ? homeDirectory : Path.of("").toAbsolutePath()).resolve("clusters");
    }

    /** Returns the command that runs {@code velocity} with {@code arguments}. */
    public List<String> createToolCommand(List<String> arguments) {
        // As in bin/velocity: the ciphers and a replay need the optimizing compiler.
        boolean copiesData = List.of("backup", "restore").contains(arguments.getFirst());
        List<String> command = Programs.createJavaCommand(
                List.of(
                        "@" + homeDirectory.resolve("config/tool-jvm.options"),
                        copiesData ? "-XX:+UseParallelGC" : "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=" + (copiesData ? 4 : 1),
                        "-Dvelocity.home=" + homeDirectory),
                classPath,
                nodeMainClass);
        command.addAll(arguments);
        return command;
    }

    List<String> createNodeCommand(Path configFile, boolean hasOwnCpus, List<String> agentOptions) {
        List<String> jvmOptions = new ArrayList<>(List.of("@" + homeDirectory.resolve("config/node-jvm.options")));
        if (!hasOwnCpus) {
            // Nodes that share a machine start faster, and leave it more memory, with a heap that grows on demand and
            // without a warm-up.
            jvmOptions.addAll(List.of("-Xms512m", "-XX:-AlwaysPreTouch", "-Dvelocity.warmUpSeconds=0"));
        }
        Stream.of(System.getenv().getOrDefault("VELOCITY_NODE_JAVA_OPTIONS", "").split("\\s+"))
                .filter(option -> !option.isEmpty())
                .forEach(jvmOptions::add);
        jvmOptions.addAll(new ClockControl(configFile).prepareJvmOptions());
        jvmOptions.addAll(agentOptions);
        List<String> command = Programs.createJavaCommand(jvmOptions, classPath, nodeMainClass);
        command.addAll(List.of("server", "--config", configFile.toString()));
        return command;
    }
}
