package com.nivaro.velocity.engine.feature;

import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.feature.SecondaryKeyQuery;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * One query of a {@link PeerMessageType#KEY_QUERIES}: the {@code i64} id of its call, its {@code var} slot, the {@code var}
 * partition of the event, and the key.
 */
record KeyQuery(long callId, int slot, int source, SecondaryKeyQuery key) {
    static KeyQuery read(ShardContext context, ByteReader message) {
        return new KeyQuery(
                message.readLong(),
                message.readVarInt(),
                context.readPartition(message),
                SecondaryKeyQuery.read(message));
    }

    /** Writes everything before the key. */
    static ByteWriter writeHeader(long callId, int slot, int source, ByteWriter message) {
        return message.writeLong(callId).writeVarLong(slot).writeVarLong(source);
    }

    void write(ByteWriter message) {
        key.write(writeHeader(callId, slot, source, message));
    }
}
