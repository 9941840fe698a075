package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The log offsets of a stream's events that may have a later version. A backfill looks up only those, and takes the first
 * version of the others. The owner adds what it logs, and {@link #createScan} what is stored. Thread-safe.
 */
public final class UpdatedEvents {
    private static final int MIN_WORD_COUNT = 1 << 10;

    /** 8 MiB. In a partition with 400 million events and 1% of updates, 6% of the events are looked up. */
    private static final int MAX_WORD_COUNT = 1 << 20;

    private static final int EVENTS_PER_SCAN = 1 << 17;

    private final int streamId;
    private final long cutoff;

    /** One bit for each offset, modulo their number. */
    private final AtomicLongArray words;

    private volatile long scanOffset;

    /** A part of the stored events. */
    public final class Scan implements RecordScan, RecordScan.UpdateVisitor {
        private final long startOffset = scanOffset;
        private int passedCount;

        /** Returns whether a successful scan has reached the end of the checkpoint. */
        public boolean isLast() {
            return passedCount < EVENTS_PER_SCAN;
        }

        public int getPassedCount() {
            return passedCount;
        }

        @Override
        public int getStreamId() {
            return streamId;
        }

        @Override
        public long getStartOffset() {
            return startOffset;
        }

        @Override
        public long getCutoff() {
            return cutoff;
        }

        @Override
        public UpdateVisitor findUpdateVisitor() {
            return this;
        }

        @Override
        public boolean visitRecord(byte[] key, byte[] value) {
            throw new IllegalStateException("a scan of updates has got a first version");
        }

        @Override
        public void visitUpdate(byte[] value) {
            addOffset(EventRecord.decode(value).offset());
        }

        @Override
        public boolean passEvents(int eventCount, long lastOffset) {
            passedCount += eventCount;
            scanOffset = lastOffset;
            return passedCount < EVENTS_PER_SCAN;
        }
    }

    /** It is for the events from {@code startOffset} to {@code lastOffset} that are later than {@code cutoff}. */
    UpdatedEvents(int streamId, long startOffset, long lastOffset, long cutoff) {
        this.streamId = streamId;
        this.cutoff = cutoff;
        scanOffset = startOffset;
        words = new AtomicLongArray(Math.clamp((lastOffset - startOffset) / Long.SIZE, MIN_WORD_COUNT, MAX_WORD_COUNT));
    }

    /** Returns the scan that continues the earlier ones. The checkpoint must have each update that was not added. */
    public Scan createScan() {
        return new Scan();
    }

    /** Adds the record that a command is about to replace, if it is an event of the stream. */
    public void addRecord(byte[] key, byte[] value) {
        if (RecordKeys.isEventKey(key) && RecordKeys.readStreamId(new ByteReader(key)) == streamId) {
            addOffset(EventRecord.decode(value).offset());
        }
    }

    boolean mayContain(long offset, long time) {
        // The scans have skipped earlier events, which a backfill takes after log time is set back.
        return time <= cutoff || (words.get(getWordIndex(offset)) & 1L << offset) != 0;
    }

    private void addOffset(long offset) {
        words.accumulateAndGet(getWordIndex(offset), 1L << offset, (word, bit) -> word | bit);
    }

    private int getWordIndex(long offset) {
        return (int) (offset / Long.SIZE % words.length());
    }
}
