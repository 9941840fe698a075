package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.threads.NodeThreads;
import com.nivaro.velocity.server.threads.PeriodicTask;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.history.index.FilterCache;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Keeps as many filter planes in memory as {@code filter_budget} allows. They give way to windows and recent records, so
 * stored records never make a node exceed its {@code memory_budget}. The node serves while they are being loaded.
 */
public final class FilterLoader implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(250);

    /** Filters leave this fraction of {@code memory_budget} free, for the growth until they have been unloaded. */
    private static final int HEADROOM_DIVISOR = 8;

    /** Recent records come and go with each checkpoint. The peak halves in 10 minutes, so planes are not reloaded for it. */
    private static final double PEAK_DECAY = 0.9997;

    private static final int BUDGET_STEP_COUNT = 64;

    private final NodeConfig config;
    private final CheckpointStorage storage;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(NodeThreads.createLowPriorityFactory("filter"));
    private double peakOtherBytes;
    private volatile long budgetBytes;

    public FilterLoader(NodeConfig config, CheckpointStorage storage) {
        this.config = config;
        this.storage = storage;
        updateBudget();
        PeriodicTask.scheduleTask(thread, this::loadPlanes, Duration.ZERO, INTERVAL);
    }

    /** Returns the bytes that filters may take while everything else takes {@code otherBytes} of the memory. */
    static long computeBudget(long filterBudgetBytes, long memoryBudgetBytes, long otherBytes) {
        long spareBytes = memoryBudgetBytes - memoryBudgetBytes / HEADROOM_DIVISOR - otherBytes;
        long stepBytes = Math.max(1, memoryBudgetBytes / BUDGET_STEP_COUNT);
        return Math.clamp(spareBytes / stepBytes * stepBytes, 0, filterBudgetBytes);
    }

    public void addCounters(Map<String, Long> counters) {
        counters.put("filter_budget_bytes", budgetBytes);
    }

    @Override
    public void close() {
        thread.shutdownNow();
        thread.close();
    }

    private void loadPlanes() {
        peakOtherBytes *= PEAK_DECAY;
        try {
            do {
                updateBudget();
            } while (storage.tryLoadFilterPlanes());
        } catch (InterruptedIOException shutdown) {
            Thread.currentThread().interrupt();
        }
    }

    private void updateBudget() {
        FilterCache filters = storage.getFilterCache();
        peakOtherBytes =
                Math.max(peakOtherBytes, (double) (NativeMemory.getAllocatedBytes() - filters.getLoadedBytes()));
        budgetBytes = computeBudget(config.filterBudgetBytes(), config.memoryBudgetBytes(), (long) peakOtherBytes);
        filters.setBudgetBytes(budgetBytes);
    }
}
