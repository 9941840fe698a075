package com.nivaro.velocity.storage.file;

import com.nivaro.velocity.protocol.MonotonicClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Obsolete files that wait for a short time to be overwritten as new ones. A file system that discards freed blocks
 * otherwise delays the log's writes for as many bytes as a node writes ({@code journal/design/expiry-stall.md}).
 * It keeps no file until {@link #releaseSurplus} has given it a limit. Thread-safe.
 */
public final class SpareFiles {
    /** Expired events stay on disk for this much longer. */
    static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(60);

    public static final long MIN_FILE_BYTES = FileShrinker.STEP_BYTES;

    private record Spare(long byteCount, long addedNanos, boolean mayHaveErasedKey) {}

    private final LongSupplier clock;
    private final long minFileBytes;

    /** Oldest first. */
    private final Map<Path, Spare> sparesByPath = new LinkedHashMap<>();

    private long totalBytes;
    private long limitBytes;

    public SpareFiles() {
        this(MIN_FILE_BYTES);
    }

    public SpareFiles(long minFileBytes) {
        this(MonotonicClock::nanoTime, minFileBytes);
    }

    SpareFiles(LongSupplier clock) {
        this(clock, MIN_FILE_BYTES);
    }

    private SpareFiles(LongSupplier clock, long minFileBytes) {
        this.clock = clock;
        this.minFileBytes = minFileBytes;
    }

    /** Moves {@code path} to {@code sparePath} and returns true, if it is a large file without another link that fits the limit. */
    public synchronized boolean tryAddFile(Path path, Path sparePath, boolean mayHaveErasedKey) throws IOException {
        if (totalBytes >= limitBytes || !Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
            return false;
        }
        long byteCount = Files.size(path);
        if (byteCount < minFileBytes
                || totalBytes + byteCount > limitBytes
                || !Files.getAttribute(path, "unix:nlink").equals(1)) {
            return false;
        }
        Files.move(path, sparePath, StandardCopyOption.ATOMIC_MOVE);
        sparesByPath.put(sparePath, new Spare(byteCount, clock.getAsLong(), mayHaveErasedKey));
        totalBytes += byteCount;
        return true;
    }

    /** Returns whether {@code path} must not be deleted. */
    public synchronized boolean isSpare(Path path) {
        return sparesByPath.containsKey(path);
    }

    /**
     * Moves the spare file whose size is nearest to {@code expectedBytes} to {@code path}, if one is near enough. The
     * caller must overwrite its content, and truncate the rest.
     */
    public void supplyFile(Path path, long expectedBytes) throws IOException {
        moveNearestFile(path, expectedBytes, true);
    }

    /** The same for a caller that may keep the rest for some minutes. It gets no file that may have an erased key. */
    public void supplyGrowingFile(Path path, long expectedBytes) throws IOException {
        moveNearestFile(path, expectedBytes, false);
    }

    private void moveNearestFile(Path path, long expectedBytes, boolean acceptsErasedKey) throws IOException {
        Path source = null;
        synchronized (this) {
            long minDifference = expectedBytes / 4;
            for (Map.Entry<Path, Spare> entry : sparesByPath.entrySet()) {
                long difference = Math.abs(entry.getValue().byteCount - expectedBytes);
                if (difference < minDifference && (acceptsErasedKey || !entry.getValue().mayHaveErasedKey)) {
                    minDifference = difference;
                    source = entry.getKey();
                }
            }
            if (source == null) {
                return;
            }
            totalBytes -= Objects.requireNonNull(sparesByPath.remove(source)).byteCount;
            Files.move(source, path, StandardCopyOption.ATOMIC_MOVE);
        }
        // After a crash, the former name must not lead to the new content, which a start would delete through it.
        Directories.syncPath(source.resolveSibling("."));
    }

    /** Sets the limit, and returns whether files have ceased to be spare because of it or of their age. */
    public synchronized boolean releaseSurplus(long newLimitBytes) {
        limitBytes = newLimitBytes;
        int previousCount = sparesByPath.size();
        for (Iterator<Spare> spares = sparesByPath.values().iterator(); spares.hasNext(); ) {
            Spare spare = spares.next();
            if (totalBytes <= limitBytes && clock.getAsLong() - spare.addedNanos < MAX_WAIT_NANOS) {
                break;
            }
            totalBytes -= spare.byteCount;
            spares.remove();
        }
        return sparesByPath.size() < previousCount;
    }
}
