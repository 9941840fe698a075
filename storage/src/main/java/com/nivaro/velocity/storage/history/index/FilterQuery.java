package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.processor.memory.RawMemory;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A batch of keys for {@link RunIndex#queryFilters}. It allocates only to grow. Reusable and not thread-safe. */
public final class FilterQuery {
    private static final int MAX_PROBE_COUNT = 256;

    private @Nullable Fingerprinter fingerprinter;
    private long[] fingerprints = new long[64];
    private long[] coefficients = new long[64];
    private long[] idTimes = new long[64];
    private int keyCount;

    // A probe tests one key against the next group of planes of one filter.
    private final long[] groupAddresses = new long[MAX_PROBE_COUNT];
    private final long[] wordAddresses = new long[MAX_PROBE_COUNT];
    private final long[] planeBytes = new long[MAX_PROBE_COUNT];
    private final long[] startSlots = new long[MAX_PROBE_COUNT];
    private final int[] remainingPlaneCounts = new int[MAX_PROBE_COUNT];
    private final int[] keyIndexes = new int[MAX_PROBE_COUNT];
    private final int[] openProbes = new int[MAX_PROBE_COUNT];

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
        int probeCount = 0;
        for (IndexView.OpenRun run : runs) {
            IdRanges idRanges = run.run().idRanges();
            for (int key = 0; key < keyCount; key++) {
                OpenSlice slice = idRanges.mayContain(idTimes[key]) ? run.findSlice(fingerprints[key]) : null;
                if (slice == null) {
                    continue;
                }
                LoadedFilter filter = slice.filter.getLoaded();
                if (filter.planeCount() == 0) {
                    matches[key] = true;
                    continue;
                }
                long startSlot = slice.filter.computeStartSlot(fingerprints[key]);
                groupAddresses[probeCount] = filter.memory().address();
                wordAddresses[probeCount] = filter.getAddress(0, startSlot >>> 6);
                planeBytes[probeCount] = filter.shape().getPlaneBytes();
                startSlots[probeCount] = startSlot;
                remainingPlaneCounts[probeCount] = filter.planeCount();
                keyIndexes[probeCount] = key;
                openProbes[probeCount] = probeCount;
                if (++probeCount == MAX_PROBE_COUNT) {
                    runProbes(probeCount, matches);
                    probeCount = 0;
                }
            }
        }
        runProbes(probeCount, matches);
    }

    private void runProbes(int probeCount, boolean[] matches) {
        for (int openCount = probeCount; openCount > 0; ) {
            prefetchWords(openCount);
            openCount = advanceProbes(probeGroups(openCount), matches);
        }
    }

    /** A loop this short keeps many more misses in flight than the one that evaluates the probes. */
    private void prefetchWords(int openCount) {
        long sink = 0;
        for (int i = 0; i < openCount; i++) {
            int probe = openProbes[i];
            long address = wordAddresses[probe];
            sink += RawMemory.getLong(address) + RawMemory.getLong(address + (2L * getWidth(probe) - 1) * Long.BYTES);
        }
        prefetchSink = sink;
    }

    /** Keeps the probes whose group has not proved the key absent, and returns their number. */
    private int probeGroups(int openCount) {
        int passedCount = 0;
        for (int i = 0; i < openCount; i++) {
            int probe = openProbes[i];
            openProbes[passedCount] = probe;
            passedCount += 1
                    - LoadedFilter.probeGroup(
                            wordAddresses[probe], getWidth(probe), startSlots[probe], coefficients[keyIndexes[probe]]);
        }
        return passedCount;
    }

    /** Moves each probe to its next group or records its match, and returns the number of probes that remain. */
    private int advanceProbes(int passedCount, boolean[] matches) {
        int openCount = 0;
        for (int i = 0; i < passedCount; i++) {
            int probe = openProbes[i];
            remainingPlaneCounts[probe] -= FilterShape.GROUP_PLANE_COUNT;
            if (remainingPlaneCounts[probe] <= 0) {
                matches[keyIndexes[probe]] = true;
            } else {
                groupAddresses[probe] += planeBytes[probe] * FilterShape.GROUP_PLANE_COUNT;
                wordAddresses[probe] = groupAddresses[probe] + (startSlots[probe] >>> 6) * getWidth(probe) * Long.BYTES;
                openProbes[openCount++] = probe;
            }
        }
        return openCount;
    }

    private int getWidth(int probe) {
        return Math.min(FilterShape.GROUP_PLANE_COUNT, remainingPlaneCounts[probe]);
    }
}
