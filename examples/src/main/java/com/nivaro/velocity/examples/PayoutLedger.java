package com.nivaro.velocity.examples;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The service's durable record of its payouts: one empty file for each, and its amount by charge. A provider remembers an idempotency key only for
 * a while, and the feed can repeat an approval at any time, as when its cursor is lost. In production this is a table
 * whose primary key is the decision id.
 */
record PayoutLedger(Path directory) {
    boolean isStarted(UUID decisionId) {
        return hasFile(getFile(decisionId, "attempted")) || isPaid(decisionId);
    }

    boolean isPaid(UUID decisionId) {
        return hasFile(getFile(decisionId, "paid"));
    }

    /** Returns the amounts of the payouts of {@code charge} that have been made, or may have been. */
    Map<UUID, Long> readStartedAmounts(String charge) throws IOException {
        Map<UUID, Long> amounts = new TreeMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(createChargeDirectory("charges", charge))) {
            for (Path file : files) {
                UUID decisionId = UUID.fromString(file.getFileName().toString());
                if (isStarted(decisionId)) {
                    amounts.put(decisionId, Long.parseLong(Files.readString(file)));
                }
            }
        }
        return amounts;
    }

    /** Precedes the first {@link #recordAttempt}. */
    void recordAmount(String charge, UUID decisionId, long amountCents) throws IOException {
        Path file = createChargeDirectory("charges", charge).resolve(decisionId.toString());
        Files.writeString(file, Long.toString(amountCents));
        syncPaths(file, file.resolveSibling("."), directory.resolve("charges"), directory);
    }

    /** Records an approved amount that the charge's {@code refunded} does not cover now. The file's name is the record. */
    void recordDeferral(String charge, UUID payoutId, long amountCents) throws IOException {
        Path file = createChargeDirectory("deferred", charge).resolve(payoutId + "_" + amountCents);
        createDurably(file);
        syncPaths(file.resolveSibling("."), directory.resolve("deferred"));
    }

    /** Returns the deferred amounts of {@code charge} whose payout has not started. */
    Map<UUID, Long> readDeferredAmounts(String charge) throws IOException {
        Map<UUID, Long> amounts = new TreeMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(createChargeDirectory("deferred", charge))) {
            for (Path file : files) {
                String[] parts = file.getFileName().toString().split("_", 2);
                amounts.put(UUID.fromString(parts[0]), Long.parseLong(parts[1]));
            }
        }
        amounts.keySet().removeIf(this::isStarted);
        return amounts;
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

    private Path createChargeDirectory(String parentName, String charge) throws IOException {
        UUID name = UUID.nameUUIDFromBytes(charge.getBytes(StandardCharsets.UTF_8));
        return Files.createDirectories(directory.resolve(parentName).resolve(name.toString()));
    }

    private Path getFile(UUID decisionId, String state) {
        return directory.resolve(decisionId + "." + state);
    }

    /** {@link Files#exists} is false after an I/O error too, which would repeat a payout. */
    private static boolean hasFile(Path file) {
        try {
            Files.size(file);
            return true;
        } catch (NoSuchFileException absence) {
            return false;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void createDurably(Path file) throws IOException {
        Files.createDirectories(directory);
        Files.write(file, new byte[0], StandardOpenOption.CREATE);
        syncPaths(file, directory, directory.resolve(".."));
    }

    private static void syncPaths(Path... paths) throws IOException {
        for (Path path : paths) {
            try (FileChannel channel = FileChannel.open(path)) {
                channel.force(true);
            }
        }
    }
}
