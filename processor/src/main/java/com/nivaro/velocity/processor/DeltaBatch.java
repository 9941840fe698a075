package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.MalformedDataException;

/**
 * The reusable header of a batch of deltas: a {@code u8} format version and then the fields below, each as a {@code
 * var}. The deltas follow, as window inputs in the format of {@link KeyWindows}.
 */
final class DeltaBatch {
    private static final int VERSION = 1;

    int source;
    int destination;
    long schemaVersion;
    long firstSequence;
    int deltaCount;
    /** The offset in the source partition of the command that produced the last delta. */
    long lastSourceOffset;

    long getLastSequence() {
        return firstSequence + deltaCount - 1;
    }

    void readHeader(ByteReader reader) {
        int version = reader.readByte();
        if (version != VERSION) {
            throw new MalformedDataException("delta batch has unknown format version=%d".formatted(version));
        }
        source = reader.readVarInt();
        destination = reader.readVarInt();
        schemaVersion = reader.readVarLong();
        firstSequence = reader.readVarLong();
        deltaCount = reader.readCount();
        lastSourceOffset = reader.readVarLong();
        if (firstSequence < 1 || getLastSequence() < 0 || lastSourceOffset < 0) {
            throw new MalformedDataException("delta batch has firstSequence=%d and lastSourceOffset=%d"
                    .formatted(firstSequence, lastSourceOffset));
        }
    }

    void writeHeader(ByteWriter writer) {
        writer.writeByte(VERSION).writeVarLong(source).writeVarLong(destination).writeVarLong(schemaVersion);
        writer.writeVarLong(firstSequence).writeVarLong(deltaCount).writeVarLong(lastSourceOffset);
    }
}
