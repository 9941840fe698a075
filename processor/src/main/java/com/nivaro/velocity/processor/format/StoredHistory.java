package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.io.IOException;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The checkpointed records of a replica, for a query outside the shard's thread. A checkpoint can complete between two calls. */
public interface StoredHistory {
    /** Runs on a background thread, and may block. */
    interface Query {
        void runQuery(StoredHistory history) throws IOException;
    }

    /**
     * The events of one primary key that a scan visits.
     *
     * @param primaryKey in the {@code text} encoding
     * @param endOffset the log offset below which it starts
     * @param cutoffTime the event time up to which events may be left out
     * @param maxReadCount about the number of disk reads after which it stops, once it has made progress
     */
    record KeyRange(int streamId, byte[] primaryKey, long endOffset, long cutoffTime, int maxReadCount) {}

    /** A block of one open store. In any other store, and after a restart, it stands for {@link #START}. */
    record BlockPosition(long storeId, long segmentId, int generation, int pageIndex) {
        public static final BlockPosition START = new BlockPosition(0, 0, 0, 0);

        public static BlockPosition read(ByteReader reader) {
            return new BlockPosition(reader.readLong(), reader.readVarLong(), reader.readVarInt(), reader.readVarInt());
        }

        public void write(ByteWriter writer) {
            writer.writeLong(storeId)
                    .writeVarLong(segmentId)
                    .writeVarLong(generation)
                    .writeVarLong(pageIndex);
        }
    }

    /** Each method returns whether to continue. */
    interface OutcomeVisitor {
        /** A scan that starts at {@code position} visits all outcomes that follow this call. */
        boolean beginBlock(BlockPosition position);

        /** Receives the value of an {@link OutcomeRecord}. */
        boolean visitOutcome(byte[] value);
    }

    /** Returns the newest value of each key, or null. */
    List<byte @Nullable []> readRecords(List<byte[]> keys) throws IOException;

    void scanEvents(RecordScan scan) throws IOException;

    /**
     * Passes the record key and the first version of each event in {@code range} to {@code visitor}, by falling offset,
     * while that returns true.
     *
     * @return the offset from which it has visited all of them, which is 0 if none is left
     */
    long scanKeyEvents(KeyRange range, BiPredicate<byte[], byte[]> visitor) throws IOException;

    /**
     * Visits the outcomes of the decisions with an idempotency key, of all streams, and returns whether it has reached the
     * end. They come in log order, but a replica that has caught up from a peer repeats some.
     */
    boolean scanOutcomes(BlockPosition start, OutcomeVisitor visitor) throws IOException;
}
