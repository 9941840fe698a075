package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;

/**
 * A point in one partition's input.
 *
 * @param epoch the ownership epoch in which the command at {@code offset} was logged
 * @param offset the number of commands applied; it never decreases, whatever the epoch
 */
public record Position(int partition, long epoch, long offset) {
    public static Position read(ByteReader reader, int partition) {
        return new Position(partition, reader.readVarLong(), reader.readVarLong());
    }
}
