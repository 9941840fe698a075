package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/**
 * The reusable header of a batch of deltas: a {@code u8} format version and then the fields below, each as a {@code
 * var}. The deltas follow, as window inputs in the format of {@code KeyWindows}.
 */
public final class DeltaBatch {
    private static final int VERSION = 2;

    public int source;
    int destination;

    /** The revision of the source when it sent the batch. The destination needs at least this one to read the deltas. */
    long schemaVersion;

    /** The number of the delta before the first. It is {@code firstSequence - 1} except at the start of a timeline. */
    public long previousSequence;

    public long firstSequence;
    public int deltaCount;
    /** The offset in the source partition of the command that produced the last delta. */
    long lastSourceOffset;

    public long getLastSequence() {
        return firstSequence + deltaCount - 1;
    }

    public void readHeader(ByteReader reader) {
        int version = reader.readByte();
        if (version != VERSION) {
            throw new MalformedDataException("delta batch has unknown format version=%s".formatted(version));
        }
        source = reader.readVarInt();
        destination = reader.readVarInt();
        schemaVersion = reader.readVarLong();
        previousSequence = reader.readVarLong();
        firstSequence = reader.readVarLong();
        deltaCount = reader.readCount();
        lastSourceOffset = reader.readVarLong();
        if (previousSequence < 0
                || firstSequence <= previousSequence
                || getLastSequence() < 0
                || lastSourceOffset < 0) {
            throw new MalformedDataException(
                    "delta batch has previousSequence=%s, firstSequence=%s and lastSourceOffset=%s"
                            .formatted(previousSequence, firstSequence, lastSourceOffset));
        }
    }

    void writeHeader(ByteWriter writer) {
        writer.writeByte(VERSION).writeVarLong(source).writeVarLong(destination).writeVarLong(schemaVersion);
        writer.writeVarLong(previousSequence).writeVarLong(firstSequence);
        writer.writeVarLong(deltaCount).writeVarLong(lastSourceOffset);
    }
}
