package com.nivaro.velocity.server;

import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.engine.host.BackgroundWork;
import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.metadata.DiskReport;
import com.nivaro.velocity.server.shard.NodeResources;
import com.nivaro.velocity.storage.file.AdaptiveRates;
import com.nivaro.velocity.storage.file.DiskReserve;
import com.nivaro.velocity.storage.wal.WriteAheadLog;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples a node's disk and memory in the background, so that shards can consult them without blocking. */
final class ResourceMonitor implements NodeResources {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResourceMonitor.class);

    /** The room for a repair takes at most the reciprocal of this of the volume. */
    private static final int REPAIR_RESERVE_DIVISOR = 5;

    private static final int MEMORY_RESERVE_DIVISOR = 8;
    private static final long MIN_MEMORY_RESERVE_BYTES = 64L << 20;

    /** Background work leaves this part of the budget to appends: a tenth up to this size, and at least a thirty-second. */
    private static final long PREFERRED_APPEND_HEADROOM_BYTES = 32L << 20;

    private static final long MIN_PAGE_RESERVE_BYTES = 16L << 20;
    private static final long MAX_PAGE_RESERVE_BYTES = 256L << 20;

    private final NodeConfig config;
    private final List<Consumer<Map<String, Long>>> counterSources = new CopyOnWriteArrayList<>();
    private final Path stateDirectory;
    private final StateSizes stateSizes;
    private final Map<BackgroundWork, AdaptiveRates.Rate> ratesByWork = new EnumMap<>(BackgroundWork.class);
    private final WriteAheadLog log;
    private final FileStore disk;
    private final long baseReserveBytes;
    private final long maxRepairReserveBytes;
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private volatile @Nullable String shortage;
    private volatile boolean hasReserveForDecisions;
    private volatile boolean isReserveExhausted;
    /** A repair needs room for a copy of the largest partition. */
    private volatile long repairReserveBytes;

    private volatile long requiredDiskBytes;
    private volatile boolean isShortOfDisk;
    private volatile long freeDiskBytes;
    private volatile long stateDiskBytes;
    private volatile DiskReport diskReport;

    ResourceMonitor(NodeConfig config, Path stateDirectory, WriteAheadLog log, AdaptiveRates rates) throws IOException {
        this.config = config;
        this.stateDirectory = stateDirectory;
        this.log = log;
        stateSizes = new StateSizes(stateDirectory);
        for (BackgroundWork work : BackgroundWork.values()) {
            ratesByWork.put(work, rates.createRate(work.minRate, work.initialRate, work.maxRate));
        }
        disk = Files.getFileStore(stateDirectory);
        maxRepairReserveBytes = disk.getTotalSpace() / REPAIR_RESERVE_DIVISOR;
        baseReserveBytes = DiskReserve.computeBytes(disk);
        diskReport = createDiskReport(Map.of());
    }

    @Override
    public @Nullable String getShortage() {
        return shortage;
    }

    @Override
    public boolean isNearMemoryBudget() {
        long budgetBytes = config.memoryBudgetBytes();
        long headroomBytes = Math.clamp(PREFERRED_APPEND_HEADROOM_BYTES, budgetBytes / 32, budgetBytes / 10);
        return NativeMemory.getAllocatedBytes() > budgetBytes - headroomBytes;
    }

    @Override
    public boolean hasReserveForDecisions() {
        return hasReserveForDecisions;
    }

    @Override
    public boolean isReserveExhausted() {
        return isReserveExhausted;
    }

    @Override
    public double acquireRate(BackgroundWork work, boolean isLimiting) {
        return Objects.requireNonNull(ratesByWork.get(work)).acquireRate(isLimiting);
    }

    /** Recovery holds the pinned entries on the heap. In a shortage, a checkpoint frees memory, log and expired segments. */
    @Override
    public long getPinnedLogLimitBytes() {
        return shortage != null
                ? -1
                : Math.min(log.getSizeLimitBytes(), Runtime.getRuntime().maxMemory()) / 2;
    }

    @Override
    public void addCounters(Map<String, Long> counters) {
        log.addCounters(counters);
        counterSources.forEach(source -> source.accept(counters));
        counters.put("state_disk_bytes", stateDiskBytes);
        counters.put("free_disk_bytes", freeDiskBytes);
        counters.put("disk_reserve_bytes", requiredDiskBytes);
        counters.put(NodeConditions.IS_SHORT_OF_DISK, isShortOfDisk ? 1L : 0L);
        counters.put(
                NodeConditions.IS_SHORT_OF_MEMORY,
                NativeMemory.getAllocatedBytes() > config.memoryBudgetBytes() ? 1L : 0L);
        counters.put("native_memory_bytes", NativeMemory.getAllocatedBytes());
        counters.put("memory_budget_bytes", config.memoryBudgetBytes());
        counters.put("process_cpu_nanos", system.getProcessCpuTime());
    }

    void addCounterSource(Consumer<Map<String, Long>> source) {
        counterSources.add(source);
    }

    void updateShortage() {
        try {
            freeDiskBytes = disk.getUsableSpace();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot measure the free space of " + stateDirectory, exception);
        }
        long diskReserveBytes = getDiskReserveBytes();
        long excessMemoryBytes = NativeMemory.getAllocatedBytes() - config.memoryBudgetBytes();
        long memoryReserveBytes =
                Math.max(MIN_MEMORY_RESERVE_BYTES, config.memoryBudgetBytes() / MEMORY_RESERVE_DIVISOR);
        isReserveExhausted =
                freeDiskBytes < diskReserveBytes - baseReserveBytes / 2 || excessMemoryBytes > memoryReserveBytes;
        // Checkpoints have yet to write the recent changes, which are both in memory and in the log.
        requiredDiskBytes = diskReserveBytes + Math.min(NativeMemory.getAllocatedBytes(), log.getDiskBytes());
        isShortOfDisk = freeDiskBytes < requiredDiskBytes;
        // The other half is for deltas, without which secondary keys cannot be read.
        hasReserveForDecisions = !isShortOfDisk && excessMemoryBytes <= memoryReserveBytes / 2;
        String current = null;
        if (isShortOfDisk) {
            current = "node %s has less than %s MiB of free disk".formatted(config.nodeId(), requiredDiskBytes >> 20);
        } else if (excessMemoryBytes > 0) {
            current =
                    "node %s exceeds memory_budget=%sMiB".formatted(config.nodeId(), config.memoryBudgetBytes() >> 20);
        }
        if ((current == null) != (shortage == null)) {
            LOGGER.warn("{}", current == null ? "accepting writes again" : "refusing writes: " + current);
        }
        shortage = current;
    }

    long getUnreservedDiskBytes() {
        return freeDiskBytes - requiredDiskBytes;
    }

    /** Maps memory ahead, in proportion to what is in use, so that shard threads take no page faults. */
    void refillPageReserve() {
        NativeMemory.refillReserve(
                Math.clamp(NativeMemory.getAllocatedBytes() / 2, MIN_PAGE_RESERVE_BYTES, MAX_PAGE_RESERVE_BYTES));
    }

    void measureStateDirectory() {
        StateSizes.Measurement sizes = stateSizes.measureSizes();
        stateDiskBytes = sizes.totalBytes();
        repairReserveBytes = Math.min(maxRepairReserveBytes, sizes.largestStoreBytes());
        diskReport = createDiskReport(sizes.bytesByPartition());
    }

    /** Returns the last measurement, whose free space and sizes are of the same moment. */
    DiskReport getDiskReport() {
        return diskReport;
    }

    private DiskReport createDiskReport(Map<Integer, Long> bytesByPartition) {
        return new DiskReport(
                stateDirectory.toFile().getUsableSpace(),
                baseReserveBytes,
                maxRepairReserveBytes,
                Math.max(0, log.getSizeLimitBytes() - log.getDiskBytes()),
                bytesByPartition);
    }

    private long getDiskReserveBytes() {
        return baseReserveBytes + repairReserveBytes;
    }
}
