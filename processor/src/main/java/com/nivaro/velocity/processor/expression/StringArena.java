package com.nivaro.velocity.processor.expression;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.Arrays;

/**
 * The strings of one evaluation, as UTF-16 units. A string is a {@link Ranges range} of the arena, and is valid until
 * {@link #clear}.
 */
final class StringArena {
    private char[] characters = new char[256];
    private int size;

    /** By the length of a prefix of the searched part: that of its longest proper prefix that is also its suffix. */
    private int[] borderLengths = {};

    void clear() {
        size = 0;
    }

    long addString(String text) {
        int start = reserveCharacters(text.length());
        text.getChars(0, text.length(), characters, start);
        return Ranges.createRange(start, text.length());
    }

    /** {@code text} is at a validated {@code text} encoding. */
    long addText(ByteReader text) {
        int start = reserveCharacters(PackedText.getMaxCharacterCount(text));
        size = start + PackedText.readCharacters(text, characters, start);
        return Ranges.createRange(start, size - start);
    }

    /** Operands that were added one after the other are not copied, so a chain of {@code +} takes linear space. */
    long concatenate(long left, long right) {
        int length = Ranges.getLength(left) + Ranges.getLength(right);
        if (Ranges.getEnd(left) == Ranges.getStart(right)) {
            return Ranges.createRange(Ranges.getStart(left), length);
        }
        int start = reserveCharacters(length);
        System.arraycopy(characters, Ranges.getStart(left), characters, start, Ranges.getLength(left));
        System.arraycopy(
                characters,
                Ranges.getStart(right),
                characters,
                start + Ranges.getLength(left),
                Ranges.getLength(right));
        return Ranges.createRange(start, length);
    }

    int compareStrings(long left, long right) {
        return Arrays.compare(
                characters,
                Ranges.getStart(left),
                Ranges.getEnd(left),
                characters,
                Ranges.getStart(right),
                Ranges.getEnd(right));
    }

    /** Returns whether {@code part} occurs in {@code whole} at {@code index}. */
    boolean matchesAt(long whole, int index, long part) {
        int length = Ranges.getLength(part);
        return index >= 0
                && index + length <= Ranges.getLength(whole)
                && compareStrings(Ranges.createRange(Ranges.getStart(whole) + index, length), part) == 0;
    }

    /** Uses the Knuth-Morris-Pratt search, which takes linear time for any strings. */
    boolean containsPart(long whole, long part) {
        int partStart = Ranges.getStart(part);
        int partLength = Ranges.getLength(part);
        if (borderLengths.length <= partLength) {
            borderLengths = new int[2 * partLength + 1];
        }
        for (int length = 2; length <= partLength; length++) {
            borderLengths[length] =
                    extendMatch(partStart, borderLengths[length - 1], characters[partStart + length - 1]);
        }
        int matchLength = 0;
        for (int index = Ranges.getStart(whole); index < Ranges.getEnd(whole) && matchLength < partLength; index++) {
            matchLength = extendMatch(partStart, matchLength, characters[index]);
        }
        return matchLength == partLength;
    }

    /** Like {@link #compareStrings}, in the order of code points instead of UTF-16 units. */
    int compareCodePoints(long left, long right) {
        int index = Arrays.mismatch(
                characters,
                Ranges.getStart(left),
                Ranges.getEnd(left),
                characters,
                Ranges.getStart(right),
                Ranges.getEnd(right));
        if (index < 0 || index == Math.min(Ranges.getLength(left), Ranges.getLength(right))) {
            return Ranges.getLength(left) - Ranges.getLength(right);
        }
        return getCodePointRank(getCharacter(left, index)) - getCodePointRank(getCharacter(right, index));
    }

    int countCodePoints(long string) {
        return Character.codePointCount(characters, Ranges.getStart(string), Ranges.getLength(string));
    }

    char getCharacter(long string, int index) {
        return characters[Ranges.getStart(string) + index];
    }

    String createString(long string) {
        return new String(characters, Ranges.getStart(string), Ranges.getLength(string));
    }

    private int extendMatch(int partStart, int matchLength, char character) {
        int length = matchLength;
        while (length > 0 && characters[partStart + length] != character) {
            length = borderLengths[length];
        }
        return characters[partStart + length] == character ? length + 1 : 0;
    }

    /** A surrogate is part of a code point above all other units. */
    private static int getCodePointRank(char unit) {
        return Character.isSurrogate(unit) ? unit + Character.MIN_SUPPLEMENTARY_CODE_POINT : unit;
    }

    private int reserveCharacters(int count) {
        if (size + count > characters.length) {
            characters = Arrays.copyOf(characters, 2 * (size + count));
        }
        size += count;
        return size - count;
    }
}
