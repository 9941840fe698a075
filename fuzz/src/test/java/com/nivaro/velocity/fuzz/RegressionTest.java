package com.nivaro.velocity.fuzz;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Runs each target without Jazzer. */
class RegressionTest {
    @ParameterizedTest
    @FieldSource("com.nivaro.velocity.fuzz.FuzzTargets#NAMES")
    void handlesTheSeedsAndEveryEarlierFinding(String name, @TempDir Path directory) throws IOException {
        FuzzTarget target = FuzzTargets.createTarget(name, directory);
        for (byte[] seed : target.createSeeds()) {
            target.runInput(seed);
        }
        Path regressionDirectory = Path.of("regressions", name);
        try (Stream<Path> files = Files.exists(regressionDirectory) ? Files.list(regressionDirectory) : Stream.of()) {
            files.forEach(
                    file -> assertThatCode(() -> FuzzTargets.runWithAllocationLimit(target, Files.readAllBytes(file)))
                            .as(file.toString())
                            .doesNotThrowAnyException());
        }
    }
}
