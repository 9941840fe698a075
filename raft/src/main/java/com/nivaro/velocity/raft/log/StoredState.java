package com.nivaro.velocity.raft.log;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of {@link LogStorage#saveHardState}.
 *
 * @param generations null on a new or converted disk, in which case the bytes are those of {@code hardState}
 */
public record StoredState(HardState hardState, @Nullable GenerationState generations) {
    /** Versions 1 and 2 are those of {@link HardState}. */
    private static final int FORMAT_VERSION = 3;

    public static StoredState decode(byte[] encoded) {
        if (encoded.length == 0 || encoded[0] != FORMAT_VERSION) {
            return new StoredState(HardState.decode(encoded), null);
        }
        ByteReader reader = new ByteReader(encoded, 1, encoded.length - 1);
        StoredState state = new StoredState(HardState.decode(reader.readSizedBytes()), GenerationState.read(reader));
        reader.requireEnd();
        return state;
    }

    public byte[] encode() {
        if (generations == null) {
            return hardState.encode();
        }
        ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION).writeSizedBytes(hardState.encode());
        generations.write(writer);
        return writer.toByteArray();
    }
}
