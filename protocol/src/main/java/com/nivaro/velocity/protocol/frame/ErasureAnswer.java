package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;

/**
 * The answer to {@link FrameType#ERASE} and {@link FrameType#ADD_TOMBSTONE}.
 *
 * @param deltaSequences by partition, the number of the last delta that it can get of the key. It is empty unless a secondary
 *     key contains the primary key, so that every partition needs the tombstone.
 */
public record ErasureAnswer(Position position, Tombstone tombstone, List<Long> deltaSequences) {
    public static ErasureAnswer read(ByteReader answer, int partition) {
        return new ErasureAnswer(
                Position.read(answer, partition), Tombstone.read(answer), answer.readList(ByteReader::readCounter));
    }

    public static void write(
            ByteWriter answer, long epoch, long offset, Tombstone tombstone, List<Long> deltaSequences) {
        tombstone
                .write(answer.writeVarLong(epoch).writeVarLong(offset))
                .writeList(deltaSequences, (sequence, out) -> out.writeVarLong(sequence));
    }
}
