package com.nivaro.velocity.storage.history.segment.dictionary;

/** The {@code var} that starts a {@code text} of {@code docs/internals/protocol.md}: its length, times 4, plus its kind. */
public final class TextHeader {
    public static final int KIND_BITS = 2;
    public static final int KIND_MASK = 3;
    public static final int KIND_UTF8 = 0;
    public static final int KIND_DIGITS = 2;
    public static final int UUID_HEADER = 16 << KIND_BITS | 1;

    private TextHeader() {}

    /** Returns the size of a text, header included, whose header has at most two bytes. */
    static int computeTextLength(byte first, byte second) {
        int header = first >= 0 ? first : (first & 0x7F) | second << 7;
        int length = header >>> KIND_BITS;
        return (first >= 0 ? 1 : 2) + ((header & KIND_MASK) == KIND_DIGITS ? (length + 1) / 2 : length);
    }
}
