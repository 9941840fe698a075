package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.wal.WalRecovery.RangeReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The start of one group commit. A group begins at a block boundary and is padded to the next, so no write touches a
 * block that holds durable data. Stored as i32 CRC-32C of the rest of the header, i32 format version, and then the
 * components in order; the records follow.
 *
 * @param salt the random number in the segment's file name, which the stale content of a recycled file does not have
 * @param runId a random number drawn at each start, which identifies the disk's lineage
 * @param sequence the number of this group; it rises by one across segments and runs
 */
record GroupHeader(long salt, long runId, long sequence, int bodyBytes, int bodyChecksum) {
    static final int BYTES = 40;

    private static final int FORMAT_VERSION = 1;
    private static final int SALT_OFFSET = 8;

    /** Reads the header at index 0 of {@code source}, or returns null if no group with this salt starts there. */
    static @Nullable GroupHeader read(ByteBuffer source, long expectedSalt) {
        if (source.getLong(SALT_OFFSET) != expectedSalt || source.getInt() != computeHeaderChecksum(source)) {
            return null;
        }
        int version = source.getInt();
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException("the write-ahead log has format version %s, but this release reads %s"
                    .formatted(version, FORMAT_VERSION));
        }
        return new GroupHeader(source.getLong(), source.getLong(), source.getLong(), source.getInt(), source.getInt());
    }

    /** Reads the header at {@code offset}, or returns null if no group that fits into {@code segment} starts there. */
    static @Nullable GroupHeader read(RangeReader reader, Segment segment, long offset, int readAheadBytes)
            throws IOException {
        GroupHeader header = read(reader.readRange(offset, BYTES, readAheadBytes), segment.salt());
        return header == null || header.bodyBytes < 0 || offset + BYTES + header.bodyBytes > segment.sizeBytes()
                ? null
                : header;
    }

    /** Returns the distance to the next group. */
    int getPaddedBytes() {
        return DirectFiles.roundUpToBlock(BYTES + bodyBytes);
    }

    /** Writes the header at index 0 of {@code target}. */
    void write(ByteBuffer target) {
        target.position(Integer.BYTES).putInt(FORMAT_VERSION).putLong(salt).putLong(runId);
        target.putLong(sequence).putInt(bodyBytes).putInt(bodyChecksum);
        target.putInt(0, computeHeaderChecksum(target));
    }

    private static int computeHeaderChecksum(ByteBuffer buffer) {
        return WalRecord.computeChecksum(buffer, Integer.BYTES, BYTES - Integer.BYTES);
    }
}
