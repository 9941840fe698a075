package com.nivaro.velocity.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the word-at-a-time code with the definition of LEB128. */
class VarIntegerTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void encodesAndDecodesEveryLengthAtEveryDistanceFromTheEndOfTheArray() {
        for (int bitCount = 1; bitCount <= Long.SIZE; bitCount++) {
            long maximum = -1L >>> (Long.SIZE - bitCount);
            for (long value : new long[] {maximum, maximum + 1, random.nextLong() & maximum}) {
                byte[] expected = encodeByteByByte(value);
                assertThat(new ByteWriter(1).writeVarLong(value).toByteArray()).isEqualTo(expected);
                for (int paddingBytes = 0; paddingBytes <= Long.BYTES; paddingBytes++) {
                    byte[] array = addRandomPadding(expected, paddingBytes);
                    ByteReader reader = new ByteReader(array);
                    assertThat(reader.readVarLong()).isEqualTo(value);
                    assertThat(reader.getRemaining()).isEqualTo(paddingBytes);
                    assertThatThrownBy(new ByteReader(array, 0, expected.length - 1)::readVarLong)
                            .isInstanceOf(MalformedDataException.class);
                }
            }
        }
    }

    @Test
    void rejectsAPaddedIntegerOfEveryLength() {
        for (int length = 2; length <= 11; length++) {
            byte[] padded = new byte[length];
            Arrays.fill(padded, 0, length - 1, (byte) 0x81);
            assertThatThrownBy(new ByteReader(addRandomPadding(padded, Long.BYTES))::readVarLong)
                    .isInstanceOf(MalformedDataException.class);
        }
    }

    private byte[] addRandomPadding(byte[] content, int paddingBytes) {
        byte[] array = new byte[content.length + paddingBytes];
        random.nextBytes(array);
        System.arraycopy(content, 0, array, 0, content.length);
        return array;
    }

    private static byte[] encodeByteByByte(long value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (; value >>> 7 != 0; value >>>= 7) {
            bytes.write((int) value | 0x80);
        }
        bytes.write((int) value);
        return bytes.toByteArray();
    }
}
