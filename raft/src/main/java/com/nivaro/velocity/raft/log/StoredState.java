package com.nivaro.velocity.raft.log;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of {@link LogStorage#saveHardState}, in the oldest format that holds the components.
 *
 * @param generations null on a new or converted disk, in which case the bytes are those of {@code hardState}
 * @param lastRun {@link VerifiedRun#UNKNOWN} until {@code Feature.DISK_CONFIRMATION} is active
 */
public record StoredState(HardState hardState, @Nullable GenerationState generations, VerifiedRun lastRun) {
    /** Versions 1 and 2 are those of {@link HardState}. */
    private static final int GENERATIONS_VERSION = 3;

    private static final int LAST_RUN_VERSION = 4;

    public static StoredState decode(byte[] encoded) {
        if (encoded.length == 0 || (encoded[0] != GENERATIONS_VERSION && encoded[0] != LAST_RUN_VERSION)) {
            return new StoredState(HardState.decode(encoded), null, VerifiedRun.UNKNOWN);
        }
        ByteReader reader = new ByteReader(encoded, 1, encoded.length - 1);
        StoredState state = new StoredState(
                HardState.decode(reader.readSizedBytes()),
                GenerationState.read(reader),
                encoded[0] == LAST_RUN_VERSION ? VerifiedRun.read(reader) : VerifiedRun.UNKNOWN);
        reader.requireEnd();
        return state;
    }

    public byte[] encode() {
        if (generations == null) {
            return hardState.encode();
        }
        boolean hasLastRun = !lastRun.equals(VerifiedRun.UNKNOWN);
        ByteWriter writer = new ByteWriter().writeByte(hasLastRun ? LAST_RUN_VERSION : GENERATIONS_VERSION);
        generations.write(writer.writeSizedBytes(hardState.encode()));
        if (hasLastRun) {
            lastRun.write(writer);
        }
        return writer.toByteArray();
    }
}
