package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.Pacer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files of a slice from a stream of entries, in constant memory. The number of distinct fingerprints is
 * unknown until the end, so the pages and the filter are sized from the density of the first {@link #SAMPLE_COUNT}. A
 * wrong estimate costs only space or reads.
 */
final class SliceWriter implements Closeable {
    /** Gives a standard error of 0.4%. */
    private static final int SAMPLE_COUNT = 1 << 16;

    private static final double LOAD_FACTOR = 0.97;
    /** The fingerprints of a larger run get fewer planes, because they take most of the memory. */
    private static final long MAX_SMALL_RUN_ENTRY_COUNT = 1 << 27;

    private static final int LARGE_RUN_PLANE_COUNT = 12;

    private final Target target;
    private final long scale;
    private final int ordinalBits;
    private final Pacer pacer;
    private final FilterWriter filterWriter;
    private final PageStream main;
    private final PageStream history;
    private @Nullable PageOutput filterOutput;
    private @Nullable FilterShape filterShape;
    private int homePageCount;
    private long previousFingerprint = -1;
    private long previousOrdinal;

    /** @param maxFingerprintCount an upper bound of the number of distinct fingerprints */
    record Target(
            Path directory,
            long salt,
            long startFingerprint,
            long endFingerprint,
            AddressTable addresses,
            long maxFingerprintCount) {}

    /** The memory of a writer, which the next one may reuse. */
    static final class Buffers {
        private final FilterWriter filterWriter = new FilterWriter();
        private final PageStream main = new PageStream(SAMPLE_COUNT);
        private final PageStream history = new PageStream(2 * EntryPage.MAX_ENTRY_COUNT);
    }

    SliceWriter(Target target, Buffers buffers, Pacer pacer) {
        this.target = target;
        this.pacer = pacer;
        scale = Slice.computeScale(target.startFingerprint, target.endFingerprint);
        ordinalBits = target.addresses.getOrdinalBits();
        filterWriter = buffers.filterWriter;
        main = buffers.main.reset();
        history = buffers.history.reset();
    }

    /** Takes entries by ascending fingerprint, and those of one fingerprint newest first. */
    void addEntry(long fingerprint, long ordinal) throws IOException {
        if (fingerprint != previousFingerprint) {
            if (main.isFull()) {
                writeMainPages(fingerprint);
            }
            main.addEntry(fingerprint, ordinal);
        } else if (ordinal != previousOrdinal) {
            if (history.isFull()) {
                writeHistoryPages(fingerprint);
            }
            history.addEntry(fingerprint, ordinal);
        }
        previousFingerprint = fingerprint;
        previousOrdinal = ordinal;
    }

    /** Syncs the files and describes them. Without entries, there is no file and the result is null. */
    @Nullable
    Slice finishSlice() throws IOException {
        if (main.count == 0) {
            return null;
        }
        writeMainPages(Fingerprinter.END);
        filterWriter.finishFilter(Objects.requireNonNull(filterOutput));
        main.getOutput().syncFile();
        if (history.count > 0) {
            writeHistoryPages(Fingerprinter.END);
            history.getOutput().syncFile();
        }
        return new Slice(
                target.salt,
                target.startFingerprint,
                target.endFingerprint,
                Objects.requireNonNull(filterShape),
                main.writtenEntryCount,
                homePageCount,
                main.pageCount,
                history.writtenEntryCount,
                history.pageCount);
    }

    @Override
    public void close() throws IOException {
        try (PageOutput _ = filterOutput;
                PageOutput _ = main.output;
                PageOutput _ = history.output) {
            filterOutput = null;
        }
    }

    private void openMainFile(long nextFingerprint) throws IOException {
        long width = target.endFingerprint - target.startFingerprint;
        long sampledWidth = Math.min(nextFingerprint, target.endFingerprint) - target.startFingerprint;
        long estimatedCount = (long) Math.ceil((double) width / sampledWidth * main.count);
        boolean isNearBound = estimatedCount > 0.985 * target.maxFingerprintCount;
        long count = isNearBound ? Math.max(main.count, target.maxFingerprintCount) : estimatedCount;
        homePageCount = (int) Math.ceil(count / EntryPage.estimateCapacity(width / count, ordinalBits) / LOAD_FACTOR);
        boolean isSmall = target.addresses.countEntries() <= MAX_SMALL_RUN_ENTRY_COUNT;
        filterShape = FilterShape.forKeys(count, isSmall ? FilterShape.MAX_PLANE_COUNT : LARGE_RUN_PLANE_COUNT);
        filterWriter.startFilter(filterShape, target.salt);
        Path path = target.directory.resolve(Slice.getMainFileName(target.salt));
        filterOutput = new PageOutput(path, target.salt, 0, pacer);
        main.output = new PageOutput(path, target.salt, filterShape.countPages(), pacer);
    }

    /** An entry goes to its home page, or to a later one if that is full. */
    private void writeMainPages(long nextFingerprint) throws IOException {
        if (filterOutput == null) {
            openMainFile(nextFingerprint);
        }
        int start = 0;
        int end = 0;
        while (main.canWritePage(start, nextFingerprint)) {
            while (end < main.count && computeHomePage(main.fingerprints[end]) <= main.pageCount) {
                end++;
            }
            start = main.writePage(start, end, ordinalBits, nextFingerprint);
        }
        filterWriter.addFingerprints(
                main.fingerprints, start, target.startFingerprint, scale, Objects.requireNonNull(filterOutput));
        main.removeEntries(start);
    }

    private void writeHistoryPages(long nextFingerprint) throws IOException {
        if (history.output == null) {
            Path path = target.directory.resolve(Slice.getHistoryFileName(target.salt));
            history.output = new PageOutput(path, ~target.salt, 0, pacer);
        }
        int start = 0;
        while (history.canWritePage(start, nextFingerprint)) {
            start = history.writePage(start, history.count, ordinalBits, nextFingerprint);
        }
        history.removeEntries(start);
    }

    private long computeHomePage(long fingerprint) {
        return Math.unsignedMultiplyHigh((fingerprint - target.startFingerprint) * scale, homePageCount);
    }

    /** The entries of one file that are not in a page yet. */
    private static final class PageStream {
        final long[] fingerprints;
        final long[] ordinals;
        final byte[] page = PageFile.createPage();
        int count;
        int pageCount;
        long writtenEntryCount;

        @Nullable
        PageOutput output;

        PageStream(int capacity) {
            fingerprints = new long[capacity];
            ordinals = new long[capacity];
        }

        PageStream reset() {
            count = 0;
            pageCount = 0;
            writtenEntryCount = 0;
            output = null;
            return this;
        }

        PageOutput getOutput() {
            return Objects.requireNonNull(output);
        }

        boolean isFull() {
            return count == fingerprints.length;
        }

        void addEntry(long fingerprint, long ordinal) {
            fingerprints[count] = fingerprint;
            ordinals[count++] = ordinal;
        }

        /** Before the end of the stream, a page is written only if no later entry could still belong to it. */
        boolean canWritePage(int start, long nextFingerprint) {
            return count - start > (nextFingerprint == Fingerprinter.END ? 0 : EntryPage.MAX_ENTRY_COUNT);
        }

        /** Writes the entries from {@code start} up to {@code end} that fit, and returns the index after them. */
        int writePage(int start, int end, int ordinalBits, long nextFingerprint) throws IOException {
            int entryCount = EntryPage.countFittingEntries(fingerprints, start, end, ordinalBits);
            long next = start + entryCount < count ? fingerprints[start + entryCount] : nextFingerprint;
            EntryPage.encodePage(page, fingerprints, ordinals, start, entryCount, ordinalBits, next);
            getOutput().writePage(page);
            pageCount++;
            return start + entryCount;
        }

        void removeEntries(int removedCount) {
            count -= removedCount;
            writtenEntryCount += removedCount;
            System.arraycopy(fingerprints, removedCount, fingerprints, 0, count);
            System.arraycopy(ordinals, removedCount, ordinals, 0, count);
        }
    }
}
