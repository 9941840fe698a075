package com.nivaro.velocity.processor.aggregate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The {@link AggregateMemory} of a replica. A call measures a bounded number of aggregates, and repeats the last figures of the others. */
public final class AggregateMemoryCache {
    private static final int MAX_MEASURED_COUNT = 512;

    private final PartitionWindows windows;

    /** By index of the windows. */
    private final List<List<AggregateMemory>> memoriesByKey = new ArrayList<>();

    private long revision;
    private int nextIndex;

    public AggregateMemoryCache(PartitionWindows windows) {
        this.windows = windows;
    }

    /** After a change of a wide schema, the first results lack some key names. */
    public List<AggregateMemory> listAggregates() {
        List<KeyWindows> keys = windows.listCurrentWindows();
        if (revision != windows.getSchema().getRevision()) {
            revision = windows.getSchema().getRevision();
            memoriesByKey.clear();
            memoriesByKey.addAll(Collections.nCopies(keys.size(), List.of()));
        }
        for (int keyCount = 0, measuredCount = 0;
                keyCount < keys.size() && measuredCount < MAX_MEASURED_COUNT;
                keyCount++) {
            memoriesByKey.set(nextIndex, AggregateMemory.listAggregates(windows, keys.get(nextIndex)));
            measuredCount += 1 + memoriesByKey.get(nextIndex).size();
            nextIndex = (nextIndex + 1) % keys.size();
        }
        return memoriesByKey.stream().flatMap(List::stream).toList();
    }
}
