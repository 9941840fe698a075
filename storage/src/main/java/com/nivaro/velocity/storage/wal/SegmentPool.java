package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.FileShrinker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Supplies segment files whose blocks are all allocated and written, so that a synchronous write to one needs no
 * file-system journal commit. It recycles released segments, and fills new files with zeros. Not thread-safe.
 */
final class SegmentPool {
    private static final String FREE_SUFFIX = ".free";
    private static final String ZEROING_NAME = "zeroing.tmp";

    /** A file system creates {@code lost+found} if the directory is its root. */
    private static final Set<String> IGNORED_NAMES = Set.of(ZEROING_NAME, "lost+found");

    private static final int FIRST_SEGMENT_BYTES = 1 << 20;
    private static final int SEGMENT_GROWTH_FACTOR = 4;
    private static final int FILL_CHUNK_BYTES = DirectFiles.BACKGROUND_REQUEST_BYTES;
    private static final long FILL_PAUSE_NANOS = 500_000;

    private record FreeFile(Path path, long sizeBytes) {}

    private final WalOptions options;
    private final SecureRandom random = new SecureRandom();
    private final Deque<FreeFile> freeFiles = new ArrayDeque<>();

    /** The free files that are deleted and not reused, because they may have an erased key. */
    private final Deque<FreeFile> purgedFiles = new ArrayDeque<>();

    private final ByteBuffer zeros = DirectFiles.allocateAligned(FILL_CHUNK_BYTES);
    private @Nullable FreeFile surplusFile;
    private int nextNumber = 1;

    /** The segments below this number become {@link #purgedFiles}. */
    private int purgeNumber;

    private long nextSizeBytes;

    SegmentPool(WalOptions options) {
        this.options = options;
        nextSizeBytes = Math.min(FIRST_SEGMENT_BYTES, options.segmentBytes());
    }

    /**
     * Adopts the free files of the directory, and returns its segments, oldest first.
     *
     * @throws IOException if the directory has any other file, which may be a segment with acknowledged writes
     */
    List<Segment> loadDirectory() throws IOException {
        Files.createDirectories(options.directory());
        Directories.syncPath(options.directory().resolve(".."));
        LocalizedSegments.migrateDirectory(options.directory());
        List<Segment> segments = new ArrayList<>();
        try (Stream<Path> paths = Files.list(options.directory())) {
            for (Path path : paths.sorted().toList()) {
                Segment segment = Segment.parse(path, Files.size(path));
                if (segment != null) {
                    segments.add(segment);
                    nextNumber = segment.number() + 1;
                } else if (path.toString().endsWith(FREE_SUFFIX)) {
                    freeFiles.add(new FreeFile(path, Files.size(path)));
                } else if (!IGNORED_NAMES.contains(path.getFileName().toString())) {
                    throw new IOException(("%s is not a file of the write-ahead log; restore its name if it is a"
                                    + " segment, and otherwise move it out of that directory")
                            .formatted(path));
                }
            }
        }
        return segments;
    }

    /** Returns an empty segment whose name is durable. The first ones of a run are small, which keeps start-up fast. */
    Segment prepareSegment() throws IOException {
        while (!freeFiles.isEmpty() && freeFiles.getFirst().sizeBytes() < nextSizeBytes) {
            Files.delete(freeFiles.removeFirst().path());
        }
        FreeFile file = freeFiles.isEmpty() ? createZeroedFile() : freeFiles.removeFirst();
        Segment segment = Segment.create(options.directory(), nextNumber++, random.nextLong(), file.sizeBytes());
        Files.move(file.path(), segment.path(), StandardCopyOption.ATOMIC_MOVE);
        Directories.syncPath(options.directory());
        nextSizeBytes = Math.min(nextSizeBytes * SEGMENT_GROWTH_FACTOR, options.segmentBytes());
        return segment;
    }

    boolean canPrepareSegment(long availableBytes) {
        return availableBytes + getFreeBytes() >= nextSizeBytes
                || freeFiles.stream().anyMatch(file -> file.sizeBytes() >= nextSizeBytes);
    }

    void recycleSegment(Segment segment) throws IOException {
        Path freePath = segment.path().resolveSibling(segment.path().getFileName() + FREE_SUFFIX);
        Files.move(segment.path(), freePath, StandardCopyOption.ATOMIC_MOVE);
        (segment.number() < purgeNumber ? purgedFiles : freeFiles).add(new FreeFile(freePath, segment.sizeBytes()));
    }

    /** Reuses none of the present files again, and returns the number of the first segment that has none of their content. */
    int beginPurge() {
        purgedFiles.addAll(freeFiles);
        freeFiles.clear();
        purgeNumber = nextNumber;
        return purgeNumber;
    }

    /** Returns whether the released files from before {@link #beginPurge} have been deleted, durably. */
    boolean tryCompletePurge() throws IOException {
        if (!purgedFiles.isEmpty() || surplusFile != null) {
            return false;
        }
        Directories.syncPath(options.directory());
        return true;
    }

    /** Takes one step in the deletion of a purged file, or of a free one if those together exceed {@code limitBytes}. */
    void trimFreeFiles(long limitBytes) throws IOException {
        if (surplusFile == null && (!purgedFiles.isEmpty() || (!freeFiles.isEmpty() && getFreeBytes() > limitBytes))) {
            // A crash must not restore a segment's name to a truncated file.
            Directories.syncPath(options.directory());
            surplusFile = (purgedFiles.isEmpty() ? freeFiles : purgedFiles).removeFirst();
        }
        if (surplusFile != null) {
            long sizeBytes = FileShrinker.shrinkFile(surplusFile.path());
            surplusFile = sizeBytes == 0 ? null : new FreeFile(surplusFile.path(), sizeBytes);
        }
    }

    long getFreeBytes() {
        return freeFiles.stream().mapToLong(FreeFile::sizeBytes).sum();
    }

    long getSurplusBytes() {
        return purgedFiles.stream().mapToLong(FreeFile::sizeBytes).sum()
                + (surplusFile == null ? 0 : surplusFile.sizeBytes());
    }

    private FreeFile createZeroedFile() throws IOException {
        Path path = options.directory().resolve(ZEROING_NAME);
        Files.write(path, new byte[0]);
        try (FileChannel channel = DirectFiles.openDirect(path, StandardOpenOption.WRITE)) {
            for (long offset = 0; offset < nextSizeBytes; offset += FILL_CHUNK_BYTES) {
                if (offset > 0) {
                    LockSupport.parkNanos(FILL_PAUSE_NANOS);
                }
                zeros.clear().limit((int) Math.min(FILL_CHUNK_BYTES, nextSizeBytes - offset));
                DirectFiles.writeFully(channel, zeros, offset);
            }
            channel.force(true);
        } catch (IOException exception) {
            Files.deleteIfExists(path);
            throw exception;
        }
        return new FreeFile(path, nextSizeBytes);
    }
}
