package com.nivaro.velocity.protocol;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** One value of the {@code aggregates} encoding in {@code docs/protocol.md}. */
public final class AggregateValues {
    private static final int TAG_NONE = 0;
    private static final int TAG_INT64 = 1;
    private static final int TAG_INT128 = 2;
    private static final int TAG_TEXT = 3;
    private static final int TAG_DOUBLE = 4;

    private AggregateValues() {}

    /** Writes a 128-bit two's complement integer, in the short form if it fits 64 bits. */
    public static void writeInteger(ByteWriter writer, long low, long high) {
        if (high == low >> 63) {
            writer.writeByte(TAG_INT64).writeSignedVarLong(low);
        } else {
            writer.writeByte(TAG_INT128).writeLong(low).writeLong(high);
        }
    }

    /** Returns a {@link Long}, a {@link BigInteger} if the value exceeds 64 bits, a string, a double or null. */
    public static @Nullable Object read(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case TAG_NONE -> null;
            case TAG_INT64 -> Long.valueOf(reader.readSignedVarLong());
            case TAG_INT128 -> {
                BigInteger low = new BigInteger(Long.toUnsignedString(reader.readLong()));
                yield BigInteger.valueOf(reader.readLong()).shiftLeft(Long.SIZE).add(low);
            }
            case TAG_TEXT -> PackedText.read(reader);
            case TAG_DOUBLE -> Double.valueOf(Double.longBitsToDouble(reader.readLong()));
            default -> throw new MalformedDataException("unknown aggregate value tag %d".formatted(tag));
        };
    }
}
