package com.nivaro.velocity.server.config;

import com.nivaro.velocity.protocol.input.StrictText;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the files that operators edit. */
public final class TextFiles {
    private TextFiles() {}

    /** Drops a byte order mark. Throws {@link ConfigException}, which quotes no content, if {@code file} is not UTF-8. */
    public static String readText(Path file) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        CharBuffer text = CharBuffer.allocate(bytes.remaining());
        boolean isMalformed =
                StandardCharsets.UTF_8.newDecoder().decode(bytes, text, true).isError();
        text.flip();
        if (isMalformed) {
            long lineNumber =
                    1 + text.chars().filter(character -> character == '\n').count();
            throw new ConfigException(
                    "line %s of %s is not valid UTF-8; save the file in that encoding".formatted(lineNumber, file));
        }
        return StrictText.removeByteOrderMark(text.toString());
    }
}
