package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Path;
import org.HdrHistogram.WriterReaderPhaser;
import org.jspecify.annotations.Nullable;

/**
 * The planes of one slice that are in memory. Queries read them inside a critical section of {@code phaser}, which is
 * wait-free; replaced planes are freed once all earlier sections have ended.
 */
final class SliceFilter {
    private final Slice slice;
    private final PageFile file;
    private final FilterShape shape;
    private final long startFingerprint;
    private final long scale;
    private final WriterReaderPhaser phaser;
    private volatile LoadedFilter loaded;
    private volatile boolean isRetired;
    private volatile @Nullable DamagedStoreException damage;

    SliceFilter(Slice slice, Path directory, WriterReaderPhaser phaser) {
        this.slice = slice;
        this.phaser = phaser;
        file = slice.getMainFile(directory);
        shape = slice.filterShape();
        startFingerprint = slice.startFingerprint();
        scale = Slice.computeScale(slice.startFingerprint(), slice.endFingerprint());
        loaded = LoadedFilter.allocate(shape, 0);
    }

    Slice getSlice() {
        return slice;
    }

    /** Its memory may be read only inside the critical section in which this was called. */
    LoadedFilter getLoaded() {
        return loaded;
    }

    @Nullable
    DamagedStoreException getDamage() {
        return damage;
    }

    void clearDamage() {
        damage = null;
    }

    long computeStartSlot(long fingerprint) {
        return shape.computeStartSlot((fingerprint - startFingerprint) * scale);
    }

    boolean mayContain(long fingerprint) {
        long phase = phaser.writerCriticalSectionEnter();
        try {
            return loaded.mayContain(computeStartSlot(fingerprint), FilterShape.computeCoefficients(fingerprint));
        } finally {
            phaser.writerCriticalSectionExit(phase);
        }
    }

    /** Reads only the planes that are not in memory. One thread at a time may call this. */
    void loadPlanes(int planeCount, Pacer pacer) throws IOException {
        int loadedCount = loaded.planeCount();
        LoadedFilter next = LoadedFilter.allocate(shape, planeCount);
        try {
            if (planeCount > loadedCount) {
                try (var input = new PageInput(file, pacer)) {
                    next.readPlanes(loadedCount, input);
                }
            }
            next = replacePlanes(next);
        } catch (DamagedStoreException failure) {
            // The file of a retired slice may have been deleted.
            damage = isRetired ? null : failure;
            throw failure;
        } finally {
            next.freeMemory();
        }
    }

    /** Frees the planes for good. Later queries find every key possible. */
    synchronized void retire() {
        replacePlanes(LoadedFilter.allocate(shape, 0)).freeMemory();
        isRetired = true;
    }

    boolean isRetired() {
        return isRetired;
    }

    /** Returns the filter that no query uses any more. */
    private synchronized LoadedFilter replacePlanes(LoadedFilter next) {
        if (isRetired) {
            return next;
        }
        LoadedFilter previous = loaded;
        next.copyPlanes(previous);
        loaded = next;
        phaser.readerLock();
        try {
            phaser.flipPhase();
        } finally {
            phaser.readerUnlock();
        }
        return previous;
    }
}
