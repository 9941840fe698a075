package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One value of the {@code aggregates} encoding in {@code docs/internals/protocol.md}. */
public final class AggregateValues {
    private static final int TAG_NONE = 0;
    private static final int TAG_INT64 = 1;
    private static final int TAG_INT128 = 2;
    private static final int TAG_TEXT = 3;
    private static final int TAG_DOUBLE = 4;
    private static final int TAG_BOOL = 5;
    private static final int TAG_LOWER_BOUND = 6;
    private static final int TAG_INCOMPLETE = 7;
    private static final int TAG_DROPPED = 8;

    /** A count that has exceeded its cap: the true one is at least {@code value}. */
    public record LowerBound(long value) {}

    /** The value of an aggregate that may not cover exactly its window, such as one that was just added to the schema. */
    public record Incomplete(@Nullable Object value) {}

    /** Takes the id of an aggregate that only an earlier version of the schema has. */
    public record Dropped() {}

    private AggregateValues() {}

    /** Marks the value that is written next. */
    public static void writeIncompleteMark(ByteWriter writer) {
        writer.writeByte(TAG_INCOMPLETE);
    }

    /** Marks every value of the {@code aggregates} that start at {@code offset}, and keeps the bytes after them. */
    public static void markAllIncomplete(ByteWriter writer, int offset) {
        byte[] unmarked = Arrays.copyOfRange(writer.getArray(), offset, writer.getSize());
        ByteReader reader = new ByteReader(unmarked);
        int count = reader.readCount();
        writer.truncate(offset + reader.getOffset());
        for (int index = 0; index < count; index++) {
            int start = reader.getOffset();
            Object value = read(reader);
            if (!(value instanceof Incomplete || value instanceof Dropped)) {
                writeIncompleteMark(writer);
            }
            writer.writeBytes(unmarked, start, reader.getOffset() - start);
        }
        writer.writeBytes(unmarked, reader.getOffset(), reader.getRemaining());
    }

    public static void writeDropped(ByteWriter writer) {
        writer.writeByte(TAG_DROPPED);
    }

    /** Writes a 128-bit two's complement integer, in the short form if it fits 64 bits. */
    public static void writeInteger(ByteWriter writer, long low, long high) {
        if (high == low >> 63) {
            writer.writeByte(TAG_INT64).writeSignedVarLong(low);
        } else {
            writer.writeByte(TAG_INT128).writeLong(low).writeLong(high);
        }
    }

    public static void writeCount(ByteWriter writer, long count, boolean isLowerBound) {
        writer.writeByte(isLowerBound ? TAG_LOWER_BOUND : TAG_INT64).writeSignedVarLong(count);
    }

    public static void writeNone(ByteWriter writer) {
        writer.writeByte(TAG_NONE);
    }

    public static void writeBoolean(ByteWriter writer, boolean value) {
        writer.writeByte(TAG_BOOL).writeBoolean(value);
    }

    public static void writeDouble(ByteWriter writer, double value) {
        writer.writeByte(TAG_DOUBLE).writeLong(Double.doubleToLongBits(value));
    }

    /** The content of {@code text} is in the {@code text} encoding. */
    public static void writeText(ByteWriter writer, ByteWriter text) {
        writer.writeByte(TAG_TEXT).writeBytes(text.getArray(), 0, text.getSize());
    }

    /** Consumes the tag of the next value if that is a {@code signed} integer without a mark, and returns whether it is. */
    public static boolean tryReadLongTag(ByteReader reader) {
        return tryReadTag(reader, TAG_INT64);
    }

    /** Like {@link #tryReadLongTag}, for the {@code i64} bits of a double. */
    public static boolean tryReadDoubleTag(ByteReader reader) {
        return tryReadTag(reader, TAG_DOUBLE);
    }

    /** Converts a 128-bit two's complement integer. */
    public static BigInteger toBigInteger(long low, long high) {
        return BigInteger.valueOf(high).shiftLeft(Long.SIZE).add(new BigInteger(Long.toUnsignedString(low)));
    }

    /**
     * Returns a {@link Long}, a {@link BigInteger} if the value exceeds 64 bits, a {@link LowerBound}, a string, a
     * double, a boolean, null, {@link Incomplete} or {@link Dropped}.
     */
    public static @Nullable Object read(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case TAG_INCOMPLETE -> new Incomplete(readValue(reader.readByte(), reader));
            case TAG_DROPPED -> new Dropped();
            default -> readValue(tag, reader);
        };
    }

    /** Like {@link #read}, without decoding the value. */
    public static void skipValue(ByteReader reader) {
        tryReadTag(reader, TAG_INCOMPLETE);
        if (tryReadLongTag(reader)) {
            reader.readSignedVarLong();
        } else if (tryReadTag(reader, TAG_TEXT)) {
            PackedText.skip(reader);
        } else {
            read(reader);
        }
    }

    private static boolean tryReadTag(ByteReader reader, int tag) {
        boolean isNext = reader.hasRemaining() && reader.getArray()[reader.getOffset()] == tag;
        if (isNext) {
            reader.readByte();
        }
        return isNext;
    }

    private static @Nullable Object readValue(int tag, ByteReader reader) {
        return switch (tag) {
            case TAG_NONE -> null;
            case TAG_INT64 -> Long.valueOf(reader.readSignedVarLong());
            case TAG_INT128 -> toBigInteger(reader.readLong(), reader.readLong());
            case TAG_BOOL -> Boolean.valueOf(reader.readBoolean());
            case TAG_LOWER_BOUND -> new LowerBound(reader.readSignedVarLong());
            case TAG_TEXT -> PackedText.read(reader);
            case TAG_DOUBLE -> Double.valueOf(Double.longBitsToDouble(reader.readLong()));
            default -> throw new MalformedDataException("unknown aggregate value tag %s".formatted(tag));
        };
    }
}
