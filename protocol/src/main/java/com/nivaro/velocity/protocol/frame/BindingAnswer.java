package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * The answer to a {@code BIND}.
 *
 * @param isNew whether this request has created the binding
 */
public record BindingAnswer(Position position, boolean isNew) {
    public static BindingAnswer read(ByteReader answer, int partition) {
        return new BindingAnswer(Position.read(answer, partition), answer.readBoolean());
    }

    public static void write(ByteWriter answer, long epoch, long offset, boolean isNew) {
        answer.writeVarLong(epoch).writeVarLong(offset).writeBoolean(isNew);
    }

    /** Sets {@code isNew} in the answer with which {@code output} ends. */
    public static void markNew(ByteWriter output) {
        output.getArray()[output.getSize() - 1] = 1;
    }
}
