package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.processor.state.CheckpointSummary;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.simulator.filesystem.FileFault;
import com.nivaro.velocity.simulator.filesystem.SimulatedFileSystem;
import com.nivaro.velocity.simulator.store.SimulatedStore;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.checkpoint.ReceiveOptions;
import com.nivaro.velocity.storage.checkpoint.StorePurge;
import com.nivaro.velocity.storage.checkpoint.StoreReconciliation;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The real store on a file system of its own. Damage, or a failure that no injected fault explains, ends the run. */
final class RealCheckpointStore implements CheckpointStore {
    private interface FileQuery<T> {
        T runQuery(PartitionStore store) throws IOException;
    }

    private static final int MAX_INTERLEAVED_STEP_COUNT = 40;

    private final SimulatedCluster cluster;
    private final int partition;
    private final SimulatedFileSystem fileSystem;
    private final SplittableRandom random;
    private final CheckpointOptions options;
    private final long maintenanceStepNanos;
    private @Nullable SimulatedStore opened;
    private RecoveryPoint point = RecoveryPoint.EMPTY;
    private byte @Nullable [] metadata;

    RealCheckpointStore(SimulatedCluster cluster, int partition, SimulatedFileSystem fileSystem) {
        this.cluster = cluster;
        this.partition = partition;
        this.fileSystem = fileSystem;
        random = cluster.splitRandom();
        options = SimulatedStore.createOptions(cluster.getSettings().partitionCount(), random)
                .withPurgeInterval(random.nextInt(3) * 700L);
        maintenanceStepNanos = (random.nextInt(4) == 0 ? 150 : 10) * Scheduler.MILLISECOND;
        SimulatedStore.setReuseListener(fileSystem, () -> cluster.countEvent("reused_files"));
    }

    @Override
    public RecoveryPoint getPoint() {
        return point;
    }

    @Override
    public byte @Nullable [] getMetadata() {
        return metadata;
    }

    @Override
    public boolean[] queryFilter(List<byte[]> keys, SplittableRandom unused) {
        return getOpened().store().queryFilter(keys);
    }

    @Override
    public List<byte @Nullable []> readRecords(List<byte[]> keys) {
        return runQuery(store -> store.readRecords(keys));
    }

    @Override
    public void scanRecords(RecordScan scan) {
        runQuery(store -> {
            store.scanRecords(scan);
            return true;
        });
    }

    @Override
    public void queryHistory(StoredHistory.Query query) {
        runQuery(store -> {
            store.queryHistory(history -> query.runQuery(new InterleavedHistory(history, this::interleaveMaintenance)));
            return true;
        });
    }

    @Override
    public void replayWindowChunks(Consumer<byte[]> consumer) {
        runQuery(store -> {
            store.replayWindowChunks(consumer);
            return true;
        });
    }

    @Override
    public boolean tryWriteCheckpoint(RecoveryPoint newPoint, CheckpointCut cut) {
        return tryUpdate("checkpoints", false, store -> {
            store.writeCheckpoint(newPoint, cut);
            return true;
        });
    }

    @Override
    public boolean tryCopyFrom(CheckpointStore source, ReceiveOptions options) {
        var sourceStore = (RealCheckpointStore) source;
        SimulatedStore sender = sourceStore.opened;
        boolean isCut = random.nextInt(8) == 0;
        long maxByteCount = isCut ? random.nextInt(30_000) : Long.MAX_VALUE;
        boolean isCopied = sender != null
                && tryUpdate(
                        "transfers", isCut, _ -> getOpened().receiveCheckpoint(sender, options, maxByteCount) != null);
        if (isCopied && !fileSystem.hasCrashed() && hasOwnIndexFile(sourceStore)) {
            cluster.countEvent("transfers_of_records");
        }
        return isCopied;
    }

    /** An index file has a random name, which a copy of files keeps. */
    private boolean hasOwnIndexFile(RealCheckpointStore source) {
        return !source.getOpened()
                .store()
                .listFileNames()
                .containsAll(getOpened().store().listFileNames());
    }

    void enableChecksums() {
        getOpened().store().enableChecksums();
    }

    long getRequestedIndex() {
        return opened == null ? 0 : opened.store().getTransfers().getRequestedIndex();
    }

    StoreReconciliation.Connection openConnection() {
        cluster.countEvent("reconciliation_queries");
        return getOpened().openConnection();
    }

    /** No run destroys a single record, so a report of lost ones fails it. */
    void advanceReconciliation(StoreReconciliation.Peers peers, boolean canStoreResult) {
        StoreReconciliation reconciliation = getOpened().store().getReconciliation();
        tryUpdate("reconciliations", false, store -> {
            boolean wasPending = reconciliation.isPending();
            reconciliation.advanceReconciliation(
                    CheckpointSummary.createReader(
                            cluster.getSchemas().getInitialSchema(),
                            partition,
                            cluster.getSettings().partitionCount()),
                    peers,
                    canStoreResult,
                    store.getTransfers().getTransferPacer());
            return wasPending && !reconciliation.isPending();
        });
        if (reconciliation.getFinding() != null) {
            throw new IllegalStateException(
                    "partition=%s reports lost records: %s".formatted(partition, reconciliation.getFinding()));
        }
    }

