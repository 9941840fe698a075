package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Applies random schemas and events at the stated limits in a JVM with a small heap, with expiry, schema changes, delayed deltas
 * and restarts. Each schema is refused or served, apply never fails, and every complete value equals {@link AggregateModel}.
 */
class SchemaLimitsPropertyTest {
    private static final int HEAP_MEBIBYTES = 160;

    @ParameterizedTest
    @ValueSource(longs = {20270110, 20270111})
    void servesOrRefusesEverySchema(long seed, @TempDir Path directory) throws IOException, InterruptedException {
        Path output = directory.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx%sm".formatted(HEAP_MEBIBYTES),
                        // Objects then have the sizes that they have on a node.
                        "-XX:+UseSerialGC",
                        "-XX:-UseCompressedOops",
                        "-XX:+UseCompactObjectHeaders",
                        "-XX:NewRatio=5",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:+ExitOnOutOfMemoryError",
                        "--enable-native-access=ALL-UNNAMED",
                        "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SchemaLimitsScenario.class.getName(),
                        Long.toString(seed))
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            int exitStatus = process.waitFor();
            assertThat(exitStatus).as(Files.readString(output)).isZero();
        } finally {
            process.destroyForcibly();
        }
    }
}
