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

    boolean containsPart(long whole, long part) {
        for (int index = Ranges.getLength(whole) - Ranges.getLength(part); index >= 0; index--) {
            if (matchesAt(whole, index, part)) {
                return true;
            }
        }
        return false;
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

    private int reserveCharacters(int count) {
        if (size + count > characters.length) {
            characters = Arrays.copyOf(characters, 2 * (size + count));
        }
        size += count;
        return size - count;
    }
}
