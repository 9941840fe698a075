package com.nivaro.velocity.engine.write;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Protects the records that a write depends on, from its lookup until its command is applied. A write has a record
 * alone, or shares it with others that log it as a {@linkplain
 * com.nivaro.velocity.processor.request.PreparedWrite#getSnapshotCount snapshot}.
 *
 * <p>A <em>latch</em> is the keyed hash of a record's key, with {@link #SHARED} in its lowest bit. Releasing it thus
 * reads no key and no write, which have left the cache by then. A collision only makes a write wait. The lookup of
 * recent records uses the same hash.
 */
final class RecordLatches {
    private static final long SHARED = 1;
    private static final long EXCLUSIVE_WEIGHT = 1L << 32;

    private final ToLongFunction<byte[]> hashFunction;

    /** The number of shared holders, plus {@link #EXCLUSIVE_WEIGHT} for an exclusive one. */
    private final LatchWeights weights = new LatchWeights();

    private final Long2ObjectHashMap<ArrayDeque<PendingWrite>> waitersByHash = new Long2ObjectHashMap<>();
    private final Consumer<PendingWrite> acquireListener;

    /** Keeps the compiler from removing loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    RecordLatches(ToLongFunction<byte[]> hashFunction, Consumer<PendingWrite> acquireListener) {
        this.hashFunction = hashFunction;
        this.acquireListener = acquireListener;
    }

    /** For each write in turn, takes all its latches at once, now or when they are free, and then calls the listener. */
    void addWrites(List<PendingWrite> writes) {
        long sink = 0;
        for (PendingWrite write : writes) {
            int exclusiveCount = write.keys.length - write.snapshotCount;
            for (int index = 0; index < write.keys.length; index++) {
                write.latches[index] =
                        (hashFunction.applyAsLong(write.keys[index]) & ~SHARED) | (index < exclusiveCount ? 0 : SHARED);
            }
        }
        for (PendingWrite write : writes) {
            sink += write.latches.length == 0 ? 0 : weights.prefetchSlot(write.latches[0] >>> 1);
        }
        prefetchSink = sink;
        for (PendingWrite write : writes) {
            acquireOrWait(write);
        }
    }

    void releaseLatches(long[] latches) {
        long sink = 0;
        for (long latch : latches) {
            sink += weights.prefetchSlot(latch >>> 1);
        }
        prefetchSink = sink;
        for (long latch : latches) {
            if (weights.addWeight(latch >>> 1, -getWeight(latch)) == 0 && !waitersByHash.isEmpty()) {
                resumeWaiters(latch >>> 1);
            }
        }
    }

    void forEachWaiter(Consumer<PendingWrite> action) {
        waitersByHash.values().forEach(waiters -> waiters.forEach(action));
    }

    private void acquireOrWait(PendingWrite write) {
        for (long latch : write.latches) {
            if (!isAvailable(latch)) {
                waitersByHash
                        .computeIfAbsent(latch >>> 1, (long _) -> new ArrayDeque<>())
                        .add(write);
                return;
            }
        }
        for (long latch : write.latches) {
            weights.addWeight(latch >>> 1, getWeight(latch));
        }
        acquireListener.accept(write);
    }

    /** A shared latch is not joined ahead of a waiting write, which could otherwise wait for ever. */
    private boolean isAvailable(long latch) {
        long weight = weights.getWeight(latch >>> 1);
        return weight == 0
                || ((latch & SHARED) != 0 && weight < EXCLUSIVE_WEIGHT && !waitersByHash.containsKey(latch >>> 1));
    }

    private void resumeWaiters(long hash) {
        ArrayDeque<PendingWrite> waiters = waitersByHash.remove(hash);
        while (waiters != null && !waiters.isEmpty()) {
            waiters.getFirst().delaysOthers |= waiters.size() > 1;
            acquireOrWait(waiters.getFirst());
            if (waitersByHash.containsKey(hash)) {
                waitersByHash.put(hash, waiters);
                return;
            }
            waiters.removeFirst();
        }
    }

    private static long getWeight(long latch) {
        return (latch & SHARED) != 0 ? 1 : EXCLUSIVE_WEIGHT;
    }
}
