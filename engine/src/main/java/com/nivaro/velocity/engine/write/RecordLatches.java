package com.nivaro.velocity.engine.write;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Gives one write at a time the records that it depends on, from its lookup until its command is applied. The values
 * that the owner logs with a command are therefore still current when any replica applies it.
 */
final class RecordLatches {
    /** Marks a latch with no waiting writes, which nearly all are. Never modified. */
    private final ArrayDeque<PendingWrite> uncontended = new ArrayDeque<>(0);

    private final Map<RecordKey, ArrayDeque<PendingWrite>> waitersByKey = new HashMap<>();
    private final Consumer<PendingWrite> acquireListener;

    RecordLatches(Consumer<PendingWrite> acquireListener) {
        this.acquireListener = acquireListener;
    }

    /** Takes all latches of {@code write} at once, now or when they are free, and then calls the listener. */
    @SuppressWarnings("ReferenceEquality")
    void acquire(PendingWrite write) {
        int latchCount = getLatchCount(write);
        for (int index = 0; index < latchCount; index++) {
            ArrayDeque<PendingWrite> waiters = waitersByKey.putIfAbsent(write.keys[index], uncontended);
            if (waiters != null) {
                if (waiters == uncontended) {
                    waiters = new ArrayDeque<>();
                    waitersByKey.put(write.keys[index], waiters);
                }
                waiters.add(write);
                for (int takenIndex = 0; takenIndex < index; takenIndex++) {
                    waitersByKey.remove(write.keys[takenIndex]);
                }
                return;
            }
        }
        acquireListener.accept(write);
    }

    void release(PendingWrite write) {
        int latchCount = getLatchCount(write);
        for (int index = 0; index < latchCount; index++) {
            RecordKey key = write.keys[index];
            ArrayDeque<PendingWrite> waiters = Objects.requireNonNull(waitersByKey.remove(key));
            while (!waiters.isEmpty()) {
                acquire(waiters.remove());
                if (waitersByKey.replace(key, waiters) != null) {
                    break;
                }
            }
        }
    }

    void forEachWaiter(Consumer<PendingWrite> action) {
        waitersByKey.values().forEach(waiters -> waiters.forEach(action));
    }

    /** Key state needs no latch, so that decisions on one key share commits. */
    private static int getLatchCount(PendingWrite write) {
        return write.prepared.readsKeyState() ? write.keys.length - 1 : write.keys.length;
    }
}
