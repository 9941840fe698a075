package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.raft.LogEntry;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.wal.PartitionIndex.Location;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads stored entries for lagging peers, on its own thread. */
final class EntryReader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntryReader.class);
    private static final int QUEUE_CAPACITY = 16_384;
    private static final int DIRECT_READ_AHEAD_BYTES = 256 << 10;

    private final SegmentManager segments;
    private final ExecutorService executor;
    private final FileWindow window = new FileWindow();

    EntryReader(SegmentManager segments, ThreadFactory threadFactory) {
        this.segments = segments;
        executor = new ThreadPoolExecutor(
                1, 1, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(QUEUE_CAPACITY), threadFactory);
    }

    /** Passes the readable prefix of the requested entries to {@code callback}, on any thread. */
    void readEntries(
            int partition, PartitionIndex index, long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        try {
            executor.execute(() -> {
                List<LogEntry> entries = new ArrayList<>();
                try {
                    List<Location> locations = index.findLocations(firstIndex, maxBytes);
                    while (entries.size() < locations.size()) {
                        readFromSegment(partition, firstIndex, locations, entries);
                    }
                } catch (NoSuchFileException exception) {
                    LOGGER.debug("entries of partition {} were released while being read", partition, exception);
                } catch (IOException exception) {
                    LOGGER.warn("cannot read entries of partition {}: {}", partition, exception.toString());
                }
                callback.accept(entries);
            });
        } catch (RejectedExecutionException exception) {
            callback.accept(List.of());
        }
    }

    @Override
    public void close() {
        executor.close();
    }

    /** Extends {@code entries} by all that share a segment with the next one. */
    private void readFromSegment(int partition, long firstIndex, List<Location> locations, List<LogEntry> entries)
            throws IOException {
        int segmentNumber = locations.get(entries.size()).segmentNumber();
        Segment segment = segments.findSegment(segmentNumber);
        if (segment == null) {
            throw new NoSuchFileException("segment " + segmentNumber);
        }
        // Partitions are interleaved, so the page cache saves reading a segment once for each. It is not coherent
        // with concurrent direct writes, though, so the active segment is read directly.
        boolean sealed = segments.isSealed(segmentNumber);
        try (FileChannel channel = sealed
                ? FileChannel.open(segment.path(), StandardOpenOption.READ)
                : DirectFiles.openDirect(segment.path(), StandardOpenOption.READ)) {
            for (Location location : locations.subList(entries.size(), locations.size())) {
                if (location.segmentNumber() != segmentNumber) {
                    return;
                }
                WalRecord record = WalRecord.read(window.readRange(
                        channel, location.offset(), location.length(), sealed ? 0 : DIRECT_READ_AHEAD_BYTES));
                if (record == null
                        || record.type() != WalRecord.ENTRY
                        || record.partition() != partition
                        || record.index() != firstIndex + entries.size()) {
                    throw new IOException("%s is damaged at offset %d".formatted(segment.path(), location.offset()));
                }
                entries.add(new LogEntry(record.index(), record.epoch(), record.payload()));
            }
        }
    }
}
