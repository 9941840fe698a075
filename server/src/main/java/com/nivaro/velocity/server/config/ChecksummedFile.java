package com.nivaro.velocity.server.config;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.IoErrorKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Small files that end with the CRC-32C of their content, and are replaced as a whole. */
public final class ChecksummedFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChecksummedFile.class);

    private ChecksummedFile() {}

    public static byte[] appendChecksum(ByteWriter content) {
        return content.writeInt(Hashes.computeCrc32c(content.getArray(), content.getSize()))
                .toByteArray();
    }

    /** Returns a reader of the content, or null if the checksum is wrong. */
    public static @Nullable ByteReader verifyContent(byte[] bytes) {
        int contentLength = bytes.length - Integer.BYTES;
        return contentLength > 0
                        && LittleEndian.getInt(bytes, contentLength) == Hashes.computeCrc32c(bytes, contentLength)
                ? new ByteReader(bytes, 0, contentLength)
                : null;
    }

    /** Returns no bytes, which fail the checksum, if {@code file} is absent or the device cannot read it. */
    public static byte[] readFile(Path file) throws IOException {
        try {
            return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        } catch (IOException failure) {
            if (!IoErrorKind.classifyFailure(failure).isDamage()) {
                throw failure;
            }
            LOGGER.error("{} is unreadable, and will be replaced: {}", file, failure.toString());
            return new byte[0];
        }
    }

    /** Replaces {@code file} atomically and durably. */
    public static void replaceFile(Path file, byte[] bytes) throws IOException {
        moveDurably(Files.write(file.resolveSibling(file.getFileName() + ".tmp"), bytes), file);
    }

    /** Replaces {@code file} with its sibling {@code temporary}, atomically and durably. */
    public static void moveDurably(Path temporary, Path file) throws IOException {
        Directories.syncPath(temporary);
        Directories.renameDurably(temporary, file);
    }
}
