package com.nivaro.velocity.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.backup.ObjectStore;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Proves that no cut has followed a given one, and that this target is no copy. The object of each cut carries a token: a
 * hash of the store's identities of the marker, and of the nonce in one of two slots. The follower replaces the nonce of
 * the previous cut before it reports the next. A copy of a nonce has another identity, so an old token never matches again.
 */
public record TargetProof(ObjectStore store) {
    static final int NO_SLOT = -1;

    /** Is written once. */
    private static final String MARKER_NAME = "follower/marker";

    /** Holds the {@code fileId} that the marker had when a writer adopted the target. */
    private static final String MARKER_ID_NAME = "follower/marker-id";

    private static final List<String> NONCE_NAMES = List.of("follower/nonce-0", "follower/nonce-1");

    private record Nonce(long sequence, String annotation) {}

    /** Returns the slot whose nonce has {@code token}, or {@link #NO_SLOT}. */
    int findSlot(long token) throws IOException {
        Map<String, ObjectStore.Identity> identities = new ConcurrentHashMap<>();
        List<String> names = List.of(MARKER_NAME, NONCE_NAMES.get(0), NONCE_NAMES.get(1));
        ParallelTasks.runForEach(names, names.size(), name -> {
            ObjectStore.Identity identity = store.findIdentity(name);
            if (identity != null) {
                identities.put(name, identity);
            }
        });
        ObjectStore.Identity marker = identities.get(MARKER_NAME);
        for (int slot = 0; marker != null && slot < NONCE_NAMES.size(); slot++) {
            ObjectStore.Identity nonce = identities.get(NONCE_NAMES.get(slot));
            if (nonce != null && computeToken(marker.fileId(), nonce) == token) {
                return slot;
            }
        }
        return NO_SLOT;
    }

    /** Returns the token of the nonce in {@code slot}, or one that never matches if that is absent. */
    public long readToken(String markerId, int slot) throws IOException {
        ObjectStore.Identity nonce = store.findIdentity(NONCE_NAMES.get(slot));
        return nonce == null ? UUID.randomUUID().getLeastSignificantBits() : computeToken(markerId, nonce);
    }

    /**
     * Invalidates the token of {@code slot} for ever.
     *
     * @param sequence that of an object of the log
     * @param annotation for {@link #readAnnotation}, without spaces
     */
    public void replaceNonce(int slot, long sequence, String annotation) throws IOException {
        String text = sequence + " " + UUID.randomUUID() + " " + annotation;
        writeText(NONCE_NAMES.get(slot), text + " " + computeChecksum(text));
    }

    /** Leaves no cut provable, even if the log loses its objects from {@code sequence}. The annotation stays. */
    public void replaceAllNonces(long sequence) throws IOException {
        String annotation = readAnnotation();
        for (int slot = 0; slot < NONCE_NAMES.size(); slot++) {
            replaceNonce(slot, sequence, annotation);
        }
    }

    /** Returns a sequence number that is normally near the end of the log, or 1. */
    long readSequenceHint() throws IOException {
        return readNonce(NONCE_NAMES.getFirst()).sequence;
    }

    /** Returns that of the newest intact nonce, or an empty text. */
    public String readAnnotation() throws IOException {
        List<Nonce> nonces = new CopyOnWriteArrayList<>();
        ParallelTasks.runForEach(NONCE_NAMES, NONCE_NAMES.size(), name -> nonces.add(readNonce(name)));
        return Collections.max(nonces, Comparator.comparingLong(Nonce::sequence)).annotation;
    }

    /** Returns whether a writer has adopted other files than these. No writer has adopted an archive of release 0.4.0. */
    public boolean isCopy() throws IOException {
        String adoptedId = findText(MARKER_ID_NAME);
        return adoptedId != null && !adoptedId.equals(findMarkerId());
    }

    /** Makes {@link #isCopy} false for these files, and true for copies of them. Returns the marker's id. */
    public String adoptTarget() throws IOException {
        String markerId = findMarkerId();
        if (markerId == null) {
            var _ = store.tryCreateObject(
                    MARKER_NAME, UUID.randomUUID().toString().getBytes(UTF_8));
            markerId = findMarkerId();
        }
        if (markerId == null) {
            throw new NoSuchFileException(store.formatLocation(MARKER_NAME));
        }
        writeText(MARKER_ID_NAME, markerId);
        return markerId;
    }

    public @Nullable String findMarkerId() throws IOException {
        ObjectStore.Identity marker = store.findIdentity(MARKER_NAME);
        return marker == null ? null : marker.fileId();
    }

    private static long computeToken(String markerId, ObjectStore.Identity nonce) {
        String text = String.join("\n", markerId, nonce.fileId(), nonce.versionId());
        return LittleEndian.getLong(Hashes.computeSha256(text.getBytes(UTF_8)), 0);
    }

    private static String computeChecksum(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return Integer.toHexString(Hashes.computeCrc32c(bytes, bytes.length));
    }

    /** One that is absent or damaged counts as that of the first object. */
    private Nonce readNonce(String name) throws IOException {
        List<String> parts =
                List.of(Objects.requireNonNullElse(findText(name), "").split(" ", -1));
        return parts.size() == 4 && parts.getLast().equals(computeChecksum(String.join(" ", parts.subList(0, 3))))
                ? new Nonce(Long.parseLong(parts.getFirst()), parts.get(2))
                : new Nonce(1, "");
    }

    private void writeText(String name, String text) throws IOException {
        store.writeObject(name, output -> output.write(text.getBytes(UTF_8)));
    }

    /** Returns null if the object is absent, and an empty text if it cannot be decrypted. */
    private @Nullable String findText(String name) throws IOException {
        try {
            return new String(store.readObject(name), UTF_8);
        } catch (NoSuchFileException _) {
            return null;
        } catch (DamagedStoreException _) {
            return "";
        }
    }
}
