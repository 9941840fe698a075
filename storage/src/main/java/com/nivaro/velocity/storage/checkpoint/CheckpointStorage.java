package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.LocalizedNames;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The partition stores of one node and the resources that they share. Different partitions may open in parallel. */
public final class CheckpointStorage implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStorage.class);

    /** Two rounds of compaction read and write a record four times, and records are over half of a checkpoint. */
    private static final int COMPACTION_BYTES_PER_CHECKPOINT_BYTE = 3;

    private static final long MIN_COMPACTION_BYTES_PER_SECOND = 48L << 20;
    private static final double AVERAGING_SECONDS = 30;
    private static final Pattern PARTITION_NAME = Pattern.compile("partition-(\\d{1,4})(\\.damaged)?");

    private final Path directory;
    private final RocksResources rocksResources;
    private final Pacer writePacer;
    private final Pacer transferPacer;
    private final DeferredFileDeleter fileDeleter;
    private final Map<Integer, PartitionStore> stores = new ConcurrentHashMap<>();
    private volatile long filterBudgetBytes = Long.MAX_VALUE;
    private long sampledCheckpointBytes;
    private double checkpointBytesPerSecond;

    /** Creates {@code directory} if it is absent. */
    public CheckpointStorage(Path directory, CheckpointOptions options) throws IOException {
        this.directory = Files.createDirectories(directory.toAbsolutePath());
        Directories.syncPath(this.directory.resolve(".."));
        RocksLibrary.loadLibrary();
        rocksResources = new RocksResources(options, DirectFiles.supportsDirectIo(this.directory));
        writePacer = new Pacer(options.writeBytesPerSecond());
        transferPacer = new Pacer(options.transferBytesPerSecond());
        fileDeleter =
                new DeferredFileDeleter(this.directory.resolve("trash"), new Pacer(options.writeBytesPerSecond()));
    }

    /**
     * Opens or creates the store of a partition. A damaged one is set aside, in case no replica has a better copy, and
     * replaced by an empty one that reports {@link PartitionStore#wasDamaged}.
     */
    public PartitionStore openPartition(int partition) throws IOException {
        PartitionPaths paths = getPaths(partition);
        PartitionStore store;
        try {
            store = openStore(partition, paths, false);
        } catch (DamagedStoreException damage) {
            LOGGER.error("Partition {} restarts empty; its files move to {}", partition, paths.getQuarantine(), damage);
            fileDeleter.discardPath(paths.getQuarantine());
            Directories.renameDurably(paths.root(), paths.getQuarantine());
            store = openStore(partition, paths, true);
        }
        stores.put(partition, store);
        return store;
    }

    /** Limits the growth of the key filters. Each open store gets an equal share of {@code byteCount}. */
    public void setFilterBudgetBytes(long byteCount) {
        filterBudgetBytes = byteCount;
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
        PartitionStore store = stores.remove(partition);
        if (store != null) {
            store.close();
        }
        PartitionPaths paths = getPaths(partition);
        fileDeleter.discardPath(paths.getQuarantine());
        if (Files.exists(paths.root())) {
            Directories.renameDurably(paths.root(), paths.getQuarantine());
            fileDeleter.discardPath(paths.getQuarantine());
        }
    }

    /**
     * Paces compactions just fast enough to keep up with checkpoints: a burst at the disk's speed would delay the
     * write-ahead log. Call it once per second, from one thread at a time.
     */
    public void adjustCompactionRate() {
        long checkpointBytes = writePacer.getAcquiredBytes();
        double newBytes = (double) (checkpointBytes - sampledCheckpointBytes);
        sampledCheckpointBytes = checkpointBytes;
        checkpointBytesPerSecond += (newBytes - checkpointBytesPerSecond) / AVERAGING_SECONDS;
        rocksResources.setCompactionRate(Math.max(MIN_COMPACTION_BYTES_PER_SECOND, (long)
                (COMPACTION_BYTES_PER_CHECKPOINT_BYTE * checkpointBytesPerSecond)));
    }

    /** Closes every partition store too, after its current checkpoint and lookups. */
    @Override
    public void close() {
        stores.values().forEach(PartitionStore::close);
        fileDeleter.close();
        rocksResources.close();
    }

    private PartitionPaths getPaths(int partition) {
        return new PartitionPaths(directory.resolve("partition-" + partition));
    }

    private PartitionStore openStore(int partition, PartitionPaths paths, boolean wasDamaged) throws IOException {
        if (!Files.exists(paths.root())) {
            // A partition directory never exists without a manifest, so a missing manifest is damage.
            Path temporaryDirectory = Files.createDirectories(paths.getTemporaryRoot());
            Manifest.createEmpty(partition).writeTo(temporaryDirectory, writePacer);
            Directories.renameDurably(temporaryDirectory, paths.root());
        }
        try {
            LocalizedNames.renameFiles(paths.root());
            return new PartitionStore(
                    partition,
                    paths,
                    rocksResources.getOptions(),
                    writePacer,
                    transferPacer,
                    fileDeleter,
                    () -> filterBudgetBytes / Math.max(1, stores.size()),
                    wasDamaged);
        } catch (IOException failure) {
            throw IoErrorKind.translateFailure(paths.root(), failure);
        }
    }
}
