package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.wal.PartitionIndex.Location;
import com.nivaro.velocity.storage.wal.PartitionIndex.UnlocatedRange;
import com.nivaro.velocity.storage.wal.WalRecovery.RangeReader;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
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
    private static final int CACHE_BYTES =
            (int) Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 12);
    private static final int CACHE_LIFETIME_SECONDS = 30;

    private final SegmentManager segments;
    private final ThreadPoolExecutor executor;
    private final SegmentCache cache = new SegmentCache(CACHE_BYTES);
    private final FileWindow window = new FileWindow();
    private final SegmentSearch search = new SegmentSearch();

    private interface SegmentAction {
        void readSegment(Segment segment, RangeReader reader) throws IOException;
    }

    EntryReader(SegmentManager segments, ThreadFactory threadFactory) {
        this.segments = segments;
        executor = new ThreadPoolExecutor(
                1, 1, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(QUEUE_CAPACITY), threadFactory);
        // A thread that a shard starts would inherit its CPU affinity.
        executor.prestartCoreThread();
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
                        openSegment(
                                locations.get(entries.size()).segmentNumber(),
                                (segment, reader) ->
                                        readLocations(partition, segment, reader, firstIndex, locations, entries));
                    }
                    UnlocatedRange range = locations.isEmpty() ? index.findUnlocatedRange(firstIndex) : null;
                    if (range != null) {
                        openSegment(
                                range.segmentNumber(),
                                (segment, reader) -> search.readEntries(
                                        index, segment, reader, firstIndex, range, maxBytes, entries));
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

    private void openSegment(int segmentNumber, SegmentAction action) throws IOException {
        // In this order, because a segment can grow until it is sealed.
        boolean sealed = segments.isSealed(segmentNumber);
        Segment segment = segments.findSegment(segmentNumber);
        if (segment == null) {
            throw new NoSuchFileException("segment " + segmentNumber);
        }

        if (sealed && cache.isEmpty()) {
            CompletableFuture.delayedExecutor(CACHE_LIFETIME_SECONDS, TimeUnit.SECONDS, executor)
                    .execute(cache::clear);
        }
        try (FileChannel channel = DirectFiles.openDirect(segment.path(), StandardOpenOption.READ)) {
            action.readSegment(
                    segment,
                    (offset, length, readAheadBytes) -> sealed
                            ? cache.readRange(segment, channel, offset, length)
                            : window.readRange(channel, offset, length, readAheadBytes));
        }
    }

    /** Extends {@code entries} by those of the following locations that are in {@code segment}. */
    private static void readLocations(
            int partition,
            Segment segment,
            RangeReader reader,
            long firstIndex,
            List<Location> locations,
            List<LogEntry> entries)
            throws IOException {
        for (Location location : locations.subList(entries.size(), locations.size())) {
            if (location.segmentNumber() != segment.number()) {
                return;
            }
            WalRecord record = WalRecord.read(
                    reader.readRange(location.offset(), location.length(), DirectFiles.BACKGROUND_REQUEST_BYTES));
            if (record == null
                    || record.type() != WalRecord.ENTRY
                    || record.partition() != partition
                    || record.index() != firstIndex + entries.size()) {
                throw new IOException("%s is damaged at offset %s".formatted(segment.path(), location.offset()));
            }
            entries.add(new LogEntry(record.index(), record.epoch(), record.payload()));
        }
    }
}
