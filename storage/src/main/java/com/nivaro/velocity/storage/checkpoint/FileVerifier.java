package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.Manifest.WindowSegment;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks a directory that holds a copy of a checkpoint, of this release or of 0.1.0, without changing it. */
public final class FileVerifier {
    private FileVerifier() {}

    /**
     * Checks that the checkpoint of {@code partition} has all its files, and reads in full those whose names {@code
     * fileNames} accepts.
     */
    public static void verifyFiles(Path directory, int partition, Predicate<String> fileNames, Pacer pacer)
            throws IOException {
        if (Manifest.isV010Format(directory)) {
            V010MigrationLoader.MIGRATION.verifyFiles(directory, partition, fileNames);
            return;
        }
        Manifest manifest = Manifest.readFrom(directory, partition);
        manifest.requireFiles(directory);
        verifyContent(directory, manifest, fileNames, pacer);
    }

    /** Reads the files of {@code manifest} whose names {@code fileNames} accepts. The others may be missing. */
    static void verifyContent(Path directory, Manifest manifest, Predicate<String> fileNames, Pacer pacer)
            throws IOException {
        for (WindowSegment segment : manifest.windowSegments()) {
            if (fileNames.test(segment.getFileName())) {
                verifyChunks(directory.resolve(segment.getFileName()), pacer);
            }
        }
        manifest.history().verifyFiles(directory, fileNames, pacer);
    }

    /** Returns the log index of the checkpoint of {@code partition} in {@code directory}. */
    public static long readLogIndex(Path directory, int partition) throws IOException {
        RecoveryPoint point = findRecoveryPoint(directory, partition);
        return point == null ? -1 : point.index();
    }

    /** Returns the last log entry that the checkpoint of {@code partition} in {@code directory} covers. */
    public static RecoveryPoint readRecoveryPoint(Path directory, int partition) throws IOException {
        return Objects.requireNonNullElse(findRecoveryPoint(directory, partition), RecoveryPoint.EMPTY);
    }

    private static @Nullable RecoveryPoint findRecoveryPoint(Path directory, int partition) throws IOException {
        if (Manifest.isV010Format(directory)) {
            return V010MigrationLoader.MIGRATION.readRecoveryPoint(directory, partition);
        }
        StoredCheckpoint checkpoint = Manifest.readFrom(directory, partition).checkpoint();
        return checkpoint == null ? null : checkpoint.point();
    }

    static void verifyChunks(Path path, Pacer pacer) throws IOException {
        try {
            ChunkFile.readChunks(path, chunk -> {
                try {
                    pacer.acquireBytes(chunk.length);
                } catch (InterruptedIOException interruption) {
                    throw new UncheckedIOException(interruption);
                }
            });
        } catch (UncheckedIOException interruption) {
            throw Objects.requireNonNull(interruption.getCause());
        }
    }
}
