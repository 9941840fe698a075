package com.nivaro.velocity.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a command printed when it ran in this JVM. */
record CommandResult(int exitStatus, String output, String errorOutput) {
    /** Runs {@code arguments}, which are separated by spaces, followed by {@code --directory directory}. */
    static CommandResult runCommand(String arguments, Path directory) {
        return runCommand(arguments, "--directory", directory);
    }

    static CommandResult runCommand(String arguments, String directoryOption, Path directory) {
        String[] allArguments = Stream.concat(
                        Stream.of(arguments.split(" ")), Stream.of(directoryOption, directory.toString()))
                .toArray(String[]::new);
        PrintStream originalOutput = System.out;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        StringWriter errorOutput = new StringWriter();
        System.setOut(new PrintStream(output, true, UTF_8));
        try {
            int exitStatus = VelocityCommand.createCommandLine()
                    .setErr(new PrintWriter(errorOutput, true))
                    .execute(allArguments);
            return new CommandResult(exitStatus, output.toString(UTF_8), errorOutput.toString());
        } finally {
            System.setOut(originalOutput);
        }
    }

    String getOutput() {
        assertThat(exitStatus).as(errorOutput + output).isZero();
        return output;
    }

    JsonNode getJson() {
        return JsonMapper.shared().readTree(getOutput());
    }

    String getError() {
        assertThat(exitStatus).as(output).isNotZero();
        assertThat(errorOutput).startsWith("velocity: ").doesNotContain("\tat ");
        return errorOutput;
    }
}
