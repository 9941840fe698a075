package com.nivaro.velocity.storage.history.index;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tracks the files of an index that are open or being written. Thread-safe. */
final class SliceRegistry {
    private final Map<Long, OpenSlice> slicesBySalt = new HashMap<>();
    private final Set<Long> reservedSalts = new HashSet<>();
    private final RandomGenerator random;

    SliceRegistry(RandomGenerator random) {
        this.random = random;
    }

    /** Returns the salt of a new slice, whose files count as used until {@link #releaseSalt}. */
    synchronized long reserveSalt() {
        long salt;
        do {
            salt = random.nextLong();
        } while (slicesBySalt.containsKey(salt) || !reservedSalts.add(salt));
        return salt;
    }

    synchronized void releaseSalt(long salt) {
        reservedSalts.remove(salt);
    }

    /** Registers {@code slice} with one reference. */
    synchronized void addSlice(OpenSlice slice) {
        slice.referenceCount = 1;
        slicesBySalt.put(slice.slice.salt(), slice);
    }

    /** Adds a reference to each slice of {@code state}. */
    synchronized Map<Long, OpenSlice> acquireSlices(IndexState state) {
        Map<Long, OpenSlice> slices = new LinkedHashMap<>();
        state.streamSlices().forEach(slice -> {
            OpenSlice openSlice = slicesBySalt.get(slice.salt());
            if (openSlice == null || openSlice.filter.isRetired()) {
                throw new IllegalStateException("%s is neither published nor in an open change".formatted(slice));
            }
            slices.put(slice.salt(), openSlice);
        });
        slices.values().forEach(slice -> slice.referenceCount++);
        return slices;
    }

    void releaseSlice(OpenSlice slice) {
        synchronized (this) {
            if (--slice.referenceCount > 0) {
                return;
            }
            slicesBySalt.remove(slice.slice.salt());
        }
        slice.filter.retire();
        slice.closeFiles();
    }

    synchronized Set<String> listFileNames() {
        return Stream.concat(slicesBySalt.keySet().stream(), reservedSalts.stream())
                .flatMap(salt -> Stream.of(Slice.getMainFileName(salt), Slice.getHistoryFileName(salt)))
                .collect(Collectors.toSet());
    }
}
