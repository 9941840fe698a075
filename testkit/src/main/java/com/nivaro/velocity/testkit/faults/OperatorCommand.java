package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.cluster.Installation;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A {@code velocity} command in a process of its own, which runs while the suite injects a fault. */
final class OperatorCommand implements AutoCloseable {
    private final NodeSupervisor supervisor;
    private final List<String> arguments;
    private final Path outputFile;
    private final Path errorFile;
    private final Process process;

    /** Starts the command with {@code --json}. */
    OperatorCommand(NodeSupervisor supervisor, Object... arguments) throws IOException {
        this.supervisor = supervisor;
        this.arguments = Stream.concat(Stream.of(arguments).map(String::valueOf), Stream.of("--json"))
                .toList();
        Path directory = supervisor.getCluster().getDirectory();
        outputFile = Files.createTempFile(directory, "command-", ".json");
        errorFile = Files.createTempFile(directory, "command-", ".log");
        process = new ProcessBuilder(Installation.findInstallation().createToolCommand(this.arguments))
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile())
                .start();
    }

    /** Runs a command that must succeed, and returns its result. */
    static JsonNode runCommand(NodeSupervisor supervisor, Duration timeout, Object... arguments) throws IOException {
        try (OperatorCommand command = new OperatorCommand(supervisor, arguments)) {
            return command.waitForResult(timeout);
        }
    }

    boolean isRunning() {
        return process.isAlive();
    }

    CompletableFuture<Process> getExit() {
        return process.onExit();
    }

    /** Returns whether the process has yet to open its first socket. */
    boolean isStarting() {
        File[] descriptors = new File("/proc/%s/fd".formatted(process.pid())).listFiles();
        return process.isAlive()
                && descriptors != null
                && Stream.of(descriptors).noneMatch(OperatorCommand::isSocket);
    }

    /** Returns whether the command succeeded. Throws {@link IllegalStateException} on a timeout. */
    boolean waitForExit(Duration timeout) {
        if (!supervisor.superviseUntil(timeout, () -> !process.isAlive())) {
            throw createFailure("still runs after %s s".formatted(timeout.toSeconds()));
        }
        return process.exitValue() == 0;
    }

    /** Returns the result. Throws {@link IllegalStateException} on a failure or a timeout. */
    JsonNode waitForResult(Duration timeout) {
        if (!waitForExit(timeout)) {
            throw createFailure("exited with status " + process.exitValue());
        }
        return JsonMapper.shared().readTree(readFile(outputFile));
    }

    String getErrorOutput() {
        return readFile(errorFile);
    }

    /** Returns the last line of standard error, which has the error code of a failed command. */
    String getLastErrorLine() {
        return readFile(errorFile).strip().lines().reduce("", (_, line) -> line);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private IllegalStateException createFailure(String failure) {
        return new IllegalStateException("`velocity %s` %s: %s %s"
                .formatted(String.join(" ", arguments), failure, getLastErrorLine(), readFile(outputFile)));
    }

    private static boolean isSocket(File descriptor) {
        try {
            return Files.readSymbolicLink(descriptor.toPath()).toString().startsWith("socket:");
        } catch (IOException descriptorIsClosed) {
            return false;
        }
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
