package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.processor.format.RecordKeys;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of stored key state, so that a burst of guarded appends on one key reads the disk once. It has no
 * invalidation: the store replaces the whole cache with each commit. Thread-safe.
 */
final class KeyStateCache {
    private static final int SLOT_COUNT = 1 << 11;

    /** Bounds a cache at about 0.7 MB of heap. */
    private static final int MAX_RECORD_BYTES = 256;

    private final AtomicReferenceArray<@Nullable Entry> slots = new AtomicReferenceArray<>(SLOT_COUNT);

    @SuppressWarnings("ArrayRecordComponent")
    private record Entry(byte[] key, byte[] value) {}

    byte @Nullable [] findValue(byte[] key) {
        Entry entry = isStateKey(key) ? slots.get(computeSlot(key)) : null;
        return entry != null && Arrays.equals(entry.key, key) ? entry.value.clone() : null;
    }

    /** Ignores absent and large records, and those of other kinds. */
    void putValue(byte[] key, byte @Nullable [] value) {
        if (value != null && isStateKey(key) && key.length + value.length <= MAX_RECORD_BYTES) {
            slots.set(computeSlot(key), new Entry(key.clone(), value.clone()));
        }
    }

    private static boolean isStateKey(byte[] key) {
        return key.length > 0 && RecordKeys.isStateKey(key, 0);
    }

    private static int computeSlot(byte[] key) {
        return Arrays.hashCode(key) & (SLOT_COUNT - 1);
    }
}
