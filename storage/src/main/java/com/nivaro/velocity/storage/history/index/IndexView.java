package com.nivaro.velocity.storage.history.index;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A published state with its open slices, which stay open until the last reference is released. Thread-safe. */
final class IndexView {
    final IndexState state;
    /** Newest first. */
    final OpenRun[] runs;

    private final SliceRegistry registry;
    private final Collection<OpenSlice> slices;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    /** Divides all fingerprints into ranges. A range in which the run has no entries has no slice. */
    record OpenRun(
            Run run, long[] startFingerprints, @Nullable OpenSlice[] slices) {
        static OpenRun create(Run run, Map<Long, OpenSlice> slicesBySalt) {
            Map<Long, @Nullable OpenSlice> slicesByStart = new TreeMap<>();
            slicesByStart.put(0L, null);
            for (Slice slice : run.slices()) {
                slicesByStart.put(
                        Math.max(slice.startFingerprint(), run.startFingerprint()), slicesBySalt.get(slice.salt()));
                slicesByStart.put(slice.endFingerprint(), null);
            }
            slicesByStart.remove(Fingerprinter.END);
            return new OpenRun(
                    run,
                    slicesByStart.keySet().stream().mapToLong(Long::longValue).toArray(),
                    slicesByStart.values().toArray(new OpenSlice[0]));
        }

        @Nullable
        OpenSlice findSlice(long fingerprint) {
            return slices[AddressTable.findFloorIndex(startFingerprints, fingerprint)];
        }
    }

    IndexView(IndexState state, SliceRegistry registry) {
        this.state = state;
        this.registry = registry;
        Map<Long, OpenSlice> slicesBySalt = registry.acquireSlices(state);
        slices = slicesBySalt.values();
        runs = state.runs().reversed().stream()
                .map(run -> OpenRun.create(run, slicesBySalt))
                .toArray(OpenRun[]::new);
    }

    Set<SliceFilter> listFilters() {
        return slices.stream().map(slice -> slice.filter).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Returns false if the last reference has been released. */
    boolean tryAcquire() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
        if (referenceCount.decrementAndGet() == 0) {
            slices.forEach(registry::releaseSlice);
        }
    }
}
