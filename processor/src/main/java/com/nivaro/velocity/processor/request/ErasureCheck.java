package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.state.Erasures;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A read that is refused if its primary key is erased, and otherwise has an empty answer. It needs no stored record. */
record ErasureCheck(Erasures erasures, int streamId, byte[] key) implements PreparedRead {
    static ErasureCheck read(RequestValidator validator, Erasures erasures, ByteReader body) {
        StreamDefinition stream = validator.readStream(body);
        int keyOffset = validator.validateOwnKey(body, stream.getPrimaryKey());
        return new ErasureCheck(
                erasures, stream.id(), Arrays.copyOfRange(body.getArray(), keyOffset, body.getOffset()));
    }

    @Override
    public byte[][] getRecordKeys() {
        return new byte[0][];
    }

    @Override
    public boolean isSecondaryKey() {
        return false;
    }

    @Override
    public @Nullable VelocityException findRefusal(byte[] @Nullable [] stored, long asOf) {
        return erasures.getTombstones().containsKey(streamId, key, 0) ? Erasures.createRefusal() : null;
    }

    @Override
    public void writeAnswer(byte[] @Nullable [] stored, long asOf, ByteWriter answer) {}
}
