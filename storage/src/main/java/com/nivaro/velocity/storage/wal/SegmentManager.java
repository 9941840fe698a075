package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.storage.file.DirectFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the segments in use, keeps empty ones ready for the writer, and releases those that nobody needs. One thread
 * calls {@link #maintainSegments}; the other methods are thread-safe.
 */
final class SegmentManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentManager.class);
    private static final int READY_SEGMENT_COUNT = 2;

    private static final long MIN_GROWTH_SPACE_BYTES = 16 << 20;
    private static final long DISK_FULL_POLL_NANOS = 10_000_000;

    /** The log takes at most the reciprocal of this of the space that is available to it. */
    private static final int DISK_SHARE_DIVISOR = 4;

    /** An empty segment, opened for synchronous writes. */
    record ReadySegment(Segment segment, FileChannel channel) {}

    private final WalOptions options;
    private final SegmentPool pool;
    private final FileStore fileStore;
    private final Collection<PartitionIndex> indexes;
    private final ConcurrentNavigableMap<Integer, Segment> liveSegments = new ConcurrentSkipListMap<>();
    private final BlockingQueue<ReadySegment> readySegments = new ArrayBlockingQueue<>(READY_SEGMENT_COUNT);
    private volatile long sizeLimitBytes;
    private volatile long spareBytes;
    private volatile boolean diskFull;
    private volatile boolean closing;

    /** One purge serves all requests up to {@link #startedPurgeCount}. It deletes the files below {@link #purgeNumber}. */
    private final AtomicLong requestedPurgeCount = new AtomicLong();

    private long startedPurgeCount;
    private volatile long completedPurgeCount;
    private volatile int purgeNumber;

    private boolean preparationFailing;
    private boolean maintenanceFailing;

    SegmentManager(WalOptions options, SegmentPool pool, List<Segment> segments, Collection<PartitionIndex> indexes)
            throws IOException {
        this.options = options;
        this.pool = pool;
        this.indexes = indexes;
        fileStore = Files.getFileStore(options.directory());
        sizeLimitBytes = options.sizeLimitBytes();
        segments.forEach(this::publishSegment);
    }

    /** Prepares a segment on the calling thread, before maintenance has started. */
    ReadySegment prepareSegment() throws IOException {
        Segment segment = pool.prepareSegment();
        return new ReadySegment(
                segment, DirectFiles.openDirect(segment.path(), StandardOpenOption.WRITE, StandardOpenOption.DSYNC));
    }

    /** Returns null if none is ready but the disk has room for the current one to grow. Waits while it has none. */
    @Nullable
    ReadySegment takeReadySegment() {
        while (readySegments.isEmpty() && diskFull && !closing) {
            LockSupport.parkNanos(DISK_FULL_POLL_NANOS);
        }
        return readySegments.poll();
    }

    void beginClosing() {
        closing = true;
    }

    boolean hasReadySegment() {
        return !readySegments.isEmpty();
    }

    /** Registers a segment whose preamble is durable, which permits the release of older ones, or updates its size. */
    void publishSegment(Segment segment) {
        liveSegments.put(segment.number(), segment);
    }

    @Nullable
    Segment findSegment(int number) {
        return liveSegments.get(number);
    }

    boolean isSealed(int number) {
        return number < liveSegments.lastKey();
    }

    long getBytesFrom(int segmentNumber) {
        return liveSegments.tailMap(segmentNumber).values().stream()
                .mapToLong(Segment::sizeBytes)
                .sum();
    }

    /** Returns the size of the sealed segments from {@code segmentNumber} on. */
    long getSealedBytesFrom(int segmentNumber) {
        return Math.max(0, getBytesFrom(segmentNumber) - getBytesFrom(liveSegments.lastKey()));
    }

    long getDiskBytes() {
        return getBytesFrom(0) + spareBytes;
    }

    long getSizeLimitBytes() {
        return sizeLimitBytes;
    }

    /** See {@link WriteAheadLog#beginPurge}. */
    BooleanSupplier requestPurge() {
        long count = requestedPurgeCount.incrementAndGet();
        return () -> completedPurgeCount >= count;
    }

    /** Returns whether the writer must leave the segment with {@code number} for a purge, and can do so without waiting. */
    boolean isSwitchDue(int number) {
        return number < purgeNumber && hasReadySegment();
    }

    boolean isSwitchDue() {
        return isSwitchDue(liveSegments.lastKey());
    }

    /** No write depends on this work, so after a failure the next call tries again. */
    void maintainSegments() {
        try {
            recycleAndPrepareSegments();
            maintenanceFailing = false;
        } catch (IOException failure) {
            if (!maintenanceFailing) {
                LOGGER.warn(
                        "cannot maintain the segments in {}; retrying: {}", options.directory(), failure.toString());
            }
            maintenanceFailing = true;
        }
    }

    private void recycleAndPrepareSegments() throws IOException {
        long usableBytes = fileStore.getUsableSpace();
        diskFull = usableBytes < MIN_GROWTH_SPACE_BYTES;
        sizeLimitBytes = Math.min(options.sizeLimitBytes(), (usableBytes + getDiskBytes()) / DISK_SHARE_DIVISOR);
        releaseSegments();
        advancePurge();
        if (readySegments.remainingCapacity() > 0 && pool.canPrepareSegment(usableBytes - MIN_GROWTH_SPACE_BYTES)) {
            addReadySegment();
        }
        pool.trimFreeFiles(Math.min(sizeLimitBytes / 2, sizeLimitBytes - getBytesFrom(0)));
        spareBytes = pool.getFreeBytes()
                + pool.getSurplusBytes()
                + readySegments.stream()
                        .mapToLong(ready -> ready.segment().sizeBytes())
                        .sum();
    }

    void closeReadySegments() throws IOException {
        for (ReadySegment ready : readySegments) {
            ready.channel().close();
        }
    }

    private void advancePurge() throws IOException {
        if (completedPurgeCount < startedPurgeCount) {
            if (liveSegments.firstKey() >= purgeNumber && pool.tryCompletePurge()) {
                completedPurgeCount = startedPurgeCount;
            }
        } else if (startedPurgeCount < requestedPurgeCount.get()) {
            startedPurgeCount = requestedPurgeCount.get();
            purgeNumber = pool.beginPurge();
        }
    }

    private void addReadySegment() {
        try {
            readySegments.add(prepareSegment());
            preparationFailing = false;
        } catch (IOException exception) {
            // Nothing durable depends on the failed file. The writer extends its current segment meanwhile.
            if (!preparationFailing) {
                LOGGER.warn("cannot prepare a segment in {}; retrying: {}", options.directory(), exception.toString());
            }
            preparationFailing = true;
        }
    }

    private void releaseSegments() throws IOException {
        // Read first: an entry that the indexes do not have yet is in this segment or a later one.
        int currentNumber = liveSegments.lastKey();
        int requiredNumber = currentNumber;
        int peerNeededNumber = requiredNumber;
        for (PartitionIndex index : indexes) {
            requiredNumber = Math.min(requiredNumber, index.findUncheckpointedSegment());
            peerNeededNumber = Math.min(peerNeededNumber, index.findPeerNeededSegment());
        }
        long liveBytes = getBytesFrom(0);
        for (Segment segment : liveSegments.headMap(currentNumber).values()) {
            if (segment.number() >= Math.min(requiredNumber, peerNeededNumber) && liveBytes <= sizeLimitBytes) {
                break;
            }
            // A partition that cannot take a checkpoint must not pin the later segments of the others.
            if (indexes.stream().anyMatch(index -> index.needsSegment(segment.number()))) {
                continue;
            }
            indexes.forEach(index -> index.dropSegmentsBefore(segment.number() + 1));
            pool.recycleSegment(segment);
            liveSegments.remove(segment.number());
            liveBytes -= segment.sizeBytes();
        }
    }
}
