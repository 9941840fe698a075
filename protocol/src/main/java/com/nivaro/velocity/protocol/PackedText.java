package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;

/**
 * The {@code text} encoding of {@code docs/internals/protocol.md}, which halves the size of UUIDs and card numbers. A string has
 * exactly one valid encoding, so nodes compare and hash the bytes and never decode them on the data path.
 */
public final class PackedText {
    private static final int KIND_UTF8 = 0;
    private static final int KIND_UUID = 1;
    private static final int KIND_DIGITS = 2;
    private static final int KIND_BITS = 2;
    private static final int KIND_MASK = 3;
    private static final int UUID_LENGTH = 36;
    private static final int UUID_BYTES = 16;
    private static final byte[] UUID_BYTE_INDEXES = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};
    private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] HEX_VALUES = new byte[256];

    static {
        for (int character = 0; character < HEX_VALUES.length; character++) {
            HEX_VALUES[character] = (byte) "0123456789abcdef".indexOf(character);
        }
    }

    private PackedText() {}

    /**
     * Writes {@code text} and returns its size in UTF-8.
     *
     * @throws VelocityException if {@code text} has an unpaired surrogate, which UTF-8 cannot represent
     */
    public static int write(ByteWriter writer, String text) {
        int length = text.length();
        int startSize = writer.getSize();
        if (length == UUID_LENGTH && tryWriteUuid(writer, text)) {
            return length;
        }
        writer.truncate(startSize);
        if (length > 0 && text.charAt(0) <= '9' && tryWriteDigits(writer, text)) {
            return length;
        }
        writer.truncate(startSize);
        requireEncodable(text);
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
        writer.writeVarLong((long) utf8.length << KIND_BITS).writeBytes(utf8);
        return utf8.length;
    }

    /** Writes the same bytes as {@link #write} does for {@code uuid.toString()}. */
    public static void writeUuid(ByteWriter writer, UUID uuid) {
        writer.writeByte(UUID_BYTES << KIND_BITS | KIND_UUID)
                .writeLong(Long.reverseBytes(uuid.getMostSignificantBits()))
                .writeLong(Long.reverseBytes(uuid.getLeastSignificantBits()));
    }

    public static String read(ByteReader reader) {
        int header = reader.readVarInt();
        int size = getContentSize(header);
        int start = reader.skipBytes(size);
        if ((header & KIND_MASK) == KIND_UTF8) {
            return new String(reader.getArray(), start, size, StandardCharsets.UTF_8);
        }
        String digits = HexFormat.of().formatHex(reader.getArray(), start, start + size);
        if ((header & KIND_MASK) == KIND_DIGITS) {
            return digits.substring(0, header >>> KIND_BITS);
        }
        return new StringBuilder(digits)
                .insert(20, '-')
                .insert(16, '-')
                .insert(12, '-')
                .insert(8, '-')
                .toString();
    }

    /** Returns an upper bound of the length of the next text in UTF-16, without advancing. */
    public static int getMaxCharacterCount(ByteReader reader) {
        return Math.max(UUID_LENGTH, 2 * reader.getRemaining());
    }

    /** Like {@link #read} for a validated text, with no allocation. Returns the number of characters written. */
    public static int readCharacters(ByteReader reader, char[] target, int targetOffset) {
        int header = reader.readVarInt();
        int size = getContentSize(header);
        int start = reader.skipBytes(size);
        byte[] array = reader.getArray();
        if ((header & KIND_MASK) == KIND_UTF8) {
            return decodeUtf8(array, start, start + size, target, targetOffset) - targetOffset;
        }
        boolean isUuid = (header & KIND_MASK) == KIND_UUID;
        if (isUuid) {
            Arrays.fill(target, targetOffset, targetOffset + UUID_LENGTH, '-');
        }
        for (int index = 0; index < size; index++) {
            int offset = targetOffset + (isUuid ? UUID_BYTE_INDEXES[index] : 2 * index);
            target[offset] = HexFormat.of().toHighHexDigit(array[start + index]);
            target[offset + 1] = HexFormat.of().toLowHexDigit(array[start + index]);
        }
        return isUuid ? UUID_LENGTH : header >>> KIND_BITS;
    }

    /** Like {@link #read} for a validated text. It appends the string to {@code utf8}, with no allocation. */
    public static void copyUtf8(ByteReader reader, ByteWriter utf8) {
        int header = reader.readVarInt();
        int size = getContentSize(header);
        int start = reader.skipBytes(size);
        byte[] array = reader.getArray();
        if ((header & KIND_MASK) == KIND_UTF8) {
            utf8.writeBytes(array, start, size);
            return;
        }
        boolean isUuid = (header & KIND_MASK) == KIND_UUID;
        int targetOffset = utf8.reserveBytes(isUuid ? UUID_LENGTH : 2 * size);
        byte[] target = utf8.getArray();
        if (isUuid) {
            Arrays.fill(target, targetOffset, targetOffset + UUID_LENGTH, (byte) '-');
        }
        for (int index = 0; index < size; index++) {
            int offset = targetOffset + (isUuid ? UUID_BYTE_INDEXES[index] : 2 * index);
            target[offset] = HEX_DIGITS[(array[start + index] >> 4) & 0xF];
            target[offset + 1] = HEX_DIGITS[array[start + index] & 0xF];
        }
        utf8.truncate(targetOffset + (isUuid ? UUID_LENGTH : header >>> KIND_BITS));
    }

    /** Returns whether the next text is a UUID, without advancing. */
    public static boolean isUuidNext(ByteReader reader) {
        return reader.hasRemaining() && isUuid(reader.getArray(), reader.getOffset());
    }

    /** Returns whether the text at {@code offset} is a UUID, whose 16 bytes then follow that offset. */
    public static boolean isUuid(byte[] array, int offset) {
        return array[offset] == (UUID_BYTES << KIND_BITS | KIND_UUID);
    }

    /** Returns the end of the text that starts at {@code offset}. */
    public static int findEnd(byte[] array, int offset) {
        if (offset < array.length && array[offset] >= 0) {
            int end = offset + 1 + getContentSize(array[offset]);
            if (end <= array.length) {
                return end;
            }
        }
        ByteReader reader = new ByteReader(array, offset, array.length - offset);
        skip(reader);
        return reader.getOffset();
    }

    /** Advances past a text that has been validated before. */
    public static void skip(ByteReader reader) {
        reader.skipBytes(getContentSize(reader.readVarInt()));
    }

    /** Advances past an untrusted text, checks that it is in its one valid encoding, and returns its size in UTF-8. */
    public static int validate(ByteReader reader) {
        int header = reader.readVarInt();
        int size = getContentSize(header);
        int start = reader.skipBytes(size);
        byte[] array = reader.getArray();
        int length = header >>> KIND_BITS;
        if ((header & KIND_MASK) == KIND_UUID) {
            return UUID_LENGTH;
        }
        boolean valid = (header & KIND_MASK) == KIND_DIGITS
                ? length > 0
                        && arePackedDigits(array, start, size)
                        && (length % 2 == 0 || (array[start + size - 1] & 0xF) == 0)
                : findKind(array, start, size) == KIND_UTF8 && isUtf8(array, start, size);
        if (!valid) {
            throw new MalformedDataException("text with header=%s is not in its canonical encoding".formatted(header));
        }
        return length;
    }

    /** Returns the offset in {@code target} after the last character. */
    private static int decodeUtf8(byte[] utf8, int start, int end, char[] target, int targetOffset) {
        int offset = targetOffset;
        int index = start;
        while (index < end) {
            int codePoint = utf8[index++];
            if (codePoint < 0) {
                int continuationCount = Integer.numberOfLeadingZeros(~codePoint << 24) - 1;
                codePoint &= 0x3F >> continuationCount;
                for (; continuationCount > 0; continuationCount--) {
                    codePoint = codePoint << 6 | (utf8[index++] & 0x3F);
                }
            }
            offset += Character.toChars(codePoint, target, offset);
        }
        return offset;
    }

    /** Converts first and checks once: a branch per random hexadecimal digit would often be mispredicted. */
    private static boolean tryWriteUuid(ByteWriter writer, String text) {
        int target = writer.writeVarLong(UUID_BYTES << KIND_BITS | KIND_UUID).reserveBytes(UUID_BYTES);
        byte[] array = writer.getArray();
        int signBits = 0;
        for (int index = 0; index < UUID_BYTES; index++) {
            int textIndex = UUID_BYTE_INDEXES[index];
            int value = getHexValue(text.charAt(textIndex)) << 4 | getHexValue(text.charAt(textIndex + 1));
            signBits |= value;
            array[target + index] = (byte) value;
        }
        return signBits >= 0
                && text.charAt(8) == '-'
                && text.charAt(13) == '-'
                && text.charAt(18) == '-'
                && text.charAt(23) == '-';
    }

    private static boolean tryWriteDigits(ByteWriter writer, String text) {
        int length = text.length();
        int target =
                writer.writeVarLong((long) length << KIND_BITS | KIND_DIGITS).reserveBytes((length + 1) / 2);
        byte[] array = writer.getArray();
        int signBits = 0;
        for (int index = 0; index < length; index += 2) {
            int high = text.charAt(index) - '0';
            int low = index + 1 < length ? text.charAt(index + 1) - '0' : 0;
            signBits |= high | (9 - high) | low | (9 - low);
            array[target++] = (byte) (high << 4 | low);
        }
        return signBits >= 0;
    }

    /** Returns -1 unless {@code character} is a lowercase hexadecimal digit. */
    private static int getHexValue(char character) {
        return character < HEX_VALUES.length ? HEX_VALUES[character] : -1;
    }

    private static int getContentSize(int header) {
        int length = header >>> KIND_BITS;
        int kind = header & KIND_MASK;
        if (kind == KIND_MASK || (kind == KIND_UUID && length != UUID_BYTES)) {
            throw new MalformedDataException("invalid text header=%s".formatted(header));
        }
        return kind == KIND_DIGITS ? (length + 1) / 2 : length;
    }

    private static int findKind(byte[] utf8, int start, int length) {
        boolean digits = length > 0;
        boolean uuid = length == UUID_LENGTH;
        for (int index = 0; index < length && (digits || uuid); index++) {
            int character = utf8[start + index];
            boolean digit = character >= '0' && character <= '9';
            boolean separatorIndex = index == 8 || index == 13 || index == 18 || index == 23;
            digits &= digit;
            uuid &= separatorIndex ? character == '-' : (digit || (character >= 'a' && character <= 'f'));
        }
        return digits ? KIND_DIGITS : uuid ? KIND_UUID : KIND_UTF8;
    }

    private static boolean arePackedDigits(byte[] array, int start, int size) {
        int index = start;
        for (; index + Long.BYTES <= start + size; index += Long.BYTES) {
            // A digit above 9 has bit 3 set, and bit 2 or bit 1.
            long digits = LittleEndian.getLong(array, index);
            if ((digits & (digits << 1 | digits << 2) & 0x8888_8888_8888_8888L) != 0) {
                return false;
            }
        }
        for (; index < start + size; index++) {
            if ((array[index] & 0xF) > 9 || (array[index] & 0xF0) > 0x90) {
                return false;
            }
        }
        return true;
    }

    private static boolean isUtf8(byte[] array, int start, int size) {
        int signBits = 0;
        for (int index = start; index < start + size; index++) {
            signBits |= array[index];
        }
        try {
            if (signBits < 0) {
                StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(array, start, size));
            }
            return true;
        } catch (CharacterCodingException exception) {
            return false;
        }
    }

    /** {@link String#getBytes} turns an unpaired surrogate into '?', which would give two strings one identity. */
    private static void requireEncodable(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (Character.isSurrogate(text.charAt(index))) {
                if (!StandardCharsets.UTF_8.newEncoder().canEncode(CharBuffer.wrap(text))) {
                    throw new VelocityException(ErrorCode.INVALID_INPUT, "a string has an unpaired UTF-16 surrogate");
                }
                return;
            }
        }
    }
}
