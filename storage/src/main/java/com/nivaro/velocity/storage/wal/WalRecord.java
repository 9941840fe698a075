package com.nivaro.velocity.storage.wal;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One change to a partition's log. Stored as i32 CRC-32C of the rest, i32 payload length, u8 type, i32 partition, i64
 * index, i64 epoch, i64 previous epoch and the payload, all little-endian.
 *
 * @param previousEpoch the epoch of the entry before an {@link #ENTRY}, with which recovery proves that two entries
 *     belong to the same log
 */
record WalRecord(byte type, int partition, long index, long epoch, long previousEpoch, byte[] payload) {
    /** Replaces every entry at or after its index. */
    static final byte ENTRY = 1;

    /** The log now ends at this index and epoch. */
    static final byte END_POSITION = 2;

    static final byte HARD_STATE = 3;

    /** Acknowledged writes may be missing, which the next {@link #HARD_STATE} will remember. */
    static final byte LOST = 4;
    /** The replica has left this node, which voids all of its earlier records. */
    static final byte REMOVAL = 5;

    static final int HEADER_BYTES = 37;

    private static final int LENGTH_OFFSET = 4;
    private static final int PARTITION_OFFSET = 9;
    private static final byte[] NO_PAYLOAD = {};

    static WalRecord createEndPosition(int partition, long index, long epoch) {
        return new WalRecord(END_POSITION, partition, index, epoch, 0, NO_PAYLOAD);
    }

    static WalRecord createHardState(int partition, byte[] hardState) {
        return new WalRecord(HARD_STATE, partition, 0, 0, 0, hardState);
    }

    static WalRecord createRemoval(int partition) {
        return new WalRecord(REMOVAL, partition, 0, 0, 0, NO_PAYLOAD);
    }

    static WalRecord createLossFlag(int partition) {
        return new WalRecord(LOST, partition, 0, 0, 0, NO_PAYLOAD);
    }

    /** Reads the record at the position of {@code source}, or returns null if it is damaged. */
    static @Nullable WalRecord read(ByteBuffer source) {
        int start = source.position();
        if (source.remaining() < HEADER_BYTES) {
            return null;
        }
        int expectedChecksum = source.getInt();
        int payloadLength = source.getInt();
        if (payloadLength < 0
                || payloadLength > source.limit() - start - HEADER_BYTES
                || expectedChecksum != computeRecordChecksum(source, start, payloadLength)) {
            return null;
        }
        WalRecord record = new WalRecord(
                source.get(),
                source.getInt(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                new byte[payloadLength]);
        source.get(record.payload);
        return record;
    }

    /** Skips the records of other partitions without verifying them. Returns null at the end of {@code source}, or at damage. */
    static @Nullable WalRecord findNext(ByteBuffer source, int partition) {
        while (source.remaining() >= HEADER_BYTES && source.getInt(source.position() + PARTITION_OFFSET) != partition) {
            int payloadLength = source.getInt(source.position() + LENGTH_OFFSET);
            if (payloadLength < 0 || payloadLength > source.remaining() - HEADER_BYTES) {
                return null;
            }
            source.position(source.position() + HEADER_BYTES + payloadLength);
        }
        return read(source);
    }

    static int computeChecksum(ByteBuffer buffer, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.slice(offset, length));
        return (int) checksum.getValue();
    }

    int getStoredBytes() {
        return HEADER_BYTES + payload.length;
    }

    void write(ByteBuffer target) {
        int start = target.position();
        target.putInt(0).putInt(payload.length).put(type).putInt(partition);
        target.putLong(index).putLong(epoch).putLong(previousEpoch).put(payload);
        target.putInt(start, computeRecordChecksum(target, start, payload.length));
    }

    private static int computeRecordChecksum(ByteBuffer buffer, int start, int payloadLength) {
        return computeChecksum(buffer, start + Integer.BYTES, HEADER_BYTES - Integer.BYTES + payloadLength);
    }
}
