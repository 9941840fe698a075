package com.nivaro.velocity.client.internal.codec;

import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;

/** The start of every answer to a read. */
public record ReadHeader(Position position, long asOf, boolean stale, long stalenessMillis) {
    public static ReadHeader read(ByteReader answer, int partition) {
        return new ReadHeader(
                Position.read(answer, partition), answer.readVarLong(), answer.readBoolean(), answer.readVarLong());
    }
}
