package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.ByteReader;

/** The start of a batch of deltas. The batch is empty if {@code lastSequence} is {@code firstSequence - 1}. */
public record DeltaBatchHeader(int source, long firstSequence, long lastSequence) {
    /** Advances {@code reader} past the header, which is not the whole batch. */
    public static DeltaBatchHeader read(ByteReader reader) {
        DeltaBatch batch = new DeltaBatch();
        batch.readHeader(reader);
        return new DeltaBatchHeader(batch.source, batch.firstSequence, batch.getLastSequence());
    }
}
