package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.storage.history.segment.Extent;
import com.nivaro.velocity.storage.history.segment.SegmentAppender;
import com.nivaro.velocity.storage.history.segment.SegmentScanner.RecordRole;
import java.io.IOException;
import java.util.BitSet;

/** Appends the received records of one series, except for the events that the receiver has already. Not thread-safe. */
final class RepeatedEventFilter {
    private static final int KEY_FILTER_MASK = (1 << 20) - 1;

    private final long endOffset;
    private final ByteReader reader = new ByteReader();

    /** The keys of the later versions that have been appended before the first new event. */
    private final BitSet repeatedKeyFilter = new BitSet();

    private boolean hasReachedNewEvents;
    private boolean isFirstVersion;
    private boolean isSkipped;
    private long skippedChecksum;

    /** The receiver has the events below {@code endOffset}, which is 0 for a series without events. */
    RepeatedEventFilter(long endOffset) {
        this.endOffset = endOffset;
        hasReachedNewEvents = endOffset == 0;
    }

    void appendRecord(SegmentAppender appender, RecordRole role, byte[] array, int keyLength, int valueLength)
            throws IOException {
        if (role != RecordRole.FEED_RECORD) {
            isFirstVersion =
                    role == RecordRole.FIRST_VERSION && EventRecord.readOffset(array, keyLength, reader) >= endOffset;
            hasReachedNewEvents |= isFirstVersion;
            isSkipped = !hasReachedNewEvents && !selectRepeatedRecord(role, array, keyLength);
        }
        if (isSkipped) {
            skippedChecksum += Extent.hashRecord(array, keyLength, valueLength);
        } else {
            appender.addCopiedRecord(isFirstVersion, array, keyLength, valueLength);
        }
    }

    /** Returns the sum of the hashes of the records that have been skipped since the last call. */
    long takeSkippedChecksum() {
        long checksum = skippedChecksum;
        skippedChecksum = 0;
        return checksum;
    }

    /** A repeated later version would hide a new event that reuses its id, so that event is repeated too. */
    private boolean selectRepeatedRecord(RecordRole role, byte[] array, int keyLength) {
        int bitIndex = Hashes.computeCrc32c(array, keyLength) & KEY_FILTER_MASK;
        if (role != RecordRole.FIRST_VERSION) {
            repeatedKeyFilter.set(bitIndex);
        }
        return repeatedKeyFilter.get(bitIndex);
    }
}
