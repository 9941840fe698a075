package com.nivaro.velocity.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.storage.file.DirectFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A log with two partitions on one shard, whose files a test can damage between runs. */
final class WalFixture implements AutoCloseable {
    static final int BLOCK_BYTES = DirectFiles.BLOCK_BYTES;
    static final int SEGMENT_BYTES = 16 * BLOCK_BYTES;

    final Path directory;
    final Path markerPath;
    final Map<Integer, LogPosition> checkpoints = new HashMap<>(Map.of(0, LogPosition.START, 1, LogPosition.START));
    final List<Integer> detachedPartitions = new ArrayList<>();
    final List<Throwable> failures = new CopyOnWriteArrayList<>();
    final List<LogStorage> logs = new ArrayList<>();
    final List<RecoveredLog> recovered = new ArrayList<>();
    long sizeLimitBytes = 1 << 30;
    long maxOffsetBytes = Long.MAX_VALUE;
    WriteAheadLog log;
    ShardLog shard;

    WalFixture(Path root) {
        directory = root.resolve("wal");
        markerPath = MarkerFile.getPath(UUID.randomUUID(), 1);
        markerPath.toFile().deleteOnExit();
    }

    /** Returns an entry whose payload is a function of its index and epoch. */
    static LogEntry createEntry(long index, long epoch) {
        Random random = new Random(index * 1000 + epoch);
        byte[] payload = new byte[1 + random.nextInt(3000)];
        random.nextBytes(payload);
        return new LogEntry(index, epoch, payload);
    }

    static void assertEntries(List<LogEntry> entries, long firstIndex, long lastIndex) {
        assertThat(entries).hasSize((int) (lastIndex - firstIndex + 1));
        long index = firstIndex;
        for (LogEntry entry : entries) {
            assertThat(entry.index()).isEqualTo(index++);
            assertThat(entry.payload())
                    .isEqualTo(createEntry(entry.index(), entry.epoch()).payload());
        }
    }

    static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("time past the deadline")
                    .isNegative();
            LockSupport.parkNanos(100_000);
        }
    }

    static void flipBit(Path path, long offset) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ 0x10);
        }
    }

    void restart() throws IOException {
        close();
        WalScan scan = WalScan.scanDirectory(
                new WalOptions(directory, markerPath, SEGMENT_BYTES, sizeLimitBytes, Long.MAX_VALUE, maxOffsetBytes),
                checkpoints);
        detachedPartitions.forEach(scan::retainDetachedLog);
        log = WriteAheadLog.open(scan, (thread, failure) -> failures.add(failure));
        shard = log.openShard(Runnable::run, () -> {});
        logs.clear();
        recovered.clear();
        for (int partition = 0; partition < checkpoints.size(); partition++) {
            logs.add(shard.openPartition(partition));
            recovered.add(log.takeRecoveredLog(partition));
        }
    }

    void verifyAll() {
        logs.forEach(partitionLog -> partitionLog.setVerified(true));
        logs.forEach(partitionLog -> partitionLog.saveHardState(new byte[0]));
        commit();
    }

    void commit() {
        shard.submitBatch();
        waitUntil(() -> shard.getDurableSequence() == shard.getSubmittedSequence());
    }

    /** Writes each entry as its own group of one block. */
    void appendEntries(int partition, long firstIndex, long lastIndex, long epoch) {
        for (long index = firstIndex; index <= lastIndex; index++) {
            // Waiting for a prepared segment keeps the file layout independent of timing.
            waitUntil(() -> log.getSegments().hasReadySegment());
            logs.get(partition).appendEntry(createEntry(index, epoch));
            commit();
        }
    }

    void checkpoint(int partition, long index, long epoch, long peerNeededIndex) {
        checkpoints.put(partition, new LogPosition(index, epoch));
        logs.get(partition).releaseEntries(index, peerNeededIndex);
    }

    List<LogEntry> readEntries(int partition, long firstIndex, int maxBytes) {
        CompletableFuture<List<LogEntry>> result = new CompletableFuture<>();
        logs.get(partition).readEntries(firstIndex, maxBytes, result::complete);
        return result.join();
    }

    /** Returns the file of the segment with this number, or null. */
    Path findSegmentPath(int number) {
        return listFiles().stream()
                .filter(path ->
                        path.getFileName().toString().matches(String.format(Locale.ROOT, "%010d-.*\\.wal", number)))
                .findFirst()
                .orElse(null);
    }

    List<Path> listFiles() {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    Map<Path, byte[]> copyFiles() throws IOException {
        close();
        Map<Path, byte[]> contents = new HashMap<>();
        for (Path path : listFiles()) {
            contents.put(path, Files.readAllBytes(path));
        }
        return contents;
    }

    void restoreFiles(Map<Path, byte[]> contents) throws IOException {
        close();
        for (Path path : listFiles()) {
            Files.delete(path);
        }
        for (Map.Entry<Path, byte[]> file : contents.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
    }

    @Override
    public void close() throws IOException {
        if (log != null) {
            log.close();
            log = null;
        }
    }
}
