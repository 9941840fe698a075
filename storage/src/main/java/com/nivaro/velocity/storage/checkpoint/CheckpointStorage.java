package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.storage.file.AdaptiveRates;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.IoScheduler;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.HistoryResources;
import com.nivaro.velocity.storage.history.index.FilterCache;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The partition stores of one node and the resources that they share. Different partitions may open in parallel. */
public final class CheckpointStorage implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStorage.class);

    private static final Pattern PARTITION_NAME = Pattern.compile("partition-(\\d{1,4})(\\.damaged(-\\d+)?)?");

    private static final long MAX_SPARE_BYTES = 4L << 30;
    private static final int SPARE_SPACE_DIVISOR = 4;

    private final Path directory;
    private final int partitionCount;
    private final DeferredFileDeleter fileDeleter;
    private final IoScheduler scheduler = new IoScheduler(MonotonicClock::nanoTime);
    private final AdaptiveRates adaptiveRates = new AdaptiveRates();
    private final Pacer filterPacer;
    private final StoreContext context;
    private final Map<Integer, PartitionStore> stores = new ConcurrentHashMap<>();
    private volatile CounterSums counterSums = new CounterSums(List.of(), Map.of());

    private record CounterSums(List<Map<String, Long>> terms, Map<String, Long> sums) {}

    /** Creates {@code directory} if it is absent. */
    public CheckpointStorage(Path directory, CheckpointOptions options) throws IOException {
        this(directory, options, new SecureRandom(), DeferredFileDeleter.createExecutor());
    }

    /**
     * With a seeded {@code random} and a direct executor, the same calls cause the same file operations.
     *
     * @param random gives salts and file names to every thread that uses a store
     * @param deletionExecutor deletes discarded files, and is shut down by {@link #close}
     */
    public CheckpointStorage(
            Path directory, CheckpointOptions options, RandomGenerator random, ExecutorService deletionExecutor)
            throws IOException {
        this.directory = Files.createDirectories(directory.toAbsolutePath());
        Directories.syncPath(this.directory.resolve(".."));
        partitionCount = options.partitionCount();
        long writeRate = options.writeBytesPerSecond();
        long transferRate = options.transferBytesPerSecond();

        var writePacer = scheduler.createPacer(writeRate / 2, writeRate);
        filterPacer = scheduler.createPacer(writeRate / 4, writeRate);
        var mergePacer = scheduler.createPacer(writeRate / 8, writeRate / 2);
        var history = new HistoryResources(options.history(), writePacer, mergePacer, random);
        fileDeleter = new DeferredFileDeleter(
                this.directory.resolve("trash"),
                history.getSpareFiles(),
                scheduler.createPacer(writeRate / 2, writeRate),
                random,
                deletionExecutor);
        context = new StoreContext(
                history,
                options,
                writePacer,
                adaptiveRates.createPacer(transferRate / 16, transferRate / 8 * 3, transferRate),
                fileDeleter,
                random);
    }

    /**
     * Opens or creates the store of a partition, and migrates one of release 0.1.0. One whose manifest is damaged, or
     * that cannot be migrated because of damage, is {@linkplain #resetPartition reset}.
     */
    public PartitionStore openPartition(int partition) throws IOException {
        try {
            return openStore(partition, false);
        } catch (DamagedStoreException damage) {
            return resetPartition(partition, damage);
        }
    }

    /**
     * Sets a damaged store aside, in case no replica has a better copy, and returns an empty one that reports {@link
     * PartitionStore#wasDamaged}.
     */
    private PartitionStore resetPartition(int partition, DamagedStoreException damage) throws IOException {
        Path quarantine = new QuarantinedStores(partition, getPaths(partition)).addCurrentStore();
        LOGGER.error("Partition {} restarts empty; its files have moved to {}", partition, quarantine, damage);
        return openStore(partition, true);
    }

    /**
     * Replaces a store without a checkpoint by the latest one that an earlier start has set aside, if its manifest can
     * be read. The partition's log must be empty too.
     *
     * @return the partition's store, which may be the same as before
     */
    public PartitionStore reopenQuarantinedStore(int partition) throws IOException {
        PartitionStore current = Objects.requireNonNull(stores.get(partition));
        PartitionPaths paths = getPaths(partition);
        Path quarantine = current.getCheckpoint() != null || current.wasDamaged()
                ? null
                : new QuarantinedStores(partition, paths).findLatestReadable();
        if (quarantine == null) {
            return current;
        }
        LOGGER.warn("Partition {} is empty, and takes its files back from {}", partition, quarantine);
        closeStore(partition);
        // A rename, because a partly deleted directory would lack its manifest.
        Directories.deleteRecursively(paths.getTemporaryRoot());
        Directories.renameDurably(paths.root(), paths.getTemporaryRoot());
        Directories.renameDurably(quarantine, paths.root());
        fileDeleter.discardPath(paths.getTemporaryRoot());
        return openPartition(partition);
    }

    /** Returns whether a reset has set files of the partition aside, and no copy has replaced them. */
    public boolean hasQuarantinedStore(int partition) throws IOException {
        return !new QuarantinedStores(partition, getPaths(partition))
                .listDirectories()
                .isEmpty();
    }

    /** Lets obsolete files wait to be overwritten, if the disk has {@code unreservedBytes} for that. Call it periodically. */
    public void updateSpareFiles(long unreservedBytes) {
        fileDeleter.limitSpareFiles(Math.clamp(unreservedBytes / SPARE_SPACE_DIVISOR, 0, MAX_SPARE_BYTES));
    }

    public IoScheduler getScheduler() {
        return scheduler;
    }

    public AdaptiveRates getAdaptiveRates() {
        return adaptiveRates;
    }

    /** Returns the filters of all stores. Its budget is 0 until it is set. */
    public FilterCache getFilterCache() {
        return context.history().getFilterCache();
    }

    /** Loads or unloads some planes of the filters, and returns whether more are due. */
    public boolean tryLoadFilterPlanes() throws InterruptedIOException {
        return getFilterCache().rebalance(filterPacer);
    }

    /** Adds the figures of all stores. Does not block. */
    public void addCounters(Map<String, Long> counters) {
        List<Map<String, Long>> terms = new ArrayList<>();
        long dictionaryBytes = 0;
        for (PartitionStore store : stores.values()) {
            terms.add(store.getFileCounters());
            dictionaryBytes += store.getDictionaryBytes();
        }
        CounterSums last = counterSums;
        // Unchanged maps are identical, so the comparison reads none of them.
        if (!last.terms.equals(terms)) {
            Map<String, Long> sums = new HashMap<>();
            terms.forEach(term -> term.forEach((name, value) -> sums.merge(name, value, Long::sum)));
            last = new CounterSums(terms, sums);
        }
        counterSums = new CounterSums(terms, last.sums);
        counters.putAll(last.sums);
        counters.put("dictionary_memory_bytes", dictionaryBytes);
        context.history().addCounters(counters);
    }

    /** Returns the partitions that have a directory in {@code directory}, or what an interrupted deletion has left. */
    public static List<Integer> listPartitions(Path directory) throws IOException {
        return !Files.exists(directory)
                ? List.of()
                : Directories.listChildren(directory).stream()
                        .map(child -> PARTITION_NAME.matcher(child.getFileName().toString()))
                        .filter(Matcher::matches)
                        .map(name -> Integer.valueOf(name.group(1)))
                        .distinct()
                        .toList();
    }

    public void deleteOtherPartitions(List<Integer> keptPartitions) throws IOException {
        for (int partition : listPartitions(directory)) {
            if (!keptPartitions.contains(partition)) {
                deletePartition(partition);
            }
        }
    }

    /** Closes the partition's store if it is open, and discards its files. A crash leaves all of them or none in use. */
    public void deletePartition(int partition) throws IOException {
        closeStore(partition);
        PartitionPaths paths = getPaths(partition);
        for (Path quarantine : new QuarantinedStores(partition, paths).listDirectories()) {
            fileDeleter.discardPath(quarantine);
        }
        if (Files.exists(paths.root())) {
            Directories.renameDurably(paths.root(), paths.getQuarantine());
            fileDeleter.discardPath(paths.getQuarantine());
        }
    }

    /** Closes every partition store too, after its current checkpoint and lookups. */
    @Override
    public void close() {
        stores.values().forEach(PartitionStore::close);
        fileDeleter.close();
        context.history().close();
    }

    private PartitionPaths getPaths(int partition) {
        return new PartitionPaths(directory.resolve("partition-" + partition));
    }

    private void closeStore(int partition) {
        PartitionStore store = stores.remove(partition);
        if (store != null) {
            store.close();
        }
    }

    private PartitionStore openStore(int partition, boolean wasDamaged) throws IOException {
        PartitionPaths paths = getPaths(partition);
        if (!Files.exists(paths.root())) {
            // A partition directory never exists without a manifest, so a missing manifest is damage.
            Path temporaryDirectory = Files.createDirectories(paths.getTemporaryRoot());
            Manifest.createEmpty(partition, context.history().createEmptyState(partitionCount))
                    .writeTo(temporaryDirectory, context.writePacer());
            Directories.renameDurably(temporaryDirectory, paths.root());
        } else {
            // An earlier attempt may have ended between that rename and its sync.
            Directories.syncPath(directory);
        }
        try {
            var store = new PartitionStore(partition, paths, context, wasDamaged);
            stores.put(partition, store);
            return store;
        } catch (IOException failure) {
            throw IoErrorKind.translateFailure(paths.root(), failure);
        }
    }
}
