package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The primary and local keys of one event, which its guard, its features and its update share. Reusable. */
public final class OwnKeys {
    /** One local key name, and its value. */
    private static final class LocalKey {
        final KeyWindows windows;
        final WindowStore store;
        final WindowKey key = new WindowKey();
        boolean isPresent;

        LocalKey(KeyWindows windows) {
            this.windows = windows;
            store = windows.getColumns().getStore();
        }
    }

    private final WindowKey primaryKey = new WindowKey();
    private final LocalKey[] localKeys;
    private final ByteWriter bytes = new ByteWriter();

    /** By key index; null for the primary key and for a secondary one. */
    private final @Nullable LocalKey[] localKeysByIndex;

    /** {@code windows} are those of one stream, by key index. */
    public OwnKeys(List<KeyWindows> windows) {
        localKeys = windows.stream()
                .filter(key -> key.getDefinition().isLocal())
                .map(LocalKey::new)
                .toArray(LocalKey[]::new);
        localKeysByIndex = new LocalKey[windows.size()];
        for (LocalKey local : localKeys) {
            localKeysByIndex[local.windows.getDefinition().index()] = local;
        }
    }

    public boolean hasLocalKeyNames() {
        return localKeys.length > 0;
    }

    /**
     * Selects the keys of {@code event}. {@code array} has its primary key, and must not change while they are used. A caller must
     * pass either every event of {@code primary} to {@link #announceLocalKeys} first, or none.
     */
    public void loadKeys(AggregatedEvent event, byte[] array, WindowOperation primary) {
        primaryKey.wrap(primary.hash, array, primary.keyOffset, primary.keyLength);
        if (localKeys.length > 0 && !primary.hasLocalKeys) {
            encodeLocalKeys(event, primary);
        }
        primary.hasLocalKeys = false;
        for (int index = 0, start = 0; index < localKeys.length; index++) {
            LocalKey local = localKeys[index];
            int end = (int) primary.localKeys[2 * index + 1];
            local.isPresent = end > start;
            if (local.isPresent) {
                local.key.wrap(primary.localKeys[2 * index], primary.localKeyBytes, start, end - start);
            }
            start = end;
        }
    }

    /** Calls {@link WindowStore#prefetch} for each local key of {@code event}, and keeps them in {@code primary} for {@link #loadKeys}. */
    public void announceLocalKeys(AggregatedEvent event, WindowOperation primary) {
        encodeLocalKeys(event, primary);
        primary.hasLocalKeys = true;
        for (int index = 0, start = 0; index < localKeys.length; index++) {
            int end = (int) primary.localKeys[2 * index + 1];
            if (end > start) {
                localKeys[index].store.prefetch(primary.localKeys[2 * index]);
            }
            start = end;
        }
    }

    public WindowKey getPrimaryKey() {
        return primaryKey;
    }

    /** Returns null for a secondary key, and for one that the event lacks. */
    public @Nullable WindowKey findKey(int keyIndex) {
        if (keyIndex == 0) {
            return primaryKey;
        }
        LocalKey local = localKeysByIndex[keyIndex];
        return local != null && local.isPresent ? local.key : null;
    }

    private void encodeLocalKeys(AggregatedEvent event, WindowOperation primary) {
        if (primary.localKeys.length < 2 * localKeys.length) {
            primary.localKeys = new long[2 * localKeys.length];
        }
        bytes.clear();
        for (int index = 0; index < localKeys.length; index++) {
            LocalKey local = localKeys[index];
            int start = bytes.getSize();
            if (local.windows.hasKey(event)) {
                local.windows.writeKey(event, bytes);
                primary.localKeys[2 * index] = local.store.hashKey(bytes.getArray(), start, bytes.getSize() - start);
            }
            primary.localKeys[2 * index + 1] = bytes.getSize();
        }
        // The padding lets a key's last word be read at once.
        if (primary.localKeyBytes.length < bytes.getSize() + Long.BYTES) {
            primary.localKeyBytes = new byte[bytes.getSize() + 2 * Long.BYTES];
        }
        System.arraycopy(bytes.getArray(), 0, primary.localKeyBytes, 0, bytes.getSize());
    }
}
