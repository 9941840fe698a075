package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The answer to an {@code APPEND} up to its aggregates. A {@link DecisionAnswer} precedes it if the append has a decision.
 *
 * @param originalPosition null unless the event is a duplicate
 */
public record AppendAnswer(
        Position position, long asOf, @Nullable Position originalPosition) {
    public static AppendAnswer read(ByteReader answer, int partition) {
        Position position = Position.read(answer, partition);
        long asOf = answer.readVarLong();
        Position originalPosition = answer.readBoolean() ? Position.read(answer, partition) : null;
        return new AppendAnswer(position, asOf, originalPosition);
    }

    public static ByteWriter writeNewEvent(ByteWriter answer, long epoch, long offset, long asOf) {
        return answer.writeVarLong(epoch)
                .writeVarLong(offset)
                .writeVarLong(asOf)
                .writeBoolean(false);
    }

    public static ByteWriter writeDuplicate(
            ByteWriter answer, long epoch, long offset, long asOf, long originalEpoch, long originalOffset) {
        answer.writeVarLong(epoch).writeVarLong(offset).writeVarLong(asOf);
        return answer.writeBoolean(true).writeVarLong(originalEpoch).writeVarLong(originalOffset);
    }
}
