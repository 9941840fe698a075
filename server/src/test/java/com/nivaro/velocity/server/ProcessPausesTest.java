package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.threads.ProcessPauses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("extended")
final class ProcessPausesTest {
    private static final Duration TIMEOUT = Duration.ofMillis(100);
    private static final int REFUSAL_EXIT_CODE = 42;
    private static final int MAX_PAUSE_COUNT = 30;

    /** Shortens a timeout repeatedly, until that is refused. */
    static final class Reader {
        private Reader() {}

        public static void main(String[] arguments) throws InterruptedException {
            try {
                for (int index = 0; index < 120_000; index++) {
                    var _ = ProcessPauses.shortenTimeout(TIMEOUT);
                    Thread.sleep(1);
                }
            } catch (VelocityException refusal) {
                System.exit(REFUSAL_EXIT_CODE);
            }
        }
    }

    @Test
    void refusesAWriteAfterAPauseOfTheProcessThatExceedsItsTimeout() throws IOException, InterruptedException {
        Process reader = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Reader.class.getName())
                .start();
        try {
            // A pause during the start of the JVM is not measured.
            for (int index = 0; index < MAX_PAUSE_COUNT && !reader.waitFor(500, TimeUnit.MILLISECONDS); index++) {
                new ProcessBuilder("sh", "-c", "kill -STOP $0; sleep 0.5; kill -CONT $0", String.valueOf(reader.pid()))
                        .start()
                        .waitFor();
            }
            assertThat(reader.isAlive()).as("the reader has had no refusal").isFalse();
            assertThat(reader.exitValue()).isEqualTo(REFUSAL_EXIT_CODE);
        } finally {
            reader.destroyForcibly();
        }
    }
}
