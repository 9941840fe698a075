package com.nivaro.velocity.storage.archive;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** One chunk of an object of the log: the {@code entries} of a {@code LogPage}, which cover {@code afterIndex + 1} to {@code lastIndex}. */
public record LogSection(int partition, long afterIndex, long lastIndex, byte[] entries) {
    static LogSection decode(byte[] encoded) {
        var in = new ByteReader(encoded);
        return new LogSection(in.readVarInt(), in.readVarLong(), in.readVarLong(), in.readBytes(in.getRemaining()));
    }

    byte[] encode() {
        return new ByteWriter(entries.length + 32)
                .writeVarLong(partition)
                .writeVarLong(afterIndex)
                .writeVarLong(lastIndex)
                .writeBytes(entries)
                .toByteArray();
    }
}
