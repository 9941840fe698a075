package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.DiskReserve;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable state of one partition as of its last checkpoint. Thread-safe. Calls block, except where noted.
 *
 * <p>Every call may be repeated after an {@link IOException}: an attempt writes new files, so a failed fsync leaves
 * nothing in doubt. After a {@link DamagedStoreException} the store needs {@link #receiveCheckpoint}.
 */
public final class PartitionStore implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionStore.class);

    private final PartitionPaths paths;
    private final Options rocksOptions;
    private final Pacer writePacer;
    private final Pacer transferPacer;
    private final DeferredFileDeleter fileDeleter;
    private final LongSupplier filterLimitBytes;
    private final boolean wasDamaged;
    private final CheckpointSender sender;
    private final CheckpointReceiver receiver;

    /** Serializes everything that reads or changes the set of files. Lookups do not take it. */
    private final Lock updateLock = new ReentrantLock();
    /** Keeps {@link #store} open during lookups. It is held exclusively only to assign that field. */
    private final ReadWriteLock storeLock = new ReentrantReadWriteLock();

    private @Nullable StoreDirectory store;
    private volatile Manifest manifest;
    private volatile boolean hasDamage;
    /** False from an attempt to replace the manifest until one succeeds; the disk may then hold either version. */
    private boolean isManifestDurable = true;

    /** The running purge of {@link #store}. Guarded by {@link #updateLock}. */
    private @Nullable StorePurge purge;

    /** That of the last checkpoint that shortened a retention. Guarded by {@link #updateLock}. */
    private @Nullable RecordExpiry shortenedExpiry;

    private interface StoreAction<T extends @Nullable Object> {
        T applyTo(StoreDirectory store) throws IOException;
    }

    PartitionStore(
            int partition,
            PartitionPaths paths,
            Options rocksOptions,
            Pacer writePacer,
            Pacer transferPacer,
            DeferredFileDeleter fileDeleter,
            LongSupplier filterLimitBytes,
            boolean wasDamaged)
            throws IOException {
        this.paths = paths;
        this.rocksOptions = rocksOptions;
        this.writePacer = writePacer;
        this.transferPacer = transferPacer;
        this.fileDeleter = fileDeleter;
        this.filterLimitBytes = filterLimitBytes;
        this.wasDamaged = wasDamaged;
        if (Files.exists(paths.getDamageMarker())) {
            throw new DamagedStoreException(paths.getDamageMarker() + " records damage that an earlier process found");
        }
        manifest = Manifest.readFrom(paths.root(), partition);
        // A killed process may have renamed the manifest without syncing the directory.
        Directories.syncPath(paths.root());
        paths.deleteObsoleteFiles(manifest);
        sender = new CheckpointSender(fileDeleter::discardPath);
        receiver = new CheckpointReceiver(paths.getIncoming());
        store = StoreDirectory.openDirectory(
                paths.getStore(manifest), manifest, rocksOptions, writePacer, fileDeleter, filterLimitBytes);
    }

    /** Returns whether opening found damage and reset the partition to empty. */
    public boolean wasDamaged() {
        return wasDamaged;
    }

    /** Returns the last checkpoint, or null if there is none. Does not block. */
    public @Nullable StoredCheckpoint getCheckpoint() {
        return manifest.checkpoint();
    }

    /** Passes the chunks of all unexpired window segments to {@code consumer}, oldest first. */
    public void replayWindowChunks(Consumer<byte[]> consumer) throws IOException {
        callWithLock(updateLock, current -> {
            current.replayWindowChunks(manifest, consumer);
            return true;
        });
    }

    /** Records that the metadata or a window chunk cannot be decoded, so that the next open resets the partition. */
    public DamagedStoreException recordMalformedContent(MalformedDataException cause) {
        var damage = new DamagedStoreException(paths.root() + " has malformed content: " + cause.getMessage(), cause);
        recordDamage(damage);
        return damage;
    }

    /**
     * Returns false only for keys that no checkpoint has stored; about 0.1% of absent keys get true. Does not block or
     * read the disk, so a shard thread may call it.
     */
    public boolean[] queryFilter(List<byte[]> keys) {
        if (storeLock.readLock().tryLock()) {
            try {
                if (store != null) {
                    return store.queryFilter(keys);
                }
            } finally {
                storeLock.readLock().unlock();
            }
        }
        boolean[] matches = new boolean[keys.size()];
        Arrays.fill(matches, true);
        return matches;
    }

    /** Returns the value of each key, or null where it is absent. Never waits for a checkpoint or a transfer. */
    public List<byte @Nullable []> readRecords(List<byte[]> keys) throws IOException {
        return callWithLock(storeLock.readLock(), current -> current.readRecords(keys));
    }

    /** Never waits for a checkpoint or a transfer. */
    public void scanRecords(RecordScan scan) throws IOException {
        callWithLock(storeLock.readLock(), current -> {
            current.getDatabase().scanRecords(scan);
            return true;
        });
    }

    /**
     * Adds {@code cut}, which holds the changes since the previous checkpoint, atomically and durably. Does nothing if
     * the store is already at or beyond {@code point}, as it is after a newer checkpoint was received.
     */
    public void writeCheckpoint(RecoveryPoint point, CheckpointCut cut) throws IOException {
        callWithLock(updateLock, current -> {
            completeCheckpoint(current);
            if (point.index() > manifest.getIndex()) {
                try {
                    commitManifest(current.prepareCheckpoint(manifest, point, cut));
                } catch (IOException failure) {
                    if (IoErrorKind.classifyFailure(failure) == IoErrorKind.NO_SPACE) {
                        // Discards the partial files, so that they do not keep the last free space from the WAL.
                        completeCheckpoint(current);
                    }
                    throw failure;
                }
                if (cut.recordExpiry().isRetentionShortened()) {
                    // A purge with the longer retention would replace the purge time that is now due.
                    purge = null;
                    shortenedExpiry = cut.recordExpiry();
                }
                if (purge != null && manifest.recordSequence() == manifest.sequence()) {
                    purge.addCheckpoint(current.getRecordFile(manifest.sequence()));
                }
                completeCheckpoint(current);
            }
            return true;
        });
        sender.deleteExpiredSnapshot();
        receiver.deleteExpiredFiles();
    }

    /** Returns whether {@link #purgeRecords} is due. Does not block. */
    public boolean isPurgeDue(RecordExpiry expiry) {
        return expiry.logTime() >= manifest.purgeTime();
    }

    /**
     * Replaces this store, atomically and durably, with a copy that lacks the expired records. Lookups continue
     * throughout, and checkpoints wait only for the last step. After an exception the store has the same content.
     *
     * @param expiry that of a checkpoint which this store has written
     */
    public void purgeRecords(RecordExpiry expiry) throws IOException {
        Path directory = Files.createTempDirectory(paths.root(), "purge-");
        try (StorePurge started = callWithLock(updateLock, current -> {
            completeCheckpoint(current);
            RecordExpiry latest =
                    shortenedExpiry != null && shortenedExpiry.logTime() >= expiry.logTime() ? shortenedExpiry : expiry;
            purge = new StorePurge(current, directory, rocksOptions, latest, transferPacer, filterLimitBytes);
            return purge;
        })) {
            started.copyDatabase();
            started.copyCheckpoints();
            started.copyCheckpoints();
            installPurge(started);
        } catch (DamagedStoreException damage) {
            // Throws if the damage is in the files that this store shares with the purge.
            verifyChecksums();
            throw new IOException("the copy in %s is damaged".formatted(directory), damage);
        } finally {
            endPurge();
            fileDeleter.discardPath(directory);
        }
    }

    /** Serves one {@link #receiveCheckpoint} call of another replica. The caller sets timeouts and closes the streams. */
    public void sendCheckpoint(InputStream input, OutputStream output, Pacer pacer) throws IOException {
        if (!sender.sendSnapshot(input, output, pacer, this::createSnapshot)) {
            verifyChecksums();
        }
    }

    /**
     * Returns a directory of hard links to the files of the last checkpoint, which must be at {@code minimumIndex} or
     * later. The caller passes it to {@link #discardSnapshot} after use.
     */
    public Path linkCheckpoint(long minimumIndex) throws IOException {
        CheckpointSender.Snapshot snapshot = createSnapshot(minimumIndex);
        if (snapshot == null) {
            throw new IOException("%s has no checkpoint at index=%s or later".formatted(paths.root(), minimumIndex));
        }
        return snapshot.directory();
    }

    public Pacer getTransferPacer() {
        return transferPacer;
    }

    /**
     * Replaces this store, atomically and durably, with the checkpoint of the replica that runs {@link
     * #sendCheckpoint}. After an exception the store is unchanged, and the next call reuses the bytes received so far.
     *
     * @return the new checkpoint, or null if the sender has none at or after both {@code minimumIndex} and this store's
     */
    public @Nullable StoredCheckpoint receiveCheckpoint(
            InputStream input, OutputStream output, long minimumIndex, Pacer pacer) throws IOException {
        long requiredIndex = Math.max(Math.max(0, minimumIndex), manifest.getIndex());
        // A copy that replaces a checkpoint may use the reserve, because it frees the older files.
        long reserveBytes = getCheckpoint() == null ? DiskReserve.computeBytes(Files.getFileStore(paths.root())) : 0;
        boolean isInstalled = receiver.receiveSnapshot(
                input, output, requiredIndex, reserveBytes, pacer, () -> installIncoming(requiredIndex));
        return isInstalled ? getCheckpoint() : null;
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

    /** Reads every file in full, without pacing. */
    public void verifyChecksums() throws IOException {
        callWithLock(updateLock, current -> {
            current.verifyChecksums(manifest);
            CheckpointSender.Snapshot snapshot = createSnapshot(0);
            if (snapshot != null) {
                try {
                    verifyStructure(snapshot);
                } finally {
                    discardSnapshot(snapshot.directory());
                }
            }
            return true;
        });
    }

    /** Returns whether damage has been found since the last {@link #receiveCheckpoint}. Does not block. */
    public boolean hasDamage() {
        return hasDamage;
    }

    /** Reports damage that a scrub has found. It is not stored, because the next open would discard the intact rest. */
    public void reportDamage() {
        hasDamage = true;
    }

    /** Verifies the files that only the next start would read. Records no damage. */
    void verifyStructure(CheckpointSender.Snapshot snapshot) throws IOException {
        FileVerifier.verifyStructure(snapshot.directory(), manifest.partition());
        updateLock.lock();
        try {
            getOpenStore();
            RecordDatabase.verifyCurrentFile(paths.getStore(manifest).resolve(RecordDatabase.DIRECTORY_NAME));
        } finally {
            updateLock.unlock();
        }
    }

    /** Returns the directory whose files {@link #installIncoming} installs. */
    public Path getIncomingDirectory() {
        return paths.getIncoming();
    }

    CheckpointSender.@Nullable Snapshot createSnapshot(long minimumIndex) throws IOException {
        return this.<CheckpointSender.@Nullable Snapshot>callWithLock(updateLock, current -> {
            if (manifest.checkpoint() == null || manifest.getIndex() < minimumIndex) {
                return null;
            }
            completeCheckpoint(current);
            Path directory = paths.createOutgoing();
            try {
                current.linkFiles(manifest, directory);
                manifest.writeTo(directory, writePacer);
            } catch (IOException failure) {
                Directories.deleteRecursively(directory);
                throw failure;
            }
            return new CheckpointSender.Snapshot(directory, manifest.getIndex());
        });
    }

    /** The directory of a snapshot holds the last links to the files that were replaced since it was created. */
    public void discardSnapshot(Path directory) throws IOException {
        fileDeleter.discardPath(directory);
    }

    /** Does not use {@link #callWithLock}, because damage in the received files is not damage of this store. */
    public void installIncoming(long minimumIndex) throws IOException {
        updateLock.lock();
        try {
            getOpenStore();
            restoreManifest();
            Manifest previous = manifest;
            Manifest next = Manifest.readFrom(paths.getIncoming(), previous.partition())
                    .withStoreNumber(previous.storeNumber() + 1);
            long requiredIndex = Math.max(minimumIndex, previous.getIndex());
            if (next.getIndex() < requiredIndex) {
                throw new IOException("received checkpoint has index=%s, expected %s or more"
                        .formatted(next.getIndex(), requiredIndex));
            }
            Directories.deleteRecursively(paths.getStore(next));
            Directories.renameDurably(paths.getIncoming(), paths.getStore(next));
            replaceStore(openAndCommit(next, true));
            hasDamage = false;
            deleteReplacedFiles(previous);
        } finally {
            updateLock.unlock();
        }
    }

    private void endPurge() {
        updateLock.lock();
        try {
            purge = null;
        } finally {
            updateLock.unlock();
        }
    }

    /** Does nothing if the store was closed or replaced since the purge began. */
    private void installPurge(StorePurge started) throws IOException {
        updateLock.lock();
        try {
            if (started.equals(purge)) {
                completeCheckpoint(getOpenStore());
                Manifest previous = manifest;
                // Verifying the copy would hold up checkpoints for as long as it takes to read it.
                replaceStore(openAndCommit(started.completeStore(previous, paths), false));
                fileDeleter.discardPath(paths.getStore(previous));
            }
        } finally {
            updateLock.unlock();
        }
    }

    private StoreDirectory openAndCommit(Manifest next, boolean verifiesRecords) throws IOException {
        StoreDirectory opened = null;
        try {
            opened = StoreDirectory.openDirectory(
                    paths.getStore(next), next, rocksOptions, writePacer, fileDeleter, filterLimitBytes);
            if (verifiesRecords) {
                opened.getDatabase().verifyChecksums();
            }
            commitManifest(next);
            return opened;
        } catch (IOException failure) {
            if (opened != null) {
                opened.close();
            }
            restoreManifest();
            fileDeleter.discardPath(paths.getStore(next));
            throw failure;
        }
    }

    /** The transfer has succeeded by now, so a failure must not be reported as its failure. */
    private void deleteReplacedFiles(Manifest previous) {
        try {
            fileDeleter.discardPath(paths.getStore(previous));
            fileDeleter.discardPath(paths.getQuarantine());
            Files.deleteIfExists(paths.getDamageMarker());
        } catch (IOException failure) {
            LOGGER.warn("Cannot delete the replaced files of {}", paths.root(), failure);
        }
    }

    private void commitManifest(Manifest next) throws IOException {
        isManifestDurable = false;
        next.writeTo(paths.root(), writePacer);
        isManifestDurable = true;
        manifest = next;
    }

    /** Undoes a failed commit, which must happen before any file that it referred to is deleted or rewritten. */
    private void restoreManifest() throws IOException {
        if (!isManifestDurable) {
            commitManifest(manifest);
        }
    }

    private void completeCheckpoint(StoreDirectory current) throws IOException {
        restoreManifest();
        if (current.getDatabase().needsReopening()) {
            storeLock.writeLock().lock();
            try {
                current.getDatabase().reopenDatabase();
            } finally {
                storeLock.writeLock().unlock();
            }
        }
        current.completeCheckpoint(manifest);
    }

    private void replaceStore(@Nullable StoreDirectory next) {
        purge = null;
        StoreDirectory previous = store;
        storeLock.writeLock().lock();
        try {
            store = next;
        } finally {
            storeLock.writeLock().unlock();
        }
        if (previous != null) {
            previous.close();
        }
    }

    private StoreDirectory getOpenStore() throws IOException {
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
        hasDamage = true;
        if (IoErrorKind.classifyFailure(damage) == IoErrorKind.DEVICE_ERROR) {
            // The device may recover, and the next open would then discard intact files.
            return;
        }
        try {
            Files.write(paths.getDamageMarker(), new byte[0]);
            Directories.syncPath(paths.root());
        } catch (IOException failure) {
            damage.addSuppressed(failure);
        }
    }
}
