package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.IoErrorKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * The manifest of a partition and the open files that it lists, with the locks and the commit protocol through which every other
 * part of a {@link PartitionStore} uses them. Thread-safe.
 */
final class CommittedFiles implements AutoCloseable {
    private final PartitionPaths paths;
    private final StoreContext context;
    private final DamageRecord damageRecord;

    /** Serializes everything that reads or changes the set of files. Lookups do not take it. */
    private final Lock updateLock = new ReentrantLock();
    /** Keeps {@link #store} open during lookups. It is held exclusively only to assign that field. */
    private final ReadWriteLock storeLock = new ReentrantReadWriteLock();

    /** Null after {@link #close}, and while {@link #openFailure} is set. */
    private volatile @Nullable StoreDirectory store;

    /** Why the files that the manifest lists could not be opened, until a copy replaces them. */
    private volatile @Nullable DamagedStoreException openFailure;

    private volatile Manifest manifest;

    /** As of the last update, so that a shard thread that reads them does no work per file. */
    private volatile Map<String, Long> counters = Map.of();

    /** False from an attempt to replace the manifest until one succeeds; the disk may then hold either version. */
    private boolean isManifestDurable = true;

    interface StoreAction<T extends @Nullable Object> {
        T applyTo(StoreDirectory store) throws IOException;
    }

    interface Replacement<T extends @Nullable Object> {
        T replaceFiles(Manifest previous) throws IOException;
    }

    CommittedFiles(int partition, PartitionPaths paths, StoreContext context, DamageRecord damageRecord)
            throws IOException {
        this.paths = paths;
        this.context = context;
        this.damageRecord = damageRecord;
        manifest = Manifest.readFrom(paths.root(), partition);
        // A killed process may have renamed the manifest without syncing the directory.
        Directories.syncPath(paths.root());
        paths.deleteObsoleteFiles(manifest.storeNumber());
        try {
            replaceStore(openDirectory(manifest));
        } catch (DamagedStoreException damage) {
            openFailure = damage;
            damageRecord.recordDamage(damage);
        }
    }

    Manifest getManifest() {
        return manifest;
    }

    Map<String, Long> getCounters() {
        return counters;
    }

    /** Returns the open files, or null. Does not block, so a replacement may close them at any time. */
    @Nullable
    StoreDirectory findDirectory() {
        return store;
    }

    /** Runs a lookup or a scan. It never waits for a checkpoint or a transfer. */
    <T extends @Nullable Object> T runLookup(StoreAction<T> action) throws IOException {
        return callWithLock(storeLock.readLock(), action);
    }

    /** Runs an action that commits nothing, while the set of files stays unchanged. Lookups continue. */
    <T extends @Nullable Object> T runBetweenUpdates(StoreAction<T> action) throws IOException {
        return callWithLock(updateLock, action);
    }

    /** Runs an action that may write files and commit them, and then deletes the files that are obsolete. */
    boolean runUpdate(StoreAction<Boolean> action) throws IOException {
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
            counters = current.computeCounters(manifest);
            deleteObsoleteFiles(current, manifest);
            return result;
        });
    }

    /** Commits a manifest that refers to new files, within {@link #runUpdate}. */
    void commitFiles(Manifest next) throws IOException {
        Directories.syncPath(paths.getStore(next.storeNumber()));
        commitManifest(next);
    }

    /**
     * Runs an action that may call {@link #loadAndCommit}, also if the present files could not be opened. Damage that it finds
     * is not recorded, because it is damage of the new files.
     */
    <T extends @Nullable Object> T runReplacement(Replacement<T> action) throws IOException {
        updateLock.lock();
        try {
            undoFailedUpdate();
            return action.replaceFiles(manifest);
        } finally {
            updateLock.unlock();
        }
    }

    /** Replaces all files by those of {@code next}, once {@code loader} has accepted them. After an exception nothing has changed. */
    <T extends @Nullable Object> T loadAndCommit(Manifest next, CheckpointContent.Loader<T> loader) throws IOException {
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

    boolean isClosed() {
        return openFailure == null && store == null;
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

    /** Like {@link #restoreManifest}, also if the store's files could not be opened. */
    private void undoFailedUpdate() throws IOException {
        if (openFailure == null) {
            restoreManifest(getOpenStore());
        } else if (!isManifestDurable) {
            commitManifest(manifest);
        }
    }

    private void deleteObsoleteFiles(StoreDirectory current, Manifest content) throws IOException {
        for (Path path : current.listObsoleteFiles(content)) {
            context.fileDeleter().discardPath(path, content.purge().isRunning());
        }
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
        counters = next == null ? Map.of() : next.computeCounters(manifest);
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
                damageRecord.recordDamage(damage);
            }
            throw translated;
        } finally {
            lock.unlock();
        }
    }
}
