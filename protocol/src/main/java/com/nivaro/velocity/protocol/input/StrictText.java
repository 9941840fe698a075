package com.nivaro.velocity.protocol.input;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;

/** Decodes outside bytes without replacing invalid ones, which would merge distinct keys. {@code label} names them in errors. */
public final class StrictText {
    private StrictText() {}

    public static String decodeUtf8(String label, byte[] bytes) {
        return decodeBytes(label, ByteBuffer.wrap(bytes), StandardCharsets.UTF_8);
    }

    public static String removeByteOrderMark(String text) {
        return text.startsWith("\ufeff") ? text.substring(1) : text;
    }

    /** Returns the end of a syntax error's message. Text from a web page has such spaces, and no editor shows them. */
    public static String describeNoBreakSpace(String text) {
        int index = text.indexOf('\u00a0');
        return index < 0
                ? ""
                : "; line %s has a no-break space (U+00A0), which YAML does not take for a space"
                        .formatted(text.substring(0, index + 1).lines().count());
    }

    /** Checks the encoding of a JSON document, because Jackson accepts overlong UTF-8 and replaces invalid UTF-16. */
    public static void requireJsonEncoding(String label, byte[] array, int offset, int length) {
        int signBits = 0;
        for (int index = offset; index < offset + length; index++) {
            signBits |= array[index];
        }
        if (signBits < 0) {
            boolean hasUtf16Mark = length > 1 && (array[offset] & 0xFE) == 0xFE && (array[offset + 1] & 0xFE) == 0xFE;
            decodeBytes(
                    label,
                    ByteBuffer.wrap(array, offset, length),
                    hasUtf16Mark ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8);
        }
    }

    private static String decodeBytes(String label, ByteBuffer bytes, Charset encoding) {
        try {
            return encoding.newDecoder().decode(bytes).toString();
        } catch (CharacterCodingException exception) {
            throw new VelocityException(ErrorCode.INVALID_INPUT, label + " is not valid " + encoding);
        }
    }
}
