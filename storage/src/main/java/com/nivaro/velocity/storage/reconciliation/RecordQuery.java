package com.nivaro.velocity.storage.reconciliation;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.segment.SegmentKind;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Selects the records of a snapshot that another replica may lack: all key state, or the other records of the chunks that it does not have.
 *
 * @param part only the keys whose checksum has this remainder by {@code partCount} are selected
 * @param knownChunkHashes see {@link RecordChunks#listHashes}
 */
public record RecordQuery(boolean selectsKeyState, int part, int partCount, long[] knownChunkHashes) {
    /** Keeps a query within one message. */
    public static final int MAX_CHUNK_COUNT = 1 << 20;

    public static RecordQuery read(ByteReader reader) {
        var query = new RecordQuery(
                reader.readBoolean(), reader.readVarInt(), reader.readVarInt(), new long[reader.readCount()]);
        if (query.part >= query.partCount) {
            throw new MalformedDataException("a query has part=%s of %s".formatted(query.part, query.partCount));
        }
        Arrays.setAll(query.knownChunkHashes, _ -> reader.readLong());
        return query;
    }

    public void write(ByteWriter writer) {
        writer.writeBoolean(selectsKeyState).writeVarLong(part).writeVarLong(partCount);
        writer.writeVarLong(knownChunkHashes.length);
        Arrays.stream(knownChunkHashes).forEach(writer::writeLong);
    }

    /** Returns two queries that select the same records as this one. */
    public List<RecordQuery> splitQuery() {
        return List.of(
                new RecordQuery(selectsKeyState, part, 2 * partCount, knownChunkHashes),
                new RecordQuery(selectsKeyState, part + partCount, 2 * partCount, knownChunkHashes));
    }

    /** Visits the versions of each key in their order. */
    public void selectRecords(SnapshotRecords records, SnapshotRecords.Visitor visitor) throws IOException {
        var filter = new SnapshotRecords.Visitor() {
            @Override
            public void visitRecord(byte[] key, byte[] value) throws IOException {
                if (Integer.remainderUnsigned(Hashes.computeCrc32c(key, key.length), partCount) == part) {
                    visitor.visitRecord(key, value);
                }
            }

            @Override
            public void endSegment() throws IOException {
                visitor.endSegment();
            }
        };
        if (selectsKeyState) {
            records.scanRecords(SegmentKind.KEY_STATE, filter);
            return;
        }
        RecordChunks.visitChunks(records, new RecordChunks.Visitor() {
            @Override
            public void visitChunk(long hash, List<RecordChunks.Entry> entries) throws IOException {
                if (Arrays.binarySearch(knownChunkHashes, hash) < 0) {
                    for (RecordChunks.Entry entry : entries) {
                        filter.visitRecord(entry.key(), entry.value());
                    }
                }
            }

            @Override
            public void endSegment() throws IOException {
                filter.endSegment();
            }
        });
    }
}
