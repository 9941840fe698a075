package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;

/** The start of every answer to a read. */
record ReadHeader(Position position, long asOf, boolean stale, long stalenessMillis) {
    static ReadHeader read(ByteReader answer, int partition) {
        return new ReadHeader(
                Position.read(answer, partition), answer.readVarLong(), answer.readBoolean(), answer.readVarLong());
    }
}
