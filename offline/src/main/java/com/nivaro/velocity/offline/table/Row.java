package com.nivaro.velocity.offline.table;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The reusable values of one row, by column index. A {@code BOOL} is the number 0 or 1. */
public final class Row {
    private final boolean[] isPresent;

    /** For a text, its start in {@link #texts} followed by its length. */
    private final long[] numbers;

    /** By column, the integers beyond 64 bits. */
    private final Map<Integer, BigInteger> wideNumbers = new HashMap<>();

    private final ByteWriter texts = new ByteWriter();

    public Row(int columnCount) {
        isPresent = new boolean[columnCount];
        numbers = new long[columnCount];
    }

    public void clearValues() {
        Arrays.fill(isPresent, false);
        texts.clear();
        wideNumbers.clear();
    }

    public void setNumber(int column, long value) {
        isPresent[column] = true;
        numbers[column] = value;
    }

    public void setWideNumber(int column, BigInteger value) {
        isPresent[column] = true;
        wideNumbers.put(column, value);
    }

    public void setDouble(int column, double value) {
        setNumber(column, Double.doubleToRawLongBits(value));
    }

    public void setText(int column, String value) {
        int start = texts.getSize();
        texts.writeBytes(value.getBytes(StandardCharsets.UTF_8));
        endText(column, start);
    }

    /** Consumes a {@code text} of the protocol, and stores it after the UTF-8 {@code prefix}. */
    public void setPackedText(int column, byte[] prefix, ByteReader text) {
        int start = texts.getSize();
        PackedText.copyUtf8(text, texts.writeBytes(prefix));
        endText(column, start);
    }

    boolean isPresent(int column) {
        return isPresent[column];
    }

    long getNumber(int column) {
        return numbers[column];
    }

    /** Returns null unless the column's integer exceeds 64 bits. */
    @Nullable
    BigInteger findWideNumber(int column) {
        return wideNumbers.isEmpty() ? null : wideNumbers.get(column);
    }

    double getDouble(int column) {
        return Double.longBitsToDouble(numbers[column]);
    }

    byte[] getTextArray() {
        return texts.getArray();
    }

    int getTextOffset(int column) {
        return (int) (numbers[column] >>> Integer.SIZE);
    }

    int getTextLength(int column) {
        return (int) numbers[column];
    }

    String getText(int column) {
        return new String(texts.getArray(), getTextOffset(column), getTextLength(column), StandardCharsets.UTF_8);
    }

    private void endText(int column, int start) {
        setNumber(column, (long) start << Integer.SIZE | (texts.getSize() - start));
    }
}
