package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.processor.memory.RawMemory;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A batch of keys for {@link RunIndex#queryFilters}. It allocates only to grow. Reusable and not thread-safe. */
public final class FilterQuery {
    private static final int MAX_PROBE_COUNT = 256;

    // The fields of a probe, which tests one key against the next group of planes of one filter.
    private static final int WORD_ADDRESS = 0;
    private static final int START_SLOT = 1;
    private static final int KEY_INDEX = 2;
    private static final int REMAINING_PLANE_COUNT = 3;
    private static final int GROUP_ADDRESS = 4;
    private static final int PLANE_BYTES = 5;
    private static final int PROBE_LENGTH = 6;

    private @Nullable Fingerprinter fingerprinter;
    private long[] fingerprints = new long[64];
    private long[] coefficients = new long[64];
    private long[] idTimes = new long[64];
    private int keyCount;

    private final long[] probes = new long[MAX_PROBE_COUNT * PROBE_LENGTH];
    private int probesEnd;

    /** The pairs of a key and a run since the last sample, and those of them that id ranges have excluded. */
    private int visitCount;

    private int skipCount;

    /** Keeps the compiler from removing loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** Starts an empty batch for the index that has {@code newFingerprinter}. */
    public void reset(Fingerprinter newFingerprinter) {
        fingerprinter = newFingerprinter;
        keyCount = 0;
    }

    public void addKey(byte[] array, int offset, int length) {
        addFingerprint(
                getFingerprinter().computeFingerprint(array, offset, length),
                Fingerprinter.findIdTime(array, offset, length));
    }

    public int getKeyCount() {
        return keyCount;
    }

    void addFingerprint(long fingerprint, long idTime) {
        if (keyCount == fingerprints.length) {
            fingerprints = Arrays.copyOf(fingerprints, 2 * keyCount);
            coefficients = Arrays.copyOf(coefficients, 2 * keyCount);
            idTimes = Arrays.copyOf(idTimes, 2 * keyCount);
        }
        fingerprints[keyCount] = fingerprint;
        coefficients[keyCount] = FilterShape.computeCoefficients(fingerprint);
        idTimes[keyCount++] = idTime;
    }

    Fingerprinter getFingerprinter() {
        return Objects.requireNonNull(fingerprinter, "reset was not called");
    }

    /** Collects the probes of all runs first, so that the cache misses of even a single key overlap. */
    void queryRuns(IndexView.OpenRun[] runs, boolean[] matches) {
        Arrays.fill(matches, 0, keyCount, false);
        probesEnd = 0;
        for (IndexView.OpenRun run : runs) {
            int stepKeyCount = run.slices().length == 1 ? MAX_PROBE_COUNT : 1;
            for (int start = 0; start < keyCount; start += stepKeyCount) {
                OpenSlice slice = run.findSlice(fingerprints[start]);
                if (slice != null) {
                    addProbes(
                            slice.filter,
                            run.run().idRanges(),
                            start,
                            Math.min(keyCount, start + stepKeyCount),
                            matches);
                }
            }
        }
        runProbes(matches);
    }

    void reportSampleIfDue(ProbeShare probeShare) {
        if (visitCount >= ProbeShare.SAMPLE_SIZE) {
            probeShare.addSample(1 - (double) skipCount / visitCount);
            visitCount = 0;
            skipCount = 0;
        }
    }

    /** Adds a probe for each key from {@code start} up to {@code end} that needs one. */
    private void addProbes(SliceFilter filter, IdRanges idRanges, int start, int end, boolean[] matches) {
        if (probesEnd + (end - start) * PROBE_LENGTH > probes.length) {
            runProbes(matches);
        }
        LoadedFilter loaded = filter.getLoaded();
        int planeCount = loaded.planeCount();
        long planeBytes = loaded.shape().getPlaneBytes();
        int probe = probesEnd;
        visitCount += end - start;
        for (int key = start; key < end; key++) {
            if (!idRanges.mayContain(idTimes[key])) {
                skipCount++;
                continue;
            }
            if (planeCount == 0) {
                matches[key] = true;
            } else {
                setProbe(
                        probe,
                        key,
                        filter.computeStartSlot(fingerprints[key]),
                        loaded.address(),
                        planeCount,
                        planeBytes);
                probe += PROBE_LENGTH;
            }
        }
        probesEnd = probe;
    }

    private void setProbe(int probe, int key, long startSlot, long groupAddress, int planeCount, long planeBytes) {
        long[] fields = probes;
        fields[probe + WORD_ADDRESS] = groupAddress + (startSlot >>> 6) * getGroupWidth(planeCount) * Long.BYTES;
        fields[probe + START_SLOT] = startSlot;
        fields[probe + KEY_INDEX] = key;
        fields[probe + REMAINING_PLANE_COUNT] = planeCount;
        fields[probe + GROUP_ADDRESS] = groupAddress;
        fields[probe + PLANE_BYTES] = planeBytes;
    }

    private void runProbes(boolean[] matches) {
        while (probesEnd > 0) {
            prefetchWords();
            probeGroups(matches);
        }
    }

    /** A loop this short keeps many more misses in flight than the one that evaluates the probes. */
    private void prefetchWords() {
        long[] fields = probes;
        long sink = 0;
        for (int probe = 0, end = probesEnd; probe < end; probe += PROBE_LENGTH) {
            long address = fields[probe + WORD_ADDRESS];
            long lastWordIndex = 2L * getGroupWidth((int) fields[probe + REMAINING_PLANE_COUNT]) - 1;
            sink += RawMemory.getLong(address) + RawMemory.getLong(address + lastWordIndex * Long.BYTES);
        }
        prefetchSink = sink;
    }

    /** A probe whose group does not prove its key absent moves to the next group, or is a match after the last. */
    private void probeGroups(boolean[] matches) {
        long[] fields = probes;
        int nextEnd = 0;
        for (int probe = 0, end = probesEnd; probe < end; probe += PROBE_LENGTH) {
            int key = (int) fields[probe + KEY_INDEX];
            int planeCount = (int) fields[probe + REMAINING_PLANE_COUNT];
            long startSlot = fields[probe + START_SLOT];
            if (LoadedFilter.provesAbsence(
                    fields[probe + WORD_ADDRESS], getGroupWidth(planeCount), startSlot, coefficients[key])) {
                continue;
            }
            if (planeCount <= FilterShape.GROUP_PLANE_COUNT) {
                matches[key] = true;
            } else {
                long planeBytes = fields[probe + PLANE_BYTES];
                long groupAddress = fields[probe + GROUP_ADDRESS] + planeBytes * FilterShape.GROUP_PLANE_COUNT;
                setProbe(nextEnd, key, startSlot, groupAddress, planeCount - FilterShape.GROUP_PLANE_COUNT, planeBytes);
                nextEnd += PROBE_LENGTH;
            }
        }
        probesEnd = nextEnd;
    }

    private static int getGroupWidth(int remainingPlaneCount) {
        return Math.min(FilterShape.GROUP_PLANE_COUNT, remainingPlaneCount);
    }
}