    StorePurge getPurge() {
        return getOpened().store().getPurge();
    }

    long getMaintenanceStepNanos() {
        return maintenanceStepNanos;
    }

    /** Also continues the cleanup of a purge, which a node polls. */
    void expireTemporaryFiles() {
        tryUpdate("cleanups", false, store -> {
            getOpened().expireTemporaryFiles(fileSystem, partition);
            return tryCompleteCleanup(store);
        });
    }

    boolean hasOutgoingSnapshot() {
        return runQuery(
                _ -> Directories.listChildren(SimulatedStore.getPartitionDirectory(fileSystem, partition)).stream()
                        .anyMatch(child -> String.valueOf(child.getFileName()).startsWith("outgoing-")));
    }

    List<String> searchFiles(Collection<String> texts) {
        return fileSystem.searchFiles(texts);
    }

    /** Runs a step of a merge, a compaction or a purge, or else loads filters. Returns false if none is due, or on failure. */
    boolean tryRunMaintenance() {
        return tryRunMaintenanceStep()
                || tryUpdate("cleanups", false, RealCheckpointStore::tryCompleteCleanup)
                || tryUpdate("filter_loads", false, _ -> getOpened().storage().tryLoadFilterPlanes());
    }

    private boolean tryRunMaintenanceStep() {
        boolean neededCleanup = getPurge().needsCleanup();
        boolean hasRun = tryUpdate("maintenance_steps", false, PartitionStore::tryRunMaintenance);
        if (!neededCleanup && getPurge().needsCleanup()) {
            cluster.countEvent("purges");
        }
        return hasRun;
    }

    /** The model of the log has no files. */
    private static boolean tryCompleteCleanup(PartitionStore store) throws IOException {
        return store.getPurge().needsCleanup() && store.getPurge().tryCompleteCleanup(() -> () -> true);
    }

    /** The steps have a thread of their own, because the reader has the buffers and the locks of this one. */
    private void interleaveMaintenance() {
        if (random.nextInt(3) == 0) {
            int maxStepCount = random.nextInt(1, MAX_INTERLEAVED_STEP_COUNT);
            CompletableFuture.runAsync(
                            () -> {
                                for (int count = 0; count < maxStepCount && tryRunMaintenanceStep(); count++) {
                                    cluster.countEvent("maintenance_steps_during_listings");
                                }
                            },
                            Thread::startVirtualThread)
                    .join();
        }
    }

    /** Makes a random operation of the next update fail, if it has enough. */
    void scheduleFault(FileFault fault) {
        fileSystem.scheduleFault(fault, random.nextInt(1 << random.nextInt(4, 8)), random.nextInt(1, 4));
    }

    void cancelFault() {
        fileSystem.cancelFault();
    }

    @Override
    public CheckpointStore copy() {
        var copy = new RealCheckpointStore(cluster, partition, fileSystem.copy());
        copy.point = point;
        return copy;
    }

    @Override
    public void openStore() {
        try {
            opened = SimulatedStore.openStore(fileSystem, options, partition, random);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        long acknowledgedIndex = point.index();
        readCheckpoint();
        if (opened.store().wasDamaged() || point.index() < acknowledgedIndex) {
            throw new IllegalStateException("partition=%s has index=%s after a restart, expected %s or more"
                    .formatted(partition, point.index(), acknowledgedIndex));
        }
    }

    @Override
    public void closeStore() {
        if (opened != null) {
            opened.close();
        }
        opened = null;
        fileSystem.cancelFault();
        fileSystem.restartProcess();
    }

    @Override
    public void losePower() {
        fileSystem.losePower();
    }

    boolean isOpen() {
        return opened != null;
    }

    private SimulatedStore getOpened() {
        return Objects.requireNonNull(opened, "the store is closed");
    }

    private void readCheckpoint() {
        var checkpoint = getOpened().store().getCheckpoint();
        point = checkpoint == null ? RecoveryPoint.EMPTY : checkpoint.point();
        metadata = checkpoint == null ? null : checkpoint.metadata();
    }

    private <T> T runQuery(FileQuery<T> query) {
        try {
            return query.runQuery(getOpened().store());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private boolean tryUpdate(String eventName, boolean mayFail, FileQuery<Boolean> update) {
        long failureCount = fileSystem.getFailureCount();
        boolean hasRun = false;
        try {
            hasRun = update.runQuery(getOpened().store());
        } catch (IOException failure) {
            if (fileSystem.hasCrashed()) {
                cluster.countEvent("crashed_store_" + eventName);
            } else if ((mayFail || fileSystem.getFailureCount() > failureCount)
                    && !getOpened().store().hasDamage()) {
                cluster.countEvent("failed_store_" + eventName);
            } else {
                throw new UncheckedIOException(failure);
            }
        }
        readCheckpoint();
        if (hasRun) {
            cluster.countEvent("store_" + eventName);
        }
        return hasRun;
    }
}
