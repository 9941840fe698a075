package com.nivaro.velocity.storage.file;

import com.nivaro.velocity.protocol.codec.LittleEndian;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/**
 * An immutable file of byte arrays: the container of manifests, window segments and key filters. Each chunk is an i32
 * length, the bytes, and the CRC-32C of all lengths and bytes so far. A length of -1 without bytes ends the file.
 */
public final class ChunkFile {
    private static final int END_LENGTH = -1;

    private ChunkFile() {}

    /** Creates or replaces the file and syncs it, but not its directory. */
    public static void writeChunks(Path path, Iterable<byte[]> chunks, Pacer pacer) throws IOException {
        // Truncating in place would also change a hard link that a transfer is reading.
        Files.deleteIfExists(path);
        overwriteChunks(path, chunks, pacer);
    }

    /** Like {@link #writeChunks}, for a file that is absent or has no other link. */
    public static void overwriteChunks(Path path, Iterable<byte[]> chunks, Pacer pacer) throws IOException {
        try (var output = new DirectOutputStream(PrivateFiles.createFileIfAbsent(path), 0, pacer)) {
            writeChunks(output, chunks);
            output.finishFile();
        } catch (IOException failure) {
            throw IoErrorKind.translateFailure(path, failure);
        }
    }

    public static void writeChunks(OutputStream output, Iterable<byte[]> chunks) throws IOException {
        var checksum = new CRC32C();
        for (byte[] chunk : chunks) {
            writeChunk(output, chunk.length, chunk, checksum);
        }
        writeChunk(output, END_LENGTH, new byte[0], checksum);
    }

    /** Passes each chunk to {@code consumer} after verifying it. */
    public static void readChunks(Path path, Consumer<byte[]> consumer) throws IOException {
        try (var input = new DirectInputStream(path)) {
            // By now, path may name a newer and shorter file.
            readChunks(input, input.getFileBytes(), path.toString(), consumer);
        } catch (NoSuchFileException cause) {
            throw new DamagedStoreException(path + " is missing or truncated", cause);
        } catch (IOException failure) {
            throw IoErrorKind.translateFailure(path, failure);
        }
    }

    /** Like {@link #readChunks(Path, Consumer)}, for the content of a file of at most {@code maxBytes} at {@code location}. */
    public static void readChunks(InputStream input, long maxBytes, String location, Consumer<byte[]> consumer)
            throws IOException {
        readChunksWhile(input, maxBytes, location, chunk -> {
            consumer.accept(chunk);
            return true;
        });
    }

    /** Stops once {@code consumer} returns false. */
    public static void readChunksWhile(InputStream input, long maxBytes, String location, Predicate<byte[]> consumer)
            throws IOException {
        var checksum = new CRC32C();
        try {
            while (true) {
                byte[] lengthBytes = readBytes(input, Integer.BYTES);
                int length = LittleEndian.getInt(lengthBytes, 0);
                if (length < END_LENGTH || length > maxBytes) {
                    throw new DamagedStoreException("%s has a chunk of length=%s".formatted(location, length));
                }
                byte[] chunk = readBytes(input, Math.max(0, length));
                checksum.update(lengthBytes);
                checksum.update(chunk);
                if (LittleEndian.getInt(readBytes(input, Integer.BYTES), 0) != (int) checksum.getValue()) {
                    throw new DamagedStoreException(location + " fails its checksum");
                }
                if (length == END_LENGTH || !consumer.test(chunk)) {
                    return;
                }
            }
        } catch (EOFException cause) {
            throw new DamagedStoreException(location + " is missing or truncated", cause);
        }
    }

    private static void writeChunk(OutputStream output, int length, byte[] chunk, CRC32C checksum) throws IOException {
        for (byte[] bytes : List.of(encodeInt(length), chunk)) {
            checksum.update(bytes);
            output.write(bytes);
        }
        output.write(encodeInt((int) checksum.getValue()));
    }

    private static byte[] encodeInt(int value) {
        byte[] bytes = new byte[Integer.BYTES];
        LittleEndian.putInt(bytes, 0, value);
        return bytes;
    }

    private static byte[] readBytes(InputStream input, int length) throws IOException {
        byte[] bytes = new byte[length];
        if (input.readNBytes(bytes, 0, length) < length) {
            throw new EOFException();
        }
        return bytes;
    }
}
