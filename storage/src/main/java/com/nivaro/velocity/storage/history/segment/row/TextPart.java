package com.nivaro.velocity.storage.history.segment.row;

/** The columns of a text, relative to its id. A row uses those of one form. */
final class TextPart {
    static final int ORDINAL = 0;

    /** 48, 16 and 64 bits of a UUID. The time of version 7 and the constant bits thus lead their columns, and take no space. */
    static final int UUID_HIGH = 1;

    static final int UUID_MIDDLE = 2;
    static final int UUID_LOW = 3;

    /** An unsigned decimal number, padded with zeros to {@link #MIN_DIGITS}. It is UTF-8 if it has a {@link #PREFIX}. */
    static final int NUMBER = 4;

    static final int MIN_DIGITS = 5;
    static final int PREFIX = 6;
    static final int UTF8 = 7;

    /** The whole text, with its header. */
    static final int PACKED = 8;

    static final int COUNT = 9;
    static final int MAX_DIGIT_COUNT = 19;

    private TextPart() {}
}
