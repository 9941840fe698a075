package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.protocol.codec.ByteReader;

/** The start of a batch of deltas. It has the deltas after {@code previousSequence}, up to {@code lastSequence}. */
public record DeltaBatchHeader(int source, long previousSequence, long lastSequence, long schemaVersion) {
    /** Advances {@code reader} past the header, which is not the whole batch. */
    public static DeltaBatchHeader read(ByteReader reader) {
        DeltaBatch batch = new DeltaBatch();
        batch.readHeader(reader);
        return new DeltaBatchHeader(batch.source, batch.previousSequence, batch.getLastSequence(), batch.schemaVersion);
    }
}
