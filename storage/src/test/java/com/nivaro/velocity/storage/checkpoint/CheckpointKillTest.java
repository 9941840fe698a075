package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("extended")
class CheckpointKillTest {
    private static final int RECORD_COUNT = 200;

    /** Writes checkpoints and merges them until it is killed, and prints the index of each one that is durable. */
    public static void main(String[] arguments) throws IOException {
        try (var fixture = new StoreFixture(Path.of(arguments[0]), RECORD_COUNT)) {
            for (int i = 0; i < 10_000; i++) {
                fixture.writeCheckpoint(fixture.getIndex() + 1);
                System.out.println(fixture.getIndex());
                fixture.runMaintenance();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {60_000_000, 400_000_000})
    void recoversWholeCheckpointAfterKill(int maxDelayNanos, @TempDir Path directory) throws Exception {
        var random = new Random(1);
        for (int round = 0; round < Integer.getInteger("velocity.killRounds", 4); round++) {
            Process process = StoreFixture.createProcess(CheckpointKillTest.class, directory)
                    .start();
            long durableIndex;
            try (var output = process.inputReader()) {
                durableIndex = Long.parseLong(output.readLine());
                Thread.sleep(Duration.ofNanos(random.nextInt(maxDelayNanos)));
            } finally {
                process.destroyForcibly().waitFor();
            }
            try (var fixture = new StoreFixture(directory, RECORD_COUNT)) {
                assertThat(fixture.store.wasDamaged()).isFalse();
                assertThat(fixture.getIndex()).isGreaterThanOrEqualTo(durableIndex);
                fixture.assertStateAt(fixture.getIndex());
                fixture.store.getVerifier().verifyChecksums();
            }
        }
    }
}
