package com.nivaro.velocity.testkit.clock;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** The file beside a node's configuration through which its {@link ClockAgent} is controlled. */
public record ClockControl(Path configFile) {
    /**
     * Sets the wall clock relative to the true time, and changes the monotonic clock from its current value. This takes
     * effect at the node's next start, or at once if the node was started after an earlier call.
     */
    public void setErrors(ClockError wall, ClockError monotonic) {
        try {
            Path temporaryFile = Files.write(
                    configFile.resolveSibling("clock-errors.tmp"), List.of(wall.toString(), monotonic.toString()));
            Files.move(temporaryFile, getFile(), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Gives the node its real clocks from its next start on. */
    public void removeErrors() {
        try {
            Files.deleteIfExists(getFile());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the options that attach the agent, if errors are set. Its classes are on the node's class path. */
    public List<String> prepareJvmOptions() {
        if (!Files.exists(getFile())) {
            return List.of();
        }
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", ClockAgent.class.getName());
        Path jar = configFile.resolveSibling("clock-agent.jar");
        try {
            new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return List.of("-javaagent:%s=%s".formatted(jar, getFile()));
    }

    private Path getFile() {
        return configFile.resolveSibling("clock-errors");
    }
}
