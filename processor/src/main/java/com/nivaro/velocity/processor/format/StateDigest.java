package com.nivaro.velocity.processor.format;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * A running hash of every record and window input, in the order of their application. It detects replicas that have
 * diverged. The owner proposes a command before it has applied the commands in front of it, so each digest command
 * takes a sample and carries the sample of an earlier one.
 */
public final class StateDigest {
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private long value;
    private long sampleOffset;
    private long sampleValue;
    private long mismatchCount;

    /** Returns the offset of the last applied digest command, or 0. */
    public long getSampleOffset() {
        return sampleOffset;
    }

    public long getSampleValue() {
        return sampleValue;
    }

    /** Returns how many commands carried another sample than this replica's. Either side can be the wrong one. */
    public long getMismatchCount() {
        return mismatchCount;
    }

    public void addBytes(byte[] array, int offset, int length) {
        value = Long.rotateLeft(value, 29) * MULTIPLIER + HASHER.hashBytesToLong(array, offset, length);
    }

    public void writeCommand(ByteWriter entry) {
        int prefixOffset = CommandType.DIGEST.beginCommand(entry);
        SizePrefix.endContent(entry.writeVarLong(sampleOffset).writeLong(sampleValue), prefixOffset);
    }

    public void applyCommand(ByteReader command, long offset) {
        long ownerOffset = command.readVarLong();
        long ownerValue = command.readLong();
        // The offsets differ if another digest command was in flight when the owner proposed this one.
        if (ownerOffset == sampleOffset && ownerValue != sampleValue) {
            mismatchCount++;
        }
        sampleOffset = offset;
        sampleValue = value;
    }

    public void writeCheckpoint(ByteWriter metadata) {
        metadata.writeLong(value).writeVarLong(sampleOffset).writeLong(sampleValue);
    }

    public void restoreCheckpoint(ByteReader metadata) {
        value = metadata.readLong();
        sampleOffset = metadata.readVarLong();
        sampleValue = metadata.readLong();
    }
}
