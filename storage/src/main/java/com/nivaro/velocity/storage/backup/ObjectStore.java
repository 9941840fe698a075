package com.nivaro.velocity.storage.backup;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A directory, or a prefix of a bucket. A name is a relative path. Every write is atomic, and is durable and visible to all
 * readers when its method returns. Implementations are thread-safe.
 */
public interface ObjectStore extends Closeable {
    /** Writes the content of an object. */
    interface Content {
        void writeTo(OutputStream output) throws IOException;
    }

    /** Excludes other writers until it is closed. */
    interface Lock extends Closeable {
        /** Throws if another writer has taken the lock over. */
        void requireHeld() throws IOException;

        /** Returns whether this is a lease, so that a request of its holder can take effect after a takeover. */
        boolean canExpire();
    }

    /**
     * What the store itself knows about an object, and so what copying cannot preserve.
     *
     * @param fileId differs between an object and a copy of it, also under the same name
     * @param versionId also changes with the content, the attributes and the number of links
     */
    record Identity(String fileId, String versionId) {}

    /** Returns the path or URL of {@code name} for messages. The empty name is that of the store. */
    String formatLocation(String name);

    /** Returns the file or directory that holds {@code name} unchanged, or null if this store has none. */
    @Nullable
    Path findLocalPath(String name);

    /** Throws {@link java.nio.file.NoSuchFileException} if the object is absent. The stream never ends early. */
    InputStream openObject(String name) throws IOException;

    /** Returns the size of each object directly in {@code directory}, by the last part of its name. */
    SortedMap<String, Long> listObjects(String directory) throws IOException;

    /** Like {@link #listObjects}, but returns only the first {@code maxCount} of those whose names follow {@code afterName}. */
    SortedMap<String, Long> listObjectsAfter(String directory, String afterName, int maxCount) throws IOException;

    /** Returns null if the object is absent. It may read the object, which must be small. */
    @Nullable
    Identity findIdentity(String name) throws IOException;

    /** Creates or replaces an object. If {@code content} throws, nothing changes. */
    void writeObject(String name, Content content) throws IOException;

    /** Creates an object, or returns false if {@code name} exists. Of concurrent calls, at most one succeeds. */
    boolean tryCreateObject(String name, byte[] content) throws IOException;

    /** Does nothing if the object is absent. */
    void deleteObject(String name) throws IOException;

    /** Returns why the content of an object that has been deleted since the last call is still stored, or null. */
    default @Nullable String takeDeletionWarning() {
        return null;
    }

    /** Frees the space of the {@link #writeObject} calls that a killed process has left. Needs the lock. */
    void deleteUnfinishedWrites() throws IOException;

    /** Throws if another running process holds the lock. */
    Lock lockStore() throws IOException;

    default byte[] readObject(String name) throws IOException {
        try (InputStream input = openObject(name)) {
            return input.readAllBytes();
        }
    }
}
