package com.nivaro.velocity.storage.checkpoint;

import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.MalformedDataException;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A file of a transferred checkpoint. {@code name} is relative to the checkpoint's directory. */
public record TransferFile(String name, long byteCount) {
    private static final Pattern VALID_NAME = Pattern.compile("manifest|entries|(window|hashes|filter)-[0-9-]{1,40}|"
            + RecordDatabase.DIRECTORY_NAME + "/\\w[\\w.-]{0,63}");
    private static final long MAX_BYTE_COUNT = 1L << 42;

    public static List<TransferFile> listFiles(Path directory) throws IOException {
        List<TransferFile> files = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
                files.add(new TransferFile(directory.relativize(path).toString(), Files.size(path)));
            }
        }
        return files;
    }

    public static TransferFile readFrom(ByteReader in) {
        var file = new TransferFile(in.readString(), in.readVarLong());
        if (!VALID_NAME.matcher(file.name).matches()) {
            throw new MalformedDataException("a file name does not match " + VALID_NAME);
        }
        if (file.byteCount < 0 || file.byteCount > MAX_BYTE_COUNT) {
            throw new MalformedDataException(
                    "%s has byteCount=%d, outside 0 to %d".formatted(file.name, file.byteCount, MAX_BYTE_COUNT));
        }
        return file;
    }

    public void writeTo(ByteWriter out) {
        out.writeString(name).writeVarLong(byteCount);
    }

    /** Offers the hash of each block of {@code path} until the receiver lacks one, and then sends the rest. */
    public void sendContent(TransferStream stream, Path path, Pacer pacer) throws IOException {
        // The kernel's read-ahead for a cached file can be megabytes per request, which delays the WAL's fsync.
        try (FileChannel content = DirectFiles.openDirect(path, StandardOpenOption.READ)) {
            boolean isPresent = true;
            for (long offset = 0; offset < byteCount; offset += TransferStream.BLOCK_BYTES) {
                byte[] block = readBlock(content, offset);
                if (isPresent) {
                    stream.sendMessage(
                            new ByteWriter().writeLong(hashBlock(block)).toByteArray());
                    isPresent = stream.receiveBoolean();
                }
                if (!isPresent) {
                    pacer.acquireBytes(block.length);
                    stream.sendMessage(block);
                }
            }
        }
    }

    /** Makes {@code path} a synced copy of the sender's file, and keeps the blocks that it has already. */
    public void receiveContent(TransferStream stream, Path path, Pacer pacer) throws IOException {
        try (var content = new RandomAccessFile(path.toFile(), "rw")) {
            long offset = skipPresentBlocks(stream, content);
            content.setLength(offset);
            content.seek(offset);
            for (; offset < byteCount; offset += TransferStream.BLOCK_BYTES) {
                byte[] block = stream.receiveMessage();
                if (block.length != getBlockBytes(offset)) {
                    throw new MalformedDataException("block of %s at offset=%d has %d bytes, expected %d"
                            .formatted(name, offset, block.length, getBlockBytes(offset)));
                }
                pacer.acquireBytes(block.length);
                content.write(block);
                content.getChannel().force(false);
            }
            content.getChannel().force(true);
        }
    }

    /** Returns the length of the prefix of {@code content} that equals the sender's file. */
    private long skipPresentBlocks(TransferStream stream, RandomAccessFile content) throws IOException {
        long offset = 0;
        boolean isPresent = true;
        while (isPresent && offset < byteCount) {
            long hash = new ByteReader(stream.receiveMessage()).readLong();
            long end = offset + getBlockBytes(offset);
            isPresent = end <= content.length() && hash == hashBlock(readBlock(content.getChannel(), offset));
            stream.sendBoolean(isPresent);
            offset = isPresent ? end : offset;
        }
        return offset;
    }

    private int getBlockBytes(long offset) {
        return (int) Math.min(TransferStream.BLOCK_BYTES, byteCount - offset);
    }

    /** Requests a whole block even at the end of the file, because direct I/O needs an aligned length. */
    private byte[] readBlock(FileChannel content, long offset) throws IOException {
        int length = getBlockBytes(offset);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment block = arena.allocate(TransferStream.BLOCK_BYTES, DirectFiles.BLOCK_BYTES);
            if (content.read(block.asByteBuffer(), offset) < length) {
                throw new EOFException("%s is shorter than byteCount=%d".formatted(name, byteCount));
            }
            return block.asSlice(0, length).toArray(ValueLayout.JAVA_BYTE);
        }
    }

    /** Identifies a block well enough to skip it; the CRC that protects a message would not. */
    private static long hashBlock(byte[] block) {
        return Hashing.xxh3_64().hashBytesToLong(block);
    }
}
