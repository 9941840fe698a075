package com.nivaro.velocity.storage.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Deletes files in steps, because freeing many blocks at once delays log writes ({@code journal/design/background-io.md}). */
public final class FileShrinker {
    public static final int STEP_BYTES = 1 << 20;

    private FileShrinker() {}

    /** Removes the bytes after {@code byteCount}, and syncs the file. */
    public static void truncateFile(FileChannel channel, long byteCount) throws IOException {
        for (long size = channel.size() - STEP_BYTES; size > byteCount; size -= STEP_BYTES) {
            channel.truncate(size).force(true);
        }
        channel.truncate(byteCount).force(true);
    }

    /** Frees at most {@link #STEP_BYTES} of a file, and returns its new size. At 0 it is deleted. */
    public static long shrinkFile(Path path) throws IOException {
        long byteCount = Files.size(path) - STEP_BYTES;
        if (byteCount > 0) {
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                // Without a sync, the file system would discard the blocks of many steps in one commit.
                channel.truncate(byteCount).force(true);
                return byteCount;
            } catch (IOException failure) {
                // Truncation needs free space on a copy-on-write file system.
                if (IoErrorKind.classifyFailure(failure) != IoErrorKind.NO_SPACE) {
                    throw failure;
                }
            }
        }
        Files.delete(path);
        return 0;
    }
}
