package com.nivaro.velocity.raft.log;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * A version of a replica's disk. A replica begins a generation at each start, and periodically while its log grows.
 *
 * @param id a random number, in which two copies of one disk differ when they reach the same {@code number}
 */
public record Generation(long number, long id) {
    public static Generation read(ByteReader reader) {
        return new Generation(reader.readCounter(), reader.readLong());
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(number).writeLong(id);
    }
}
