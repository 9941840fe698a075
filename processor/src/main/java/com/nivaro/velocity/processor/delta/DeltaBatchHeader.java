package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * The start of a batch, which is a copy of an outbox's oldest runs after a sequence number. The {@linkplain DeltaRun runs} that follow
 * have the deltas after {@code previousSequence}, up to {@code lastSequence}.
 *
 * @param schemaVersion the revision of the source. The destination needs at least this one to read the deltas.
 */
public record DeltaBatchHeader(
        int source, int destination, long previousSequence, long lastSequence, long schemaVersion) {
    public static DeltaBatchHeader read(ByteReader reader) {
        return new DeltaBatchHeader(
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readCounter(),
                reader.readCounter(),
                reader.readCounter());
    }

    void write(ByteWriter writer) {
        writer.writeVarLong(source).writeVarLong(destination);
        writer.writeVarLong(previousSequence).writeVarLong(lastSequence).writeVarLong(schemaVersion);
    }
}
