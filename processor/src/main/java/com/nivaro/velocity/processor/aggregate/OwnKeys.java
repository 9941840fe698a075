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
        final ByteWriter bytes = new ByteWriter();
        boolean isPresent;

        LocalKey(KeyWindows windows) {
            this.windows = windows;
            store = windows.getColumns().getStore();
        }

        /** Returns the hash of the key, which {@code event} has. */
        long encodeKey(AggregatedEvent event) {
            bytes.clear();
            windows.writeKey(event, bytes);
            return store.hashKey(bytes.getArray(), 0, bytes.getSize());
        }
    }

    private final WindowKey primaryKey = new WindowKey();
    private final LocalKey[] localKeys;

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

    /** Selects the keys of {@code event}. {@code array} has its primary key, and must not change while they are used. */
    public void loadKeys(AggregatedEvent event, byte[] array, WindowOperation primary) {
        primaryKey.wrap(primary.hash, array, primary.keyOffset, primary.keyLength);
        for (LocalKey local : localKeys) {
            local.isPresent = local.windows.hasKey(event);
            if (local.isPresent) {
                long hash = local.encodeKey(event);
                local.key.wrap(hash, local.bytes.getArray(), 0, local.bytes.getSize());
            }
        }
    }

    /** Calls {@link WindowStore#prefetch} for each local key of {@code event}. The loaded keys become undefined. */
    public void announceLocalKeys(AggregatedEvent event) {
        for (LocalKey local : localKeys) {
            if (local.windows.hasKey(event)) {
                local.store.prefetch(local.encodeKey(event));
            }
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
}
