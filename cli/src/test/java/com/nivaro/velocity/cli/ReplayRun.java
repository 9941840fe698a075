package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** A finished {@code velocity replay}, with the rejections that it has printed. */
record ReplayRun(CommandResult result, String rejections, Path output) {
    /** Writes the schema and the output to {@code directory}. */
    static ReplayRun replayFile(Path directory, String schema, Path input, String options) throws IOException {
        Path output = directory.resolve("features.jsonl");
        Files.deleteIfExists(output);
        Path schemaFile = Files.writeString(directory.resolve("schema.yaml"), schema);
        PrintStream originalError = System.err;
        var error = new ByteArrayOutputStream();
        System.setErr(new PrintStream(error, true, UTF_8));
        try {
            String arguments = "replay --schema %s %s %s".formatted(schemaFile, input, options);
            return new ReplayRun(runCommand(arguments.strip(), "--output", output), error.toString(UTF_8), output);
        } finally {
            System.setErr(originalError);
        }
    }

    static ReplayRun replayText(Path directory, String schema, String input, String options) throws IOException {
        return replayFile(directory, schema, Files.writeString(directory.resolve("input"), input), options);
    }

    /** Requires success, and returns the values of each written row, separated by spaces. */
    List<String> readColumns(String... names) throws IOException {
        result.getOutput();
        return Files.readAllLines(output).stream()
                .map(JsonMapper.shared()::readTree)
                .map(row -> Stream.of(names)
                        .map(name -> row.path(name).asString(""))
                        .collect(Collectors.joining(" ")))
                .toList();
    }

    /** Requires a failure that has left no file, and returns its messages. */
    String getRefusal() {
        assertThat(output).doesNotExist();
        assertThat(Path.of(output + ".partial")).doesNotExist();
        return rejections + result.getError();
    }
}
