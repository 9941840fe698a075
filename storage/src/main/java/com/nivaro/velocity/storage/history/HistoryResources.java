package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.SpareFiles;
import com.nivaro.velocity.storage.history.index.FilterCache;
import com.nivaro.velocity.storage.history.index.RunBuilder;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/** What the history stores of one node share. Thread-safe. */
public final class HistoryResources implements AutoCloseable {
    final FilterCache filterCache = new FilterCache(0);
    final SpareFiles spareFiles;
    final HistoryOptions options;
    final Pacer appendPacer;
    final Pacer mergePacer;
    final RandomGenerator random;
    final LongAdder lookupCount = new LongAdder();
    final LongAdder readCount = new LongAdder();

    /** There are never more than threads that append at the same time. */
    private final Queue<RunBuilder> idleBuilders = new ConcurrentLinkedQueue<>();

    /** {@code random} is thread-safe, and gives the salts of files and the keys of fingerprints */
    public HistoryResources(HistoryOptions options, Pacer appendPacer, Pacer mergePacer, RandomGenerator random) {
        this.options = options;
        this.appendPacer = appendPacer;
        this.mergePacer = mergePacer;
        this.random = random;
        spareFiles = new SpareFiles(options.minSpareFileBytes());
    }

    /** Its budget is 0 until it is set. */
    public FilterCache getFilterCache() {
        return filterCache;
    }

    public SpareFiles getSpareFiles() {
        return spareFiles;
    }

    public HistoryState createEmptyState(int partitionCount) {
        return HistoryState.createEmpty(partitionCount, options.minStateRecordLimit(), random);
    }

    public void addCounters(Map<String, Long> counters) {
        counters.put("filter_bytes", filterCache.getLoadedBytes());
        counters.put("record_lookup_count", lookupCount.sum());
        counters.put("record_read_count", readCount.sum());
    }

    /** Call it after the stores are closed. */
    @Override
    public void close() {
        idleBuilders.forEach(RunBuilder::close);
        idleBuilders.clear();
    }

    RunBuilder acquireBuilder() {
        return Objects.requireNonNullElseGet(idleBuilders.poll(), RunBuilder::new);
    }

    void releaseBuilder(RunBuilder builder) {
        idleBuilders.add(builder);
    }
}
