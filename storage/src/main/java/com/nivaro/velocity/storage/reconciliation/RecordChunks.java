package com.nivaro.velocity.storage.reconciliation;

import com.nivaro.velocity.storage.history.segment.Extent;
import com.nivaro.velocity.storage.history.segment.SegmentKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Divides the bindings, outcomes and updates of a snapshot into chunks that end at records with certain hashes. All replicas store the
 * records of one kind in the order of their puts, so they have equal chunks except near a difference.
 */
public final class RecordChunks {
    private static final int MEAN_RECORD_COUNT = 256;
    private static final int MAX_CHUNK_BYTES = 1 << 20;

    private RecordChunks() {}

    /** A key with one of its values. */
    record Entry(byte[] key, byte[] value) {}

    interface Visitor {
        void visitChunk(long hash, List<Entry> records) throws IOException;

        default void endSegment() throws IOException {}
    }

    private static final class Chunk {
        final List<Entry> records = new ArrayList<>();
        long hash;
        int byteCount;
    }

    /** Returns the sorted hashes of the first {@code maxCount} chunks. */
    public static long[] listHashes(SnapshotRecords records, int maxCount) throws IOException {
        LongStream.Builder hashes = LongStream.builder();
        visitChunks(records, (hash, _) -> hashes.add(hash));
        return hashes.build().limit(maxCount).sorted().toArray();
    }

    static void visitChunks(SnapshotRecords records, Visitor visitor) throws IOException {
        Map<Byte, Chunk> chunksByKeyHeader = new TreeMap<>();
        var splitter = new SnapshotRecords.Visitor() {
            @Override
            public void visitRecord(byte[] key, byte[] value) throws IOException {
                Chunk chunk = chunksByKeyHeader.computeIfAbsent(key[0], _ -> new Chunk());
                long hash = Extent.hashRecord(key, 0, key.length, value, 0, value.length);
                chunk.records.add(new Entry(key, value));
                chunk.hash += hash;
                chunk.byteCount += key.length + value.length;
                if (hash % MEAN_RECORD_COUNT == 0 || chunk.byteCount >= MAX_CHUNK_BYTES) {
                    chunksByKeyHeader.remove(key[0]);
                    visitor.visitChunk(chunk.hash, chunk.records);
                }
            }

            @Override
            public void endSegment() throws IOException {
                visitor.endSegment();
            }
        };
        records.scanRecords(SegmentKind.PERMANENT, splitter);
        records.scanRecords(SegmentKind.EVENTS, splitter);
        for (Chunk chunk : chunksByKeyHeader.values()) {
            visitor.visitChunk(chunk.hash, chunk.records);
        }
    }
}
