package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Base64;
import java.util.function.Function;

/** The text form of tokens and cursors: URL-safe Base64 of a format byte, a content and the CRC-32C of both. */
public enum OpaqueText {
    TOKEN(0x01, "token"),
    OUTCOME_CURSOR(0x41, "cursor"),
    /** A cursor that names several timelines. */
    FORKED_OUTCOME_CURSOR(0x42, "cursor"),
    /** A cursor that also has the marks of recent epochs. */
    EPOCH_OUTCOME_CURSOR(0x43, "cursor"),
    EVENT_CURSOR(0x61, "cursor"),
    HISTORY_MARK(0x51, "mark");

    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

    /** Identifies both the kind of text and the version of its content. */
    private final int formatCode;

    private final String description;

    OpaqueText(int formatCode, String description) {
        this.formatCode = formatCode;
        this.description = description;
    }

    /** Returns a writer for the content, to pass to {@link #endEncoding}. */
    public ByteWriter beginEncoding() {
        return new ByteWriter().writeByte(formatCode);
    }

    public String endEncoding(ByteWriter writer) {
        writer.writeInt(Hashes.computeCrc32c(writer.getArray(), writer.getSize()));
        return ENCODER.encodeToString(writer.toByteArray());
    }

    /** Returns whether {@code text} starts with the format byte of this kind. It may still be malformed. */
    public boolean isFormatOf(String text) {
        try {
            return text.length() >= 2 && Base64.getUrlDecoder().decode(text.substring(0, 2))[0] == formatCode;
        } catch (IllegalArgumentException notBase64) {
            return false;
        }
    }

    /** Decodes {@code text}, or throws {@link ErrorCode#INVALID_TOKEN}. */
    public <T> T decode(String text, Function<ByteReader, T> contentDecoder) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            int length = bytes.length - Integer.BYTES;
            if (length < 1
                    || LittleEndian.getInt(bytes, length) != Hashes.computeCrc32c(bytes, length)
                    || !ENCODER.encodeToString(bytes).equals(text)) {
                throw new MalformedDataException("its checksum does not match");
            }
            ByteReader reader = new ByteReader(bytes, 0, length);
            int actualCode = reader.readByte();
            if (actualCode != formatCode) {
                throw new MalformedDataException("its format is %s, expected %s".formatted(actualCode, formatCode));
            }
            T content = contentDecoder.apply(reader);
            reader.requireEnd();
            return content;
        } catch (IllegalArgumentException | MalformedDataException exception) {
            throw new VelocityException(
                    ErrorCode.INVALID_TOKEN, "malformed %s: %s".formatted(description, exception.getMessage()));
        }
    }
}
