package com.nivaro.velocity.storage.history.index;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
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

    record OpenRun(Run run, OpenSlice[] slices, long[] startFingerprints) {
        /** Returns the only slice that can have {@code fingerprint}. */
        @Nullable
        OpenSlice findSlice(long fingerprint) {
            OpenSlice slice = slices[AddressTable.findFloorIndex(startFingerprints, fingerprint)];
            return fingerprint >= run.startFingerprint()
                            && fingerprint >= slice.slice.startFingerprint()
                            && fingerprint < slice.slice.endFingerprint()
                    ? slice
                    : null;
        }
    }

    IndexView(IndexState state, SliceRegistry registry) {
        this.state = state;
        this.registry = registry;
        Map<Long, OpenSlice> slicesBySalt = registry.acquireSlices(state);
        slices = slicesBySalt.values();
        runs = state.runs().reversed().stream()
                .filter(run -> !run.slices().isEmpty())
                .map(run -> new OpenRun(
                        run,
                        run.slices().stream()
                                .map(slice -> slicesBySalt.get(slice.salt()))
                                .toArray(OpenSlice[]::new),
                        run.slices().stream().mapToLong(Slice::startFingerprint).toArray()))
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
