package com.nivaro.velocity.kafka;

import com.nivaro.velocity.protocol.OpaqueText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * Shortens a long history mark for a commit, by bit-packing its offsets relative to the lowest one. After an accepted data
 * loss each offset has 42 random bits, which take 7 characters here and 9.3 in the mark.
 */
final class PackedMarks {
    /** Is not in the alphabet of marks. */
    static final String PREFIX = "~";

    private static final int MIN_MARK_LENGTH = 1_024;

    private PackedMarks() {}

    /** Returns {@code mark} itself if it is short, or if packing would not shorten it. */
    static String packMark(String mark) {
        String packed =
                mark.length() < MIN_MARK_LENGTH ? mark : OpaqueText.HISTORY_MARK.decode(mark, PackedMarks::packContent);
        return packed.length() < mark.length() ? packed : mark;
    }

    /** The inverse of {@link #packMark}. */
    static String unpackMark(String text) {
        if (!text.startsWith(PREFIX)) {
            return text;
        }
        ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(text.substring(PREFIX.length())));
        long timelinesHash = reader.readLong();
        int offsetCount = reader.readVarInt();
        long minOffset = reader.readVarLong();
        int bitsPerOffset = reader.readVarInt();
        BitSet bits = BitSet.valueOf(reader.readSizedBytes());
        ByteWriter mark =
                OpaqueText.HISTORY_MARK.beginEncoding().writeLong(timelinesHash).writeVarLong(offsetCount);
        for (int index = 0; index < offsetCount; index++) {
            long[] words =
                    bits.get(index * bitsPerOffset, (index + 1) * bitsPerOffset).toLongArray();
            mark.writeVarLong(minOffset + (words.length == 0 ? 0 : words[0]));
        }
        return OpaqueText.HISTORY_MARK.endEncoding(mark);
    }

    private static String packContent(ByteReader mark) {
        long timelinesHash = mark.readLong();
        List<Long> offsets = mark.readList(ByteReader::readVarLong);
        long minOffset = Collections.min(offsets);
        int bitsPerOffset = Long.SIZE - Long.numberOfLeadingZeros(Collections.max(offsets) - minOffset);
        BitSet bits = new BitSet(offsets.size() * bitsPerOffset);
        for (int index = 0; index < offsets.size(); index++) {
            for (long remainingBits = offsets.get(index) - minOffset;
                    remainingBits != 0;
                    remainingBits &= remainingBits - 1) {
                bits.set(index * bitsPerOffset + Long.numberOfTrailingZeros(remainingBits));
            }
        }
        ByteWriter writer = new ByteWriter()
                .writeLong(timelinesHash)
                .writeVarLong(offsets.size())
                .writeVarLong(minOffset)
                .writeVarLong(bitsPerOffset)
                .writeSizedBytes(bits.toByteArray());
        return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
    }
}
