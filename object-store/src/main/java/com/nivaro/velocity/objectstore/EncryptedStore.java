package com.nivaro.velocity.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nivaro.velocity.storage.backup.ObjectStore;
import com.nivaro.velocity.storage.backup.ObjectStoreException;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and authenticates every object of another store, with its name as associated data. One plain object, the marker,
 * names the format and the key, so that a store never holds objects of two keys.
 */
public final class EncryptedStore implements ObjectStore {
    private static final String MARKER_NAME = "encryption";
    private static final String MARKER_PREFIX = "version=1 algorithm=AES256_GCM_HKDF_64KB key_fingerprint=";

    private final ObjectStore store;
    private final EncryptionKey key;
    private volatile boolean hasMarker;

    private EncryptedStore(ObjectStore store, EncryptionKey key) {
        this.store = store;
        this.key = key;
    }

    /** Returns {@code store} itself if {@code key} is null. Throws if its marker asks for another key. */
    public static ObjectStore applyKey(ObjectStore store, @Nullable EncryptionKey key) throws IOException {
        if (key == null) {
            if (findMarker(store) != null) {
                throw new IOException(
                        "%s is encrypted; give its key with --key-file".formatted(store.formatLocation("")));
            }
            return store;
        }
        var encrypted = new EncryptedStore(store, key);
        encrypted.checkMarker();
        return encrypted;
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
        InputStream ciphertext = new CiphertextStream(store.openObject(name), name);
        try {
            return new PlaintextStream(key.getCipher().newDecryptingStream(ciphertext, name.getBytes(UTF_8)), name);
        } catch (GeneralSecurityException failure) {
            ciphertext.close();
            throw new IOException("cannot decrypt " + formatLocation(name), failure);
        }
    }

    @Override
    public SortedMap<String, Long> listObjects(String directory) throws IOException {
        return listObjectsAfter(directory, "", Integer.MAX_VALUE);
    }

    @Override
    public SortedMap<String, Long> listObjectsAfter(String directory, String afterName, int maxCount)
            throws IOException {
        SortedMap<String, Long> sizeByName = new TreeMap<>(store.listObjectsAfter(directory, afterName, maxCount));
        sizeByName.replaceAll((_, size) -> Math.max(0, key.computePlaintextBytes(size)));
        return sizeByName;
    }

    @Override
    public @Nullable Identity findIdentity(String name) throws IOException {
        return store.findIdentity(name);
    }

    @Override
    public void writeObject(String name, Content content) throws IOException {
        createMarker();
        store.writeObject(name, output -> encryptContent(name, content, output));
    }

    @Override
    public boolean tryCreateObject(String name, byte[] content) throws IOException {
        createMarker();
        var ciphertext = new ByteArrayOutputStream(content.length + content.length / 1024 + 1024);
        encryptContent(name, output -> output.write(content), ciphertext);
        return store.tryCreateObject(name, ciphertext.toByteArray());
    }

    @Override
    public void deleteObject(String name) throws IOException {
        store.deleteObject(name);
    }

    @Override
    public @Nullable String takeDeletionWarning() {
        return store.takeDeletionWarning();
    }

    @Override
    public void deleteUnfinishedWrites() throws IOException {
        store.deleteUnfinishedWrites();
    }

    @Override
    public Lock lockStore() throws IOException {
        createMarker();
        return store.lockStore();
    }

    @Override
    public void close() throws IOException {
        store.close();
    }

    private static @Nullable String findMarker(ObjectStore store) throws IOException {
        try {
            return new String(store.readObject(MARKER_NAME), UTF_8).strip();
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    private void checkMarker() throws IOException {
        String marker = findMarker(store);
        if (marker != null && !marker.equals(MARKER_PREFIX + key.getFingerprint())) {
            throw new IOException("%s was encrypted with another key or format: its object `%s` differs from `%s`"
                    .formatted(formatLocation(""), MARKER_NAME, MARKER_PREFIX + key.getFingerprint()));
        }
        hasMarker = marker != null;
    }

    private synchronized void createMarker() throws IOException {
        if (hasMarker) {
            return;
        }
        try (Lock _ = store.lockStore()) {
            checkMarker();
            if (!hasMarker) {
                if (store.listObjects("").keySet().stream()
                        .anyMatch(name -> name.equals("sources") || name.endsWith(".backup"))) {
                    throw new IOException("%s holds backups that are not encrypted; use a new target with --key-file"
                            .formatted(formatLocation("")));
                }
                store.writeObject(
                        MARKER_NAME,
                        output -> output.write((MARKER_PREFIX + key.getFingerprint() + "\n").getBytes(UTF_8)));
                hasMarker = true;
            }
        }
    }

    private void encryptContent(String name, Content content, OutputStream output) throws IOException {
        // The store commits the object, so the cipher must not close its stream.
        OutputStream unclosable = new FilterOutputStream(output) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                out.write(bytes, offset, length);
            }

            @Override
            public void close() {}
        };
        try {
            OutputStream plaintext = key.getCipher().newEncryptingStream(unclosable, name.getBytes(UTF_8));
            content.writeTo(plaintext);
            plaintext.close();
        } catch (GeneralSecurityException failure) {
            throw new IOException("cannot encrypt " + formatLocation(name), failure);
        }
    }

    /** Translates the failures of the stream that it reads. */
    private abstract static class TranslatingStream extends FilterInputStream {
        TranslatingStream(InputStream source) {
            super(source);
        }

        abstract IOException translateFailure(IOException failure);

        @Override
        public int read() throws IOException {
            byte[] single = new byte[1];
            return readNBytes(single, 0, 1) == 1 ? Byte.toUnsignedInt(single[0]) : -1;
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            try {
                return in.read(target, offset, length);
            } catch (ObjectStoreException failure) {
                throw failure;
            } catch (IOException failure) {
                throw translateFailure(failure);
            }
        }
    }

    /** Distinguishes the errors of the store, which say nothing about the bytes, from those of the cipher. */
    private final class CiphertextStream extends TranslatingStream {
        private final String name;

        CiphertextStream(InputStream stored, String name) {
            super(stored);
            this.name = name;
        }

        @Override
        IOException translateFailure(IOException failure) {
            return new ObjectStoreException(
                    "cannot read %s: %s".formatted(formatLocation(name), failure.getMessage()), failure);
        }
    }

    /** Tink's messages name no object, and describe its internal state. Only the marker proves that the key is right. */
    private final class PlaintextStream extends TranslatingStream {
        private final String name;

        PlaintextStream(InputStream decrypted, String name) {
            super(decrypted);
            this.name = name;
        }

        @Override
        IOException translateFailure(IOException failure) {
            String prefix = formatLocation(name) + " cannot be decrypted: it is ";
            return hasMarker
                    ? new DamagedStoreException(prefix + "damaged", failure)
                    : new ObjectStoreException(prefix + "not encrypted, or has another key", failure);
        }
    }
}
