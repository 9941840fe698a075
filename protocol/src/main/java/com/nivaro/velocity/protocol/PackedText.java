package com.nivaro.velocity.protocol;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/**
 * The {@code text} encoding of {@code docs/protocol.md}, which halves the size of UUIDs and card numbers. A string has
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

    private PackedText() {}

    /**
     * Writes {@code text} and returns its size in UTF-8.
     *
     * @throws VelocityException if {@code text} has an unpaired surrogate, which UTF-8 cannot represent
     */
    public static int write(ByteWriter writer, String text) {
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
        int kind = findKind(utf8, 0, utf8.length);
        if (kind == KIND_UTF8) {
            requireEncodable(text);
            writer.writeVarLong((long) utf8.length << KIND_BITS).writeBytes(utf8);
            return utf8.length;
        }
        int header = (kind == KIND_UUID ? UUID_BYTES : utf8.length) << KIND_BITS | kind;
        int target = writer.writeVarLong(header).reserveBytes(getContentSize(header));
        byte[] array = writer.getArray();
        for (int index = 0; index < utf8.length; index += 2) {
            if (utf8[index] == '-') {
                index++;
            }
            int low = index + 1 < utf8.length ? HexFormat.fromHexDigit(utf8[index + 1]) : 0;
            array[target++] = (byte) (HexFormat.fromHexDigit(utf8[index]) << 4 | low);
        }
        return utf8.length;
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
            throw new MalformedDataException("text with header=%d is not in its canonical encoding".formatted(header));
        }
        return length;
    }

    private static int getContentSize(int header) {
        int length = header >>> KIND_BITS;
        int kind = header & KIND_MASK;
        if (kind == KIND_MASK || (kind == KIND_UUID && length != UUID_BYTES)) {
            throw new MalformedDataException("invalid text header=%d".formatted(header));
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
        for (int index = start; index < start + size; index++) {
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
