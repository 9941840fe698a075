package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.HistoryUpdate;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one partition as of its last checkpoint: its lookups, checkpoints and maintenance. Thread-safe. Calls block,
 * except where noted.
 *
 * <p>Every call may be repeated after an {@link IOException}: an attempt writes new files, so a failed fsync leaves
 * nothing in doubt. After a {@link DamagedStoreException} the store needs {@link StoreTransfers#receiveCheckpoint},
 * unless {@link StoreVerifier#tryClearDeviceErrors} succeeds.
 * It keeps its files and serves their intact pages until {@link StoreTransfers#installReceived} has loaded that copy.
 */
public final class PartitionStore implements CheckpointContent, AutoCloseable {
    private final PartitionPaths paths;
    private final Pacer writePacer;
    private final boolean wasDamaged;
    private final DamageRecord damageRecord;
    private final CommittedFiles files;
    private final StoreSnapshots snapshots;
    private final StoreVerifier verifier;
    private final StoreTransfers transfers;
    private final StorePurge purge;
    private final StoreReconciliation reconciliation;
    private volatile boolean startsChecksums;

    PartitionStore(int partition, PartitionPaths paths, StoreContext context, boolean wasDamaged) throws IOException {
        this.paths = paths;
        this.wasDamaged = wasDamaged;
        writePacer = context.writePacer();
        if (Manifest.isV010Format(paths.root())) {
            // Replacing the manifest is the only change to what release 0.1.0 would open, so a crash before it loses
            // nothing.
            V010MigrationLoader.MIGRATION
                    .migrateOwnStore(partition, paths, context.options())
                    .writeTo(paths.root(), writePacer);
        }
        var findings = new UnloggedFindings(paths.getFindings(), writePacer);
        damageRecord = new DamageRecord(partition, paths);
        files = new CommittedFiles(partition, paths, context, damageRecord);
        snapshots = new StoreSnapshots(paths, context, files);
        verifier = new StoreVerifier(paths, files, snapshots, damageRecord);
        transfers = new StoreTransfers(paths, context, files, damageRecord, snapshots, verifier);
        purge = new StorePurge(partition, paths, context, files);
        reconciliation =
                new StoreReconciliation(files, snapshots, transfers, new SupersededStores(paths, context), findings);
        damageRecord.verifyMarker(verifier::verifyChecksums);
    }

    public StoreSnapshots getSnapshots() {
        return snapshots;
    }

    public StoreVerifier getVerifier() {
        return verifier;
    }

    public StoreTransfers getTransfers() {
        return transfers;
    }

    public StorePurge getPurge() {
        return purge;
    }

    public StoreReconciliation getReconciliation() {
        return reconciliation;
    }

    public ReplicaFlagFiles getFlagFiles() {
        return new ReplicaFlagFiles(paths.root());
    }

    /** Returns whether opening found damage and reset the partition to empty. */
    public boolean wasDamaged() {
        return wasDamaged;
    }

    /** Returns whether damage has been found and neither repaired nor cleared. Does not block. */
    public boolean hasDamage() {
        return damageRecord.hasDamage();
    }

    @Override
    public @Nullable StoredCheckpoint getCheckpoint() {
        return files.getManifest().checkpoint();
    }

    @Override
    public void replayWindowChunks(Consumer<byte[]> consumer) throws IOException {
        files.runBetweenUpdates(current -> {
            current.getWindowFiles().replayChunks(files.getManifest().windowSegments(), consumer);
            return true;
        });
    }

    /** Returns false only for keys that no checkpoint has stored. Does not block, so a shard thread may call it. */
    public boolean[] queryFilter(List<byte[]> keys) {
        StoreDirectory current = files.findDirectory();
        if (current != null) {
            return current.history().queryFilter(keys);
        }
        boolean[] matches = new boolean[keys.size()];
        Arrays.fill(matches, true);
        return matches;
    }

    /** Returns the value of each key, or null where it is absent. Never waits for a checkpoint or a transfer. */
    public List<byte @Nullable []> readRecords(List<byte[]> keys) throws IOException {
        return files.runLookup(current -> current.history().readRecords(keys));
    }

    /** Never waits for a checkpoint or a transfer. */
    @Override
    public void scanRecords(RecordScan scan) throws IOException {
        files.runLookup(current -> {
            current.history().scanEvents(scan);
            return true;
        });
    }

    /** Never waits for a checkpoint or a transfer. */
    public void queryHistory(StoredHistory.Query query) throws IOException {
        files.runLookup(current -> {
            query.runQuery(current.history().openHistory());
            return true;
        });
    }

    /** Loads the dictionaries before a checkpoint needs them, so that lookups take fewer reads. Lookups continue. */
    public void loadDictionaries() throws IOException {
        files.runBetweenUpdates(current -> {
            current.history().loadDictionaries();
            return true;
        });
    }

    /** Gives the records of the following checkpoints their checksums, which needs feature level 4. A store that has some keeps adding them. */
    public void enableChecksums() {
        startsChecksums = true;
    }

    /**
     * Adds {@code cut}, which holds the changes since the previous checkpoint, atomically and durably. Does nothing if
     * the store is already at or beyond {@code point}, as it is after a newer checkpoint was received.
     */
    public void writeCheckpoint(RecoveryPoint point, CheckpointCut cut) throws IOException {
        files.runUpdate(current -> {
            if (point.index() > files.getManifest().getIndex()) {
                Manifest next =
                        purge.prepareManifest(current.prepareWindows(files.getManifest(), point, cut, writePacer), cut);
                paths.getDigestFiles(next.storeNumber()).appendTrail(cut.digestTrail());
                if (startsChecksums) {
                    current.history().startChecksums(files.getManifest().getIndex());
                }
                current.history().setLogIndex(point.index());
                current.history()
                        .appendRecords(
                                cut.records(), cut.recordExpiry(), state -> files.commitFiles(next.withHistory(state)));
                purge.recordCheckpoint(current, cut);
            }
            return true;
        });
        transfers.deleteExpiredFiles();
    }

    /**
     * Runs one step of a merge of the index, of a compaction or of a purge, and returns false if none is due. Lookups
     * continue throughout, and checkpoints wait only for its end. After an exception the store has the same content.
     */
    public boolean tryRunMaintenance() throws IOException {
        StoreDirectory started = files.findDirectory();
        if (started == null || hasDamage()) {
            return false;
        }
        if (purge.tryAdvancePurge(started)) {
            return true;
        }
        HistoryUpdate update;
        try {
            update = started.history().prepareMaintenance();
        } catch (IOException failure) {
            // The update deletes the partial files. A failure of a store that has been replaced is none of this one.
            return started.equals(files.findDirectory())
                    && files.runUpdate(current -> {
                        if (current.equals(started)) {
                            throw failure;
                        }
                        return false;
                    });
        }
        if (update == null) {
            return false;
        }
        try (update) {
            files.runUpdate(current -> {
                // Closing it here lets this update delete its files.
                try (update) {
                    if (current.equals(started)) {
                        current.history().setLogIndex(files.getManifest().getIndex());
                        update.applyUpdate(
                                state -> files.commitFiles(files.getManifest().withHistory(state)));
                    }
                }
                return true;
            });
        }
        return true;
    }

    /** Returns the figures of the files. It is the same map until they change. Does not block. */
    Map<String, Long> getFileCounters() {
        return files.getCounters();
    }

    /** Returns the size of the dictionaries in memory. Does not block. */
    long getDictionaryBytes() {
        StoreDirectory current = files.findDirectory();
        return current == null ? 0 : current.history().getDictionaryBytes();
    }

    /** Returns the names of the files that the last checkpoint lists. Does not block. */
    public Set<String> listFileNames() {
        return files.getManifest().listFiles().keySet();
    }

    public boolean isClosed() {
        return files.isClosed();
    }

    @Override
    public void close() {
        files.close();
    }
}
