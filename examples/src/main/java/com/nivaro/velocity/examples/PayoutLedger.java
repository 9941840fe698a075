package com.nivaro.velocity.examples;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.UUID;

/**
 * The service's durable record of its payouts: one empty file for each. A provider remembers an idempotency key only for
 * a while, and the feed can repeat an approval at any time, as when its cursor is lost. In production this is a table
 * whose primary key is the decision id.
 */
record PayoutLedger(Path directory) {
    boolean isPaid(UUID decisionId) {
        return Files.exists(getFile(decisionId, "paid"));
    }

    /** Records that the provider is about to be called, and returns the time of the first such attempt. */
    Instant recordAttempt(UUID decisionId) throws IOException {
        Path file = getFile(decisionId, "attempted");
        createDurably(file);
        return Files.getLastModifiedTime(file).toInstant();
    }

    void recordPayout(UUID decisionId) throws IOException {
        createDurably(getFile(decisionId, "paid"));
        Files.deleteIfExists(getFile(decisionId, "attempted"));
    }

    private Path getFile(UUID decisionId, String state) {
        return directory.resolve(decisionId + "." + state);
    }

    private void createDurably(Path file) throws IOException {
        Files.createDirectories(directory);
        Files.write(file, new byte[0], StandardOpenOption.CREATE);
        for (Path path : List.of(file, directory, directory.resolve(".."))) {
            try (FileChannel channel = FileChannel.open(path)) {
                channel.force(true);
            }
        }
    }
}
