package com.nivaro.velocity.storage.checkpoint;

import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.DirectInputStream;
import com.nivaro.velocity.storage.file.DirectOutputStream;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** A file of a transferred checkpoint. {@code name} is relative to the checkpoint's directory, where the file may be longer. */
public record TransferFile(String name, long byteCount) {
    /** The subdirectory is that of backups of release 0.1.0. */
    private static final Pattern VALID_NAME =
            Pattern.compile("[a-z][a-z0-9-]{0,63}|" + V010Migration.DATABASE_NAME + "/\\w[\\w.-]{0,63}");

    private static final long MAX_BYTE_COUNT = 1L << 42;

    public static TransferFile readFrom(ByteReader in) {
        var file = new TransferFile(in.readString(), in.readVarLong());
        if (!VALID_NAME.matcher(file.name).matches()) {
            throw new MalformedDataException("a file name does not match " + VALID_NAME);
        }
        if (file.byteCount < 0 || file.byteCount > MAX_BYTE_COUNT) {
            throw new MalformedDataException(
                    "%s has byteCount=%s, outside 0 to %s".formatted(file.name, file.byteCount, MAX_BYTE_COUNT));
        }
        return file;
    }

    public void writeTo(ByteWriter out) {
        out.writeString(name).writeVarLong(byteCount);
    }

    /** Offers the hash of each block of {@code path} until the receiver lacks one, and then sends the rest. */
    public void sendContent(TransferStream stream, Path path, Pacer pacer) throws IOException {
        try (var content = new DirectInputStream(path)) {
            byte[] block = stream.getBlockBuffer();
            boolean isPresent = true;
            for (long offset = 0; offset < byteCount; offset += TransferStream.BLOCK_BYTES) {
                int length = readBlock(content, offset, block);
                if (isPresent) {
                    stream.sendMessage(
                            new ByteWriter().writeLong(hashBlock(block, length)).toByteArray());
                    isPresent = stream.receivePresence();
                }
                if (!isPresent) {
                    pacer.acquireBytes(length);
                    stream.sendMessage(block, length);
                }
            }
        }
    }

    /** Makes {@code path} a synced copy of the sender's file, and keeps the blocks that it has already. */
    public void receiveContent(TransferStream stream, Path path, Pacer pacer) throws IOException {
        long offset = skipPresentBlocks(stream, PrivateFiles.createFileIfAbsent(path));
        try (var content = new DirectOutputStream(path, offset, pacer)) {
            for (; offset < byteCount; offset += TransferStream.BLOCK_BYTES) {
                content.write(stream.receiveBlock(getBlockBytes(offset)), 0, getBlockBytes(offset));
            }
            finishOrDelete(content, path);
        }
    }

    /** Makes the new file {@code target} a synced copy of this file at {@code source}. */
    void copyContent(Path source, Path target, Pacer pacer) throws IOException {
        try (var input = new DirectInputStream(source);
                var output = new DirectOutputStream(PrivateFiles.createFileIfAbsent(target), 0, pacer)) {
            byte[] block = new byte[getBlockBytes(0)];
            for (long offset = 0; offset < byteCount; offset += TransferStream.BLOCK_BYTES) {
                output.write(block, 0, readBlock(input, offset, block));
            }
            output.finishFile();
        }
    }

    /** After a failed fsync, the page cache can hold bytes that no later fsync writes, so no attempt may resume from them. */
    private static void finishOrDelete(DirectOutputStream content, Path path) throws IOException {
        try {
            content.finishFile();
        } catch (IOException failure) {
            try {
                Files.delete(path);
            } catch (IOException cleanupFailure) {
                failure.addSuppressed(cleanupFailure);
            }
            throw failure;
        }
    }

    /** Returns the length of the prefix of {@code content} that equals the sender's file. */
    private long skipPresentBlocks(TransferStream stream, Path path) throws IOException {
        byte[] block = stream.getBlockBuffer();
        long offset = 0;
        boolean isPresent = true;
        try (var content = new DirectInputStream(path)) {
            while (isPresent && offset < byteCount) {
                long hash = new ByteReader(stream.receiveMessage()).readLong();
                long end = offset + getBlockBytes(offset);
                isPresent =
                        end <= content.getFileBytes() && hash == hashBlock(block, readBlock(content, offset, block));
                stream.sendBoolean(isPresent);
                offset = isPresent ? end : offset;
            }
        } catch (IOException failure) {
            // Every later attempt would read the same bad sector.
            if (IoErrorKind.classifyFailure(failure).isDamage()) {
                Files.delete(path);
            }
            throw failure;
        }
        return offset;
    }

    private int getBlockBytes(long offset) {
        return (int) Math.min(TransferStream.BLOCK_BYTES, byteCount - offset);
    }

    /** Returns the length of the block at {@code offset}. */
    private int readBlock(InputStream content, long offset, byte[] block) throws IOException {
        int length = getBlockBytes(offset);
        if (content.readNBytes(block, 0, length) < length) {
            throw new EOFException("%s is shorter than byteCount=%s".formatted(name, byteCount));
        }
        return length;
    }

    /** Identifies a block well enough to skip it; the CRC that protects a message would not. */
    private static long hashBlock(byte[] block, int length) {
        return Hashing.xxh3_64().hashBytesToLong(block, 0, length);
    }
}
