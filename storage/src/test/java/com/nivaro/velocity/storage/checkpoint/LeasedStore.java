package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.backup.DirectoryStore;
import com.nivaro.velocity.storage.backup.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** A directory that behaves like a bucket: each {@link #lockStore} takes the lock over, and requests can be delayed. */
final class LeasedStore implements ObjectStore {
    /** What other processes do while a request is delayed. */
    interface Action {
        void run() throws IOException;
    }

    private record Delay(String nameRegex, Action action) {}

    private final DirectoryStore store;
    private final List<String> deletedNames = new ArrayList<>();
    private volatile @Nullable Delay delay;
    private @Nullable Lock holder;

    LeasedStore(Path root) {
        store = new DirectoryStore(root);
    }

    /** Runs {@code action} before the next write or deletion of a name that matches {@code nameRegex}. */
    void delayNextRequest(String nameRegex, Action action) {
        delay = new Delay(nameRegex, action);
    }

    /** Executes each earlier deletion again, as a server does that receives an attempt which had timed out. */
    void repeatDeletions() throws IOException {
        for (String name : deletedNames) {
            store.deleteObject(name);
        }
    }

    @Override
    public String formatLocation(String name) {
        return store.formatLocation(name);
    }

    @Override
    public @Nullable Path findLocalPath(String name) {
        return null;
    }

    @Override
    public InputStream openObject(String name) throws IOException {
        return store.openObject(name);
    }

    @Override
    public SortedMap<String, Long> listObjects(String directory) throws IOException {
        return store.listObjects(directory);
    }

    @Override
    public SortedMap<String, Long> listObjectsAfter(String directory, String afterName, int maxCount)
            throws IOException {
        return store.listObjectsAfter(directory, afterName, maxCount);
    }

    @Override
    public @Nullable Identity findIdentity(String name) throws IOException {
        return store.findIdentity(name);
    }

    @Override
    public void writeObject(String name, Content content) throws IOException {
        applyDelay(name);
        store.writeObject(name, content);
    }

    @Override
    public boolean tryCreateObject(String name, byte[] content) throws IOException {
        applyDelay(name);
        return store.tryCreateObject(name, content);
    }

    @Override
    public void deleteObject(String name) throws IOException {
        applyDelay(name);
        store.deleteObject(name);
        deletedNames.add(name);
    }

    @Override
    public void deleteUnfinishedWrites() {}

    @Override
    public Lock lockStore() {
        holder = new Lock() {
            @Override
            public void requireHeld() throws IOException {
                if (!equals(holder)) {
                    throw new IOException("the lock was taken over");
                }
            }

            @Override
            public boolean canExpire() {
                return true;
            }

            @Override
            public void close() {}
        };
        return holder;
    }

    @Override
    public void close() {}

    private void applyDelay(String name) throws IOException {
        Delay current = delay;
        if (current != null && name.matches(current.nameRegex)) {
            delay = null;
            current.action.run();
        }
    }
}
