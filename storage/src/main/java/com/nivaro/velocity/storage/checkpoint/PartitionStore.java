package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.DiskReserve;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.HistoryUpdate;
import com.nivaro.velocity.storage.migration.ReleasedManifest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable state of one partition as of its last checkpoint. Thread-safe. Calls block, except where noted.
 *
 * <p>Every call may be repeated after an {@link IOException}: an attempt writes new files, so a failed fsync leaves
 * nothing in doubt. After a {@link DamagedStoreException} the store needs {@link #receiveCheckpoint},
 * unless {@link #tryClearDeviceErrors} succeeds.
 * It keeps its files and serves their intact pages until {@link #installReceived} has loaded that copy.
 */
public final class PartitionStore implements CheckpointContent, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionStore.class);

    private final PartitionPaths paths;
    private final StoreContext context;
    private final boolean wasDamaged;
    private final CheckpointSender sender;
    private final CheckpointReceiver receiver;

    /** Serializes everything that reads or changes the set of files. Lookups do not take it. */
    private final Lock updateLock = new ReentrantLock();
    /** Keeps {@link #store} open during lookups. It is held exclusively only to assign that field. */
    private final ReadWriteLock storeLock = new ReentrantReadWriteLock();

    /** Null after {@link #close}, and while {@link #openFailure} is set. */
    private volatile @Nullable StoreDirectory store;

    /** Why the files that the manifest lists could not be opened, until a copy replaces them. */
    private volatile @Nullable DamagedStoreException openFailure;

    private volatile Manifest manifest;
    private volatile boolean hasDamage;

    /** Guards the following two fields, and changes of {@link #hasDamage}. */
    private final Object damageLock = new Object();

    private long damageReportCount;

    /** Whether any of the damage is more than a device error, so that only a copy can clear it. */
    private boolean hasCorruption;
    /** False from an attempt to replace the manifest until one succeeds; the disk may then hold either version. */
    private boolean isManifestDurable = true;

    /** The sending end of a copy of one of this store's snapshots. */
    public interface SnapshotSend {
        /** Returns false if the receiver found the files damaged. */
        boolean sendFiles() throws IOException;
    }

    private interface StoreAction<T extends @Nullable Object> {
        T applyTo(StoreDirectory store) throws IOException;
    }

    PartitionStore(int partition, PartitionPaths paths, StoreContext context, boolean wasDamaged) throws IOException {
        this.paths = paths;
        this.context = context;
        this.wasDamaged = wasDamaged;
        migrateIfReleased(partition);
        manifest = Manifest.readFrom(paths.root(), partition);
        // A killed process may have renamed the manifest without syncing the directory.
        Directories.syncPath(paths.root());
        paths.deleteObsoleteFiles(manifest.storeNumber());
        sender = new CheckpointSender(context.fileDeleter()::discardPath);
        receiver = new CheckpointReceiver(paths.getIncoming());
        try {
            store = openDirectory(manifest);
        } catch (DamagedStoreException damage) {
            openFailure = damage;
            recordDamage(damage);
        }
        if (!hasDamage && Files.exists(paths.getDamageMarker())) {
            verifyRecordedDamage();
        }
    }

    /** Returns whether opening found damage and reset the partition to empty. */
    public boolean wasDamaged() {
        return wasDamaged;
    }

    @Override
    public @Nullable StoredCheckpoint getCheckpoint() {
        return manifest.checkpoint();
    }

    @Override
    public void replayWindowChunks(Consumer<byte[]> consumer) throws IOException {
        callWithLock(updateLock, current -> {
            current.replayWindowChunks(manifest, consumer);
            return true;
        });
    }

    /** Returns false only for keys that no checkpoint has stored. Does not block, so a shard thread may call it. */
    public boolean[] queryFilter(List<byte[]> keys) {
        StoreDirectory current = store;
        if (current != null) {
            return current.history().queryFilter(keys);
        }
        boolean[] matches = new boolean[keys.size()];
        Arrays.fill(matches, true);
        return matches;
    }

    /** Returns the value of each key, or null where it is absent. Never waits for a checkpoint or a transfer. */
    public List<byte @Nullable []> readRecords(List<byte[]> keys) throws IOException {
        return callWithLock(storeLock.readLock(), current -> current.history().readRecords(keys));
    }

    /** Never waits for a checkpoint or a transfer. */
    @Override
    public void scanRecords(RecordScan scan) throws IOException {
        callWithLock(storeLock.readLock(), current -> {
            current.history().scanEvents(scan);
            return true;
        });
    }

    /** Loads the dictionaries before a checkpoint needs them, so that lookups take fewer reads. Lookups continue. */
    public void loadDictionaries() throws IOException {
        callWithLock(updateLock, current -> {
            current.history().loadDictionaries();
            return true;
        });
    }

    /**
     * Adds {@code cut}, which holds the changes since the previous checkpoint, atomically and durably. Does nothing if
     * the store is already at or beyond {@code point}, as it is after a newer checkpoint was received.
     */
    public void writeCheckpoint(RecoveryPoint point, CheckpointCut cut) throws IOException {
        runUpdate(current -> {
            if (point.index() > manifest.getIndex()) {
                Manifest next = current.prepareWindows(manifest, point, cut, context.writePacer());
                current.history()
                        .appendRecords(
                                cut.records(), cut.recordExpiry(), state -> commitFiles(next.withHistory(state)));
            }
            return true;
        });
        sender.deleteExpiredSnapshot();
        receiver.deleteExpiredFiles();
    }

    /**
     * Runs one step of a merge of the index or of a compaction of key state, and returns false if none is due. Lookups
     * continue throughout, and checkpoints wait only for its end. After an exception the store has the same content.
     */
    public boolean tryRunMaintenance() throws IOException {
        StoreDirectory started = store;
        if (started == null || hasDamage) {
            return false;
        }
        HistoryUpdate update;
        try {
            update = started.history().prepareMaintenance();
        } catch (IOException failure) {
            // The update deletes the partial files. A failure of a store that has been replaced is none of this one.
            return started.equals(store)
                    && runUpdate(current -> {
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
            runUpdate(current -> {
                // Closing it here lets this update delete its files.
                try (update) {
                    if (current.equals(started)) {
                        update.applyUpdate(state -> commitFiles(manifest.withHistory(state)));
                    }
                }
                return true;
            });
        }
        return true;
    }

    /** Adds this store's figures to the sums in {@code counters}. Does not block. */
    public void addCounters(Map<String, Long> counters) {
        StoreDirectory current = store;
        if (current != null) {
            current.history().addCounters(counters);
            manifest.windowSegments()
                    .forEach(segment -> counters.merge("stored_window_bytes", segment.byteCount(), Long::sum));
        }
    }

    /** Serves one {@link #receiveCheckpoint} call of another replica. The caller sets timeouts and closes the streams. */
    public void sendCheckpoint(InputStream input, OutputStream output, Pacer pacer) throws IOException {
        runSend(() -> sender.sendSnapshot(input, output, pacer, this::createSnapshot));
    }

    /** Runs {@code send}, and verifies this store if either end has found the files damaged. */
    public void runSend(SnapshotSend send) throws IOException {
        boolean isIntact;
        try {
            isIntact = send.sendFiles();
        } catch (IOException failure) {
            if (!hasDamage && IoErrorKind.classifyFailure(failure).isDamage()) {
                verifyChecksums();
            }
            throw failure;
        }
        if (!isIntact) {
            verifyChecksums();
        }
    }

    /**
     * Returns a snapshot of the last checkpoint, which must be at {@code minimumIndex} or later. The caller passes it
     * to {@link #discardSnapshot} after use.
     */
    public CheckpointSnapshot linkCheckpoint(long minimumIndex) throws IOException {
        CheckpointSnapshot snapshot = createSnapshot(minimumIndex);
        if (snapshot == null) {
            throw new IOException("%s has no checkpoint at index=%s or later".formatted(paths.root(), minimumIndex));
        }
        return snapshot;
    }

    public ReplicaFlagFiles getFlagFiles() {
        return new ReplicaFlagFiles(paths.root());
    }

    public Pacer getTransferPacer() {
        return context.transferPacer();
    }

    /**
     * Copies and verifies the checkpoint of the replica that runs {@link #sendCheckpoint}, for {@link
     * #installReceived}. The store is unchanged. After an exception, the next call reuses the bytes received so far.
     *
     * @return false if the sender has no checkpoint at or after both {@code minimumIndex} and this store's
     */
    public boolean receiveCheckpoint(InputStream input, OutputStream output, long minimumIndex, Pacer pacer)
            throws IOException {
        long requiredIndex = Math.max(Math.max(0, minimumIndex), manifest.getIndex());
        // A copy that replaces a checkpoint may use the reserve, because it frees the older files.
        long reserveBytes = getCheckpoint() == null ? DiskReserve.computeBytes(Files.getFileStore(paths.root())) : 0;
        CheckpointSnapshot own = hasDamage ? null : createSnapshot(0);
        try {
            return receiver.receiveSnapshot(
                    input,
                    output,
                    requiredIndex,
                    reserveBytes,
                    own,
                    pacer,
                    copiedNames -> verifyIncoming(copiedNames::contains));
        } finally {
            if (own != null) {
                discardQuietly(own.directory());
            }
        }
    }

    @Override
    public void close() {
        updateLock.lock();
        try {
            replaceStore(null);
        } finally {
            updateLock.unlock();
        }
    }

    public boolean isClosed() {
        return openFailure == null && store == null;
    }

    /** Reads every file in full, without pacing, and records any damage. */
    public void verifyChecksums() throws IOException {
        try {
            verifyFiles(new Pacer(Long.MAX_VALUE));
        } catch (DamagedStoreException damage) {
            recordDamage(damage);
            throw damage;
        }
    }

    /**
     * Reads every file of the last checkpoint, and delays neither lookups nor later checkpoints. It does not record
     * damage of their content.
     *
     * @throws DamagedStoreException if a file is missing, unreadable or fails a checksum
     */
    public void verifyFiles(Pacer pacer) throws IOException {
        CheckpointSnapshot snapshot = createSnapshot(0);
        if (snapshot == null) {
            return;
        }
        try {
            FileVerifier.verifyChunks(paths.root().resolve(Manifest.FILE_NAME), pacer);
            FileVerifier.verifyFiles(snapshot.directory(), manifest.partition(), _ -> true, pacer);
        } catch (IOException failure) {
            throw IoErrorKind.translateFailure(snapshot.directory(), failure);
        } finally {
            discardSnapshot(snapshot);
        }
    }

    /** Returns whether damage has been found and neither repaired nor cleared. Does not block. */
    public boolean hasDamage() {
        return hasDamage;
    }

    /** Records damage that a scrub has found. */
    public void reportDamage(DamagedStoreException damage) {
        recordDamage(damage);
    }

    /**
     * Clears damage that only device errors have shown, if every file now verifies. Returns whether it has done so.
     *
     * @throws DamagedStoreException as {@link #verifyFiles} does
     */
    public boolean tryClearDeviceErrors(Pacer pacer) throws IOException {
        StoreDirectory current = store;
        long startReportCount;
        synchronized (damageLock) {
            if (current == null || !hasDamage || hasCorruption) {
                return false;
            }
            startReportCount = damageReportCount;
        }
        verifyFiles(pacer);
        synchronized (damageLock) {
            if (!hasDamage || damageReportCount != startReportCount) {
                return false;
            }
            Files.deleteIfExists(paths.getDamageMarker());
            current.history().clearFilterFailures();
            hasDamage = false;
            return true;
        }
    }

    /** Returns the directory whose files {@link #installIncoming} installs. */
    public Path getIncomingDirectory() {
        return paths.getIncoming();
    }

    /** The directory of a snapshot holds the last links to the files that were replaced since it was created. */
    public void discardSnapshot(CheckpointSnapshot snapshot) throws IOException {
        context.fileDeleter().discardPath(snapshot.directory());
    }

    /** Verifies the incoming files whose names {@code newNames} accepts, and replaces this store without loading them. */
    public void installIncoming(long minimumIndex, Predicate<String> newNames) throws IOException {
        verifyIncoming(newNames);
        installReceived(minimumIndex, _ -> true);
    }

    /**
     * Loads the verified incoming files, and only then replaces this store with them, atomically and durably. After an
     * exception the store is unchanged. It does not use {@link #callWithLock}, because damage in those files is not damage
     * of this store.
     *
     * @return the result of {@code loader}
     */
    public <T extends @Nullable Object> T installReceived(long minimumIndex, Loader<T> loader) throws IOException {
        int partition = manifest.partition();
        updateLock.lock();
        try {
            undoFailedUpdate();
            Manifest previous = manifest;
            long requiredIndex = Math.max(minimumIndex, previous.getIndex());
            long index = FileVerifier.readLogIndex(paths.getIncoming(), partition);
            if (index < requiredIndex) {
                throw new IOException(
                        "received checkpoint has index=%s, expected %s or more".formatted(index, requiredIndex));
            }
            List<Path> supersededPaths = new QuarantinedStores(partition, paths).listSuperseded(index);
            T result = loadAndCommit(moveIncoming(partition, previous.storeNumber() + 1), loader);
            synchronized (damageLock) {
                hasDamage = false;
                hasCorruption = false;
            }
            Stream.of(paths.getStore(previous.storeNumber()), paths.getDamageMarker())
                    .forEach(this::discardQuietly);
            supersededPaths.forEach(this::discardQuietly);
            return result;
        } finally {
            updateLock.unlock();
        }
    }

    private void verifyIncoming(Predicate<String> newNames) throws IOException {
        FileVerifier.verifyFiles(paths.getIncoming(), manifest.partition(), newNames, new Pacer(Long.MAX_VALUE));
    }

    /** The marker can be wrong: a device may have recovered, and release 0.2.0 also wrote it for intact files. */
    private void verifyRecordedDamage() {
        try {
            verifyChecksums();
            Files.delete(paths.getDamageMarker());
        } catch (IOException failure) {
            LOGGER.warn("{} remains: {}", paths.getDamageMarker(), failure.toString());
            hasDamage = true;
        }
    }

    private @Nullable CheckpointSnapshot createSnapshot(long minimumIndex) throws IOException {
        return this.<@Nullable CheckpointSnapshot>callWithLock(updateLock, current -> {
            if (manifest.checkpoint() == null || manifest.getIndex() < minimumIndex) {
                return null;
            }
            Path directory = paths.createOutgoing(context.random().nextLong());
            try {
                return CheckpointSnapshot.linkFiles(manifest, current.path(), directory, context.writePacer());
            } catch (IOException failure) {
                Directories.deleteRecursively(directory);
                throw failure;
            }
        });
    }

    /** Replacing the manifest is the only change to what release 0.1.0 would open, so a crash before it loses nothing. */
    private void migrateIfReleased(int partition) throws IOException {
        ReleasedManifest released = ReleasedManifest.findIn(paths.root(), partition);
        if (released != null) {
            Directories.syncPath(paths.root());
            paths.deleteObsoleteFiles(released.storeNumber());
            Directories.deleteRecursively(paths.getIncoming());
            ReleasedManifest.normalizeFileNames(paths.root());
            context.migrator()
                    .migrateStore(released, paths.getStore(released.storeNumber()), paths, released.storeNumber() + 1)
                    .writeTo(paths.root(), context.writePacer());
        }
    }

    /** Makes the incoming files the store {@code storeNumber}, and returns its manifest. */
    private Manifest moveIncoming(int partition, long storeNumber) throws IOException {
        Path incoming = paths.getIncoming();
        ReleasedManifest released = ReleasedManifest.findIn(incoming, partition);
        if (released != null) {
            Manifest migrated = context.migrator().migrateStore(released, incoming, paths, storeNumber);
            Directories.deleteRecursively(incoming);
            return migrated;
        }
        Manifest received = Manifest.readFrom(incoming, partition).withStoreNumber(storeNumber);
        Directories.deleteRecursively(paths.getStore(storeNumber));
        Directories.renameDurably(incoming, paths.getStore(storeNumber));
        return received;
    }

    private StoreDirectory openDirectory(Manifest content) throws IOException {
        StoreDirectory opened =
                StoreDirectory.openDirectory(paths.getStore(content.storeNumber()), content, context.history());
        try {
            deleteObsoleteFiles(opened, content);
            return opened;
        } catch (IOException failure) {
            opened.close();
            throw failure;
        }
    }

    private <T extends @Nullable Object> T loadAndCommit(Manifest next, Loader<T> loader) throws IOException {
        StoreDirectory opened = null;
        T result;
        try {
            opened = openDirectory(next);
            result = loader.loadCheckpoint(new ReceivedContent(opened, next));
            commitManifest(next);
        } catch (IOException failure) {
            if (opened != null) {
                opened.close();
            }
            undoFailedUpdate();
            context.fileDeleter().discardPath(paths.getStore(next.storeNumber()));
            throw failure;
        }
        replaceStore(opened);
        return result;
    }

    /** Like {@link #restoreManifest}, also if the store's files could not be opened. */
    private void undoFailedUpdate() throws IOException {
        if (openFailure == null) {
            restoreManifest(getOpenStore());
        } else if (!isManifestDurable) {
            commitManifest(manifest);
        }
    }

    /** A transfer may have succeeded by now, so a failure must not be reported as its failure. */
    private void discardQuietly(Path path) {
        try {
            context.fileDeleter().discardPath(path);
        } catch (IOException failure) {
            LOGGER.warn("Cannot delete {}", path, failure);
        }
    }

    /** Runs an action that may write files and commit them, and then deletes the files that are obsolete. */
    private boolean runUpdate(StoreAction<Boolean> action) throws IOException {
        return callWithLock(updateLock, current -> {
            restoreManifest(current);
            boolean result;
            try {
                result = action.applyTo(current);
            } catch (IOException failure) {
                try {
                    // Partial files must not keep the last free space from the WAL.
                    restoreManifest(current);
                    deleteObsoleteFiles(current, manifest);
                } catch (IOException cleanupFailure) {
                    failure.addSuppressed(cleanupFailure);
                }
                throw failure;
            }
            deleteObsoleteFiles(current, manifest);
            return result;
        });
    }

    private void deleteObsoleteFiles(StoreDirectory current, Manifest content) throws IOException {
        for (Path path : current.listObsoleteFiles(content)) {
            context.fileDeleter().discardPath(path);
        }
    }

    /** Commits a manifest that refers to new files. */
    private void commitFiles(Manifest next) throws IOException {
        Directories.syncPath(paths.getStore(next.storeNumber()));
        commitManifest(next);
    }

    private void commitManifest(Manifest next) throws IOException {
        isManifestDurable = false;
        next.writeTo(paths.root(), context.writePacer());
        isManifestDurable = true;
        manifest = next;
    }

    /** Undoes a failed update. A failed commit is undone first, before any file that it referred to is rewritten. */
    private void restoreManifest(StoreDirectory current) throws IOException {
        if (!isManifestDurable) {
            commitManifest(manifest);
        }
        current.history().discardPrepared();
    }

    private void replaceStore(@Nullable StoreDirectory next) {
        StoreDirectory previous = store;
        storeLock.writeLock().lock();
        try {
            store = next;
            openFailure = null;
        } finally {
            storeLock.writeLock().unlock();
        }
        if (previous != null) {
            previous.close();
        }
    }

    private StoreDirectory getOpenStore() throws IOException {
        DamagedStoreException damage = openFailure;
        if (damage != null) {
            throw new DamagedStoreException(String.valueOf(damage.getMessage()), damage);
        }
        if (store == null) {
            throw new IOException(paths.root() + " is closed");
        }
        return store;
    }

    private <T extends @Nullable Object> T callWithLock(Lock lock, StoreAction<T> action) throws IOException {
        lock.lock();
        try {
            return action.applyTo(getOpenStore());
        } catch (IOException failure) {
            IOException translated = IoErrorKind.translateFailure(paths.root(), failure);
            if (translated instanceof DamagedStoreException damage) {
                recordDamage(damage);
            }
            throw translated;
        } finally {
            lock.unlock();
        }
    }

    private void recordDamage(DamagedStoreException damage) {
        if (!hasDamage) {
            LOGGER.error(
                    "partition {} needs a copy from another replica: {}", manifest.partition(), damage.getMessage());
        }
        synchronized (damageLock) {
            hasDamage = true;
            hasCorruption |= IoErrorKind.classifyFailure(damage) != IoErrorKind.DEVICE_ERROR;
            damageReportCount++;
        }
        try {
            Files.write(paths.getDamageMarker(), new byte[0]);
            Directories.syncPath(paths.root());
        } catch (IOException failure) {
            damage.addSuppressed(failure);
        }
    }
}
