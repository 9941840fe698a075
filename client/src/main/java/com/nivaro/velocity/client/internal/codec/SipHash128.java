package com.nivaro.velocity.client.internal.codec;

import com.nivaro.velocity.protocol.codec.LittleEndian;
import java.util.UUID;

/**
 * SipHash-2-4 with a 128-bit result. The JDK has none, and its MACs cost several times as much for a short input
 * ({@code journal/design/security.md}). An instance is the state of one computation, which escape analysis keeps in registers.
 */
final class SipHash128 {
    private long v0;
    private long v1;
    private long v2;
    private long v3;

    private SipHash128(long key0, long key1) {
        v0 = key0 ^ 0x736f6d6570736575L;
        v1 = key1 ^ 0x646f72616e646f6dL ^ 0xee;
        v2 = key0 ^ 0x6c7967656e657261L;
        v3 = key1 ^ 0x7465646279746573L;
    }

    /** The result's bytes are in the specification's order. */
    static UUID computeHash(long key0, long key1, byte[] input, int start, int length) {
        SipHash128 state = new SipHash128(key0, key1);
        int offset = start;
        for (; offset + Long.BYTES <= start + length; offset += Long.BYTES) {
            state.absorbWord(LittleEndian.getLong(input, offset));
        }
        long lastWord = (long) length << 56;
        for (int index = offset; index < start + length; index++) {
            lastWord |= (input[index] & 0xFFL) << (Byte.SIZE * (index - offset));
        }
        state.absorbWord(lastWord);
        state.v2 ^= 0xee;
        long firstWord = state.squeezeWord();
        state.v1 ^= 0xdd;
        return new UUID(Long.reverseBytes(firstWord), Long.reverseBytes(state.squeezeWord()));
    }

    private void absorbWord(long word) {
        v3 ^= word;
        runRounds(2);
        v0 ^= word;
    }

    private long squeezeWord() {
        runRounds(4);
        return v0 ^ v1 ^ v2 ^ v3;
    }

    private void runRounds(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            v0 += v1;
            v1 = Long.rotateLeft(v1, 13) ^ v0;
            v0 = Long.rotateLeft(v0, 32);
            v2 += v3;
            v3 = Long.rotateLeft(v3, 16) ^ v2;
            v0 += v3;
            v3 = Long.rotateLeft(v3, 21) ^ v0;
            v2 += v1;
            v1 = Long.rotateLeft(v1, 17) ^ v2;
            v2 = Long.rotateLeft(v2, 32);
        }
    }
}
