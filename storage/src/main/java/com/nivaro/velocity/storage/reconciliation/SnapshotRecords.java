package com.nivaro.velocity.storage.reconciliation;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.Segment;
import com.nivaro.velocity.storage.history.segment.SegmentKind;
import com.nivaro.velocity.storage.history.segment.SegmentScanner;
import com.nivaro.velocity.storage.history.segment.SegmentScanner.RecordRole;
import com.nivaro.velocity.storage.history.segment.SegmentState;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Predicate;

/** Scans the records of a snapshot by their kind. Not thread-safe. */
public final class SnapshotRecords implements Closeable {
    /** Receives records, and may keep their arrays. */
    public interface Visitor {
        void visitRecord(byte[] key, byte[] value) throws IOException;

        default void endSegment() throws IOException {}
    }

    private final SegmentState state;
    private final SegmentScanner scanner;
    private boolean skipsDamage;
    private boolean hasSkippedDamage;

    public SnapshotRecords(Path directory, SegmentState state, Pacer pacer) {
        this.state = state;
        scanner = new SegmentScanner(directory, state, pacer);
    }

    /** Makes the scans continue with the next segment after damage. */
    public void tolerateDamage() {
        skipsDamage = true;
    }

    public boolean hasSkippedDamage() {
        return hasSkippedDamage;
    }

    public long countRecords(SegmentKind kind) {
        return state.segments().stream()
                .filter(segment -> segment.kind() == kind)
                .mapToLong(Segment::recordCount)
                .sum();
    }

    /** Returns an offset from which the segments of a stream show no removal by expiry. A catch-up by records can hide one. */
    long findExpiryOffset(int streamId) {
        long expiryOffset = 0;
        long endOffset = 0;
        for (Segment segment : state.segments()) {
            if (segment.kind() == SegmentKind.EVENTS && segment.streamId() == streamId) {
                expiryOffset = segment.startOffset() > endOffset ? segment.startOffset() : expiryOffset;
                endOffset = segment.endOffset();
                expiryOffset = segment.isRewritten() && segment.linkedPageCount() == 0 ? endOffset : expiryOffset;
            }
        }
        long streamEndOffset = state.endOffsets().getOrDefault(streamId, 0L);
        return streamEndOffset > endOffset ? streamEndOffset : expiryOffset;
    }

    /** Visits the records of {@code kind} in the order of their addresses, without the first versions of events. */
    public void scanRecords(SegmentKind kind, Visitor visitor) throws IOException {
        for (Segment segment : state.segments()) {
            if (segment.kind() == kind) {
                scanSegment(segment, false, visitor);
            }
        }
    }

    /** Visits the first versions of events, from the newest segment to the oldest, in those that {@code isNeeded} accepts by then. */
    void scanFirstVersions(Predicate<Segment> isNeeded, Visitor visitor) throws IOException {
        for (Segment segment : state.segments().reversed()) {
            if (segment.kind() == SegmentKind.EVENTS && isNeeded.test(segment)) {
                scanSegment(segment, true, visitor);
            }
        }
    }

    @Override
    public void close() {
        scanner.close();
    }

    private void scanSegment(Segment segment, boolean selectsFirstVersions, Visitor visitor) throws IOException {
        try {
            scanner.visitSegment(segment, new SegmentScanner.Visitor() {
                @Override
                public void visitRecord(RecordRole role, byte[] array, int keyLength, int valueLength)
                        throws IOException {
                    boolean isFeedOfEvent = role == RecordRole.FEED_RECORD && segment.kind() == SegmentKind.EVENTS;
                    if ((role == RecordRole.FIRST_VERSION) == selectsFirstVersions && !isFeedOfEvent) {
                        visitor.visitRecord(
                                Arrays.copyOf(array, keyLength),
                                Arrays.copyOfRange(array, keyLength, keyLength + valueLength));
                    }
                }

                @Override
                public boolean visitsFirstVersions() {
                    return selectsFirstVersions;
                }
            });
        } catch (DamagedStoreException damage) {
            if (!skipsDamage) {
                throw damage;
            }
            hasSkippedDamage = true;
        }
        visitor.endSegment();
    }
}
