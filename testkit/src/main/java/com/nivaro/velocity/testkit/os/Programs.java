package com.nivaro.velocity.testkit.os;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs other programs. */
public final class Programs {
    private Programs() {}

    /** Runs a program to completion and returns its output. Throws {@link IllegalStateException} if it fails. */
    public static String runProgram(String... command) {
        return runProgramWithInput("", command);
    }

    public static String runProgramWithInput(String input, String... command) {
        List<String> resolvedCommand = new ArrayList<>(List.of(command));
        resolvedCommand.set(0, findProgram(command[0]));
        try {
            Process process = new ProcessBuilder(resolvedCommand)
                    .redirectErrorStream(true)
                    .start();
            try (OutputStream standardInput = process.getOutputStream()) {
                standardInput.write(input.getBytes(UTF_8));
            }
            String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
            int exitStatus = process.onExit().join().exitValue();
            if (exitStatus != 0) {
                throw new IllegalStateException("`%s` exited with status %s: %s"
                        .formatted(String.join(" ", command), exitStatus, output.replace('\n', ' ')));
            }
            return output;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot run " + command[0], exception);
        }
    }

    /** Returns the command that runs {@code mainClass} on this JVM's runtime and class path. */
    public static List<String> createJavaCommand(List<String> jvmOptions, String mainClass) {
        return createJavaCommand(jvmOptions, System.getProperty("java.class.path"), mainClass);
    }

    public static List<String> createJavaCommand(List<String> jvmOptions, String classPath, String mainClass) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", classPath, mainClass));
        return command;
    }

    /** Searches PATH, then the directories of the network tools, which PATH often lacks. Accepts an absolute path. */
    public static String findProgram(String name) {
        return Stream.of((System.getenv("PATH") + ":/usr/sbin:/sbin").split(":"))
                .map(directory -> Path.of(directory).resolve(name))
                .filter(path -> Files.isRegularFile(path) && Files.isExecutable(path))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("the program `%s` is not installed".formatted(name)))
                .toString();
    }
}
