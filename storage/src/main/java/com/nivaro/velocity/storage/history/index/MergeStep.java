package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Merges the entries of {@code inputs} from the end of {@code output} up to {@code endFingerprint} into one slice. Each
 * step is committed by itself, so a merge of any size needs little temporary space and continues after a restart.
 *
 * @param inputs consecutive runs, oldest first
 */
record MergeStep(Run output, List<Run> inputs, long endFingerprint) {
    /** A merge key is a fingerprint, followed by this many bits for the index of its cursor. */
    private static final int CURSOR_BITS = 10;

    static final int MAX_INPUT_COUNT = 1 << (CURSOR_BITS - 1);

    private static final int CANCEL_CHECK_ENTRY_COUNT = 1 << 12;

    /** Returns the first step of a merge into a new run. */
    static MergeStep startMerge(long runId, List<Run> inputs, LongPredicate isDeleted, long sliceEntryCount) {
        var addresses = AddressTable.unite(
                inputs.stream().flatMap(run -> run.addresses().streamLiveExtents(isDeleted)));
        var idRanges = IdRanges.unite(inputs.stream().map(Run::idRanges).toList());
        return continueMerge(new Run(runId, 0, 0, addresses, idRanges, List.of()), inputs, sliceEntryCount);
    }

    static MergeStep continueMerge(Run output, List<Run> inputs, long sliceEntryCount) {
        long sliceCount = Math.max(1, Math.ceilDiv(output.addresses().countEntries(), sliceEntryCount));
        long end = output.endFingerprint() + Math.ceilDiv(Fingerprinter.END, sliceCount);
        return new MergeStep(output, List.copyOf(inputs), Math.min(end, Fingerprinter.END));
    }

    long getStartFingerprint() {
        return output.endFingerprint();
    }

    long countRemainingEntries() {
        return (long) (output.addresses().countEntries() * (1 - (double) getStartFingerprint() / Fingerprinter.END));
    }

    long estimateEntryCount() {
        return (long) (output.addresses().countEntries()
                * ((double) (endFingerprint - getStartFingerprint()) / Fingerprinter.END));
    }

    SliceWriter.Target createTarget(Path directory, long salt) {
        long maxFingerprintCount = inputs.stream()
                .flatMap(run -> run.slices().stream())
                .filter(slice -> slice.startFingerprint() < endFingerprint)
                .mapToLong(Slice::fingerprintCount)
                .sum();
        return new SliceWriter.Target(
                directory, salt, getStartFingerprint(), endFingerprint, output.addresses(), maxFingerprintCount);
    }

    /** Passes the live entries to {@code writer}, and returns false if it stopped for {@code isCancelled}. */
    boolean copyEntries(
            Path directory, SliceWriter writer, LongPredicate isDeleted, Pacer pacer, BooleanSupplier isCancelled)
            throws IOException {
        List<EntryCursor> cursors = new ArrayList<>();
        for (Run run : inputs.reversed()) {
            cursors.add(new EntryCursor(directory, run, false, this, isDeleted, pacer));
            if (run.slices().stream().anyMatch(slice -> slice.historyPageCount() > 0)) {
                cursors.add(new EntryCursor(directory, run, true, this, isDeleted, pacer));
            }
        }
        try {
            return mergeCursors(cursors.toArray(EntryCursor[]::new), writer, isCancelled);
        } finally {
            cursors.forEach(OpenSlice::closeInput);
        }
    }

    /** Runs may have been added or dropped since this step was chosen. */
    IndexState applyTo(IndexState state, @Nullable Slice slice) {
        Set<Long> inputIds = inputs.stream().map(Run::id).collect(Collectors.toSet());
        List<Run> runs = new ArrayList<>();
        boolean hasOutput = false;
        for (Run run : state.runs()) {
            if (inputIds.contains(run.id())) {
                if (run.startFingerprint() != getStartFingerprint()) {
                    throw new IllegalStateException("run id=%s was changed by another merge".formatted(run.id()));
                }
                if (!hasOutput) {
                    runs.add(output.withEnd(endFingerprint, slice));
                    hasOutput = true;
                }
                if (endFingerprint < Fingerprinter.END) {
                    runs.add(run.withStart(endFingerprint));
                }
            } else if (run.id() != output.id() || run.endFingerprint() != getStartFingerprint()) {
                runs.add(run);
            }
        }
        runs.removeIf(run ->
                run.id() == output.id() && !run.isMergeOutput() && run.slices().isEmpty());
        return state.withRuns(runs);
    }

    /** Uses a tournament tree with its root at index 1. Of equal fingerprints, that of the newest cursor wins. */
    private static boolean mergeCursors(EntryCursor[] cursors, SliceWriter writer, BooleanSupplier isCancelled)
            throws IOException {
        long[] tree = new long[2 * cursors.length];
        for (int i = 0; i < cursors.length; i++) {
            updateLeaf(tree, i, cursors[i].readFingerprint());
        }
        while (!isCancelled.getAsBoolean()) {
            if (!copyBatch(tree, cursors, writer)) {
                return true;
            }
        }
        return false;
    }

    /** Returns false after the last entry. */
    private static boolean copyBatch(long[] tree, EntryCursor[] cursors, SliceWriter writer) throws IOException {
        long key = tree[1];
        for (int i = 0; i < CANCEL_CHECK_ENTRY_COUNT; i++) {
            if (key >>> CURSOR_BITS == Fingerprinter.END) {
                return false;
            }
            int cursorIndex = (int) key & ((1 << CURSOR_BITS) - 1);
            EntryCursor cursor = cursors[cursorIndex];
            if (cursor.getOrdinal() >= 0) {
                writer.addEntry(key >>> CURSOR_BITS, cursor.getOrdinal());
            }
            key = updateLeaf(tree, cursorIndex, cursor.readFingerprint());
        }
        return true;
    }

    /** Returns the new root. */
    private static long updateLeaf(long[] tree, int cursorIndex, long fingerprint) {
        int node = tree.length / 2 + cursorIndex;
        long minimum = fingerprint << CURSOR_BITS | cursorIndex;
        for (tree[node] = minimum; node > 1; node >>>= 1) {
            long difference = tree[node ^ 1] - minimum;
            minimum += difference & (difference >> 63);
            tree[node >>> 1] = minimum;
        }
        return minimum;
    }
}
