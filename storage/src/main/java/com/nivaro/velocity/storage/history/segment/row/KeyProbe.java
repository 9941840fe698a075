package com.nivaro.velocity.storage.history.segment.row;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.segment.dictionary.TextHeader;

/** A record key that is searched, with the values that its first text would have in each form. */
public final class KeyProbe {
    static final long NO_FEED_INDEX = -1;

    final byte[] key;
    int textOffset;
    int contentOffset;
    int textEnd;
    long uuidLow;
    long number;
    long feedIndex = NO_FEED_INDEX;

    public KeyProbe(byte[] key) {
        this.key = key;
        try {
            ByteReader reader = new ByteReader(key);
            if ((reader.readVarInt() & RecordLayout.KIND_MASK) == RecordLayout.KIND_FEED) {
                feedIndex = Long.reverseBytes(reader.readLong());
            } else {
                readText(reader);
            }
        } catch (MalformedDataException _) {
            // Only a raw row can have this key, and the comparison of whole keys excludes the others.
        }
    }

    public boolean isFeedKey() {
        return feedIndex >= 0;
    }

    private void readText(ByteReader reader) {
        int offset = reader.getOffset();
        PackedText.skip(reader);
        textOffset = offset;
        textEnd = reader.getOffset();
        contentOffset = TextEncoder.skipHeader(key, textOffset);
        if (key[textOffset] == TextHeader.UUID_HEADER) {
            uuidLow = Long.reverseBytes(LittleEndian.getLong(key, textEnd - Long.BYTES));
            return;
        }
        boolean isUtf8 = (key[textOffset] & TextHeader.KIND_MASK) == TextHeader.KIND_UTF8;
        int length = isUtf8 ? textEnd - contentOffset : Math.max(0, key[textOffset] >> TextHeader.KIND_BITS);
        for (int position = Math.max(0, length - TextPart.MAX_DIGIT_COUNT); position < length; position++) {
            int digit = isUtf8
                    ? key[contentOffset + position] - '0'
                    : key[contentOffset + position / 2] >> (position % 2 == 0 ? 4 : 0) & 0xF;
            number = digit < 0 || digit > 9 ? 0 : 10 * number + digit;
        }
    }
}
