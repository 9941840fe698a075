package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleasedProgramTest {
    @Test
    void compilesAProgramWrittenForRelease010(@TempDir Path outputDirectory) {
        StringWriter diagnostics = new StringWriter();
        PrintWriter output = new PrintWriter(diagnostics);
        int exitStatus = ToolProvider.findFirst("javac")
                .orElseThrow()
                .run(
                        output,
                        output,
                        "--release",
                        "17",
                        "-d",
                        outputDirectory.toString(),
                        "../compatibility/client/ReleasedProgram.java");
        assertThat(exitStatus).as(diagnostics::toString).isZero();
    }
}
