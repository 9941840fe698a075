package com.nivaro.velocity.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** File access that bypasses the page cache where the file system permits it. */
public final class DirectFiles {
    /** The alignment of every buffer, file offset and length. */
    public static final int BLOCK_BYTES = 4096;

    /** The size of a background read or write. A log write can be queued behind it. */
    public static final int BACKGROUND_REQUEST_BYTES = 256 << 10;

    private static final OpenOption DIRECT = findDirectOption();

    private DirectFiles() {}

    /**
     * Opens {@code path} with {@code O_DIRECT}, or without it on a file system that refuses it. Use only aligned native
     * buffers with the channel: for a heap buffer, JDK 25.0.3 leaks a temporary buffer of the same size in each call.
     */
    public static FileChannel openDirect(Path path, OpenOption... options) throws IOException {
        FileChannel channel = tryOpenDirect(path, options);
        return channel == null ? FileChannel.open(path, options) : channel;
    }

    /** Returns whether the files of {@code directory} can be opened with {@code O_DIRECT}. */
    public static boolean supportsDirectIo(Path directory) throws IOException {
        Path probe = directory.resolve("direct-io-probe");
        try (FileChannel channel = tryOpenDirect(Files.write(probe, new byte[0]), StandardOpenOption.READ)) {
            return channel != null;
        } finally {
            Files.deleteIfExists(probe);
        }
    }

    public static ByteBuffer allocateAligned(int capacity) {
        return ByteBuffer.allocateDirect(roundUpToBlock(capacity) + BLOCK_BYTES)
                .alignedSlice(BLOCK_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    public static int roundUpToBlock(int length) {
        return (length + BLOCK_BYTES - 1) & -BLOCK_BYTES;
    }

    public static void writeFully(FileChannel channel, ByteBuffer source, long fileOffset) throws IOException {
        while (source.hasRemaining()) {
            fileOffset += channel.write(source, fileOffset);
        }
    }

    private static @Nullable FileChannel tryOpenDirect(Path path, OpenOption... options) {
        Set<OpenOption> directOptions = new HashSet<>(List.of(options));
        directOptions.add(DIRECT);
        try {
            boolean isAligned = BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0;
            return isAligned ? FileChannel.open(path, directOptions) : null;
        } catch (IOException | UnsupportedOperationException exception) {
            return null;
        }
    }

    // A direct reference to the class draws a compiler warning that cannot be suppressed.
    private static OpenOption findDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("the jdk.unsupported module is required for direct I/O", exception);
        }
    }
}
