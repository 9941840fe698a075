package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.processor.record.RecordBatch;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.history.HistoryUpdate.Committer;
import com.nivaro.velocity.storage.history.segment.Segment;
import com.nivaro.velocity.storage.history.segment.SegmentAppender;
import com.nivaro.velocity.storage.history.segment.SegmentKind;
import com.nivaro.velocity.storage.history.segment.SegmentStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reclaims replaced key state. Whenever the number of its records has doubled, a round visits each sealed segment, finds
 * the records that no later one replaces, and appends those again unless they are most of the segment. It reads
 * sequentially, because asking the index would take two random reads per record. One thread prepares steps at a time.
 */
final class KeyStateCompaction {
    /** A step holds the keys of one segment in memory. */
    private static final long MAX_SEGMENT_RECORD_COUNT = 2_000_000;

    /** Each step reads all later segments, so there should be few. */
    private static final int SEGMENTS_PER_LIMIT = 8;

    private static final double MAX_LIVE_FRACTION = 0.75;
    private static final byte[] REPLACED = {};

    private final HistoryStore store;
    private final SegmentStore segments;
    private final HistoryResources resources;

    /** The segments that the running round has yet to visit, or null between rounds. */
    private @Nullable Queue<Segment> pendingSegments;

    /** The records from before the running round that it has not reclaimed. */
    private long retainedCount;

    KeyStateCompaction(HistoryStore store, SegmentStore segments, HistoryResources resources) {
        this.store = store;
        this.segments = segments;
        this.resources = resources;
    }

    boolean shouldSeal(Segment segment) {
        return segment.kind() == SegmentKind.KEY_STATE
                && segment.recordCount()
                        >= Math.min(MAX_SEGMENT_RECORD_COUNT, store.getState().stateRecordLimit() / SEGMENTS_PER_LIMIT);
    }

    /** Returns the next step of a round, or null if none is due. */
    @Nullable
    HistoryUpdate prepareStep() throws IOException {
        if (pendingSegments == null) {
            retainedCount =
                    listSegments(0).stream().mapToLong(Segment::recordCount).sum();
            if (retainedCount < store.getState().stateRecordLimit()) {
                return null;
            }
            pendingSegments = new ArrayDeque<>(
                    listSegments(0).stream().filter(Segment::isSealed).toList());
        }
        Segment segment = pendingSegments.poll();
        if (segment == null) {
            pendingSegments = null;
            return new RoundEnd();
        }
        var rewrite = new Rewrite(segment);
        try {
            rewrite.findLiveRecords();
            return rewrite;
        } catch (IOException | RuntimeException failure) {
            rewrite.close();
            throw failure;
        }
    }

    private List<Segment> listSegments(long firstId) {
        return store.getState().segments().segments().stream()
                .filter(segment -> segment.kind() == SegmentKind.KEY_STATE && segment.id() >= firstId)
                .sorted(Comparator.comparingLong(Segment::id))
                .toList();
    }

    private final class RoundEnd implements HistoryUpdate {
        @Override
        public void applyUpdate(Committer committer) throws IOException {
            store.setStateRecordLimit(Math.max(resources.options.minStateRecordLimit(), 2 * retainedCount), committer);
        }

        @Override
        public void close() {}
    }

    private final class Rewrite implements HistoryUpdate {
        private final Segment source;

        /** For each key of the source, the number of its last record there, or {@link #REPLACED}. */
        private final RecordGeneration numbersByKey = new RecordGeneration(resources.random.nextLong());

        private final RecordBatch batch = new RecordBatch();
        private final byte[] recordNumber = new byte[Long.BYTES];
        private long liveCount;

        /** The first segment that may have records which {@link #markReplacedKeys} has not seen. */
        private long unseenSegmentId;

        Rewrite(Segment source) {
            this.source = source;
            unseenSegmentId = source.id() + 1;
        }

        void findLiveRecords() throws IOException {
            segments.scanSegment(
                    source.id(),
                    (_, array, keyLength, _) -> {
                        putNumber(array, keyLength, advanceRecordNumber());
                        return !store.isClosed();
                    },
                    resources.mergePacer);
            liveCount = numbersByKey.getRecordCount();
            markReplacedKeys();
        }

        @Override
        public void applyUpdate(Committer committer) throws IOException {
            if (liveCount > MAX_LIVE_FRACTION * source.recordCount()) {
                return;
            }
            // No checkpoint runs now, so a record that is live after this cannot hide a newer one.
            markReplacedKeys();
            if (liveCount > 0) {
                store.appendKeyState(this::addLiveRecords, committer);
            }
            store.dropRelocatedSegment(source.id(), committer);
            retainedCount -= source.recordCount() - liveCount;
        }

        @Override
        public void close() {
            numbersByKey.close();
        }

        private void markReplacedKeys() throws IOException {
            for (Segment later : listSegments(unseenSegmentId)) {
                segments.scanSegment(
                        later.id(),
                        (_, array, keyLength, _) -> {
                            byte[] number = numbersByKey.get(Arrays.copyOf(array, keyLength));
                            if (number != null && number.length > 0) {
                                putNumber(array, keyLength, REPLACED);
                                liveCount--;
                            }
                            return liveCount > 0 && !store.isClosed();
                        },
                        resources.mergePacer);
                unseenSegmentId = later.isSealed() ? later.id() + 1 : later.id();
            }
        }

        private void addLiveRecords(SegmentAppender appender) throws IOException {
            Arrays.fill(recordNumber, (byte) 0);
            segments.scanSegment(
                    source.id(),
                    (_, array, keyLength, valueLength) -> {
                        if (Arrays.equals(numbersByKey.get(Arrays.copyOf(array, keyLength)), advanceRecordNumber())) {
                            appender.addRecord(array, 0, keyLength, array, keyLength, valueLength);
                        }
                        return true;
                    },
                    resources.mergePacer);
        }

        private void putNumber(byte[] key, int keyLength, byte[] number) {
            batch.clear();
            batch.beginRecord(key, 0, keyLength).writeBytes(number);
            batch.endRecord();
            numbersByKey.putAll(batch);
        }

        private byte[] advanceRecordNumber() {
            LittleEndian.putLong(recordNumber, 0, LittleEndian.getLong(recordNumber, 0) + 1);
            return recordNumber;
        }
    }
}
