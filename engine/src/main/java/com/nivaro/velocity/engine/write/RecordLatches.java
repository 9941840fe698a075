package com.nivaro.velocity.engine.write;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.agrona.collections.Long2LongHashMap;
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

    /** The table is checked for spare capacity after this many releases. */
    private static final int COMPACTION_INTERVAL = 1 << 16;

    private static final int MAX_SLOTS_PER_LATCH = 16;

    private final ToLongFunction<byte[]> hashFunction;

    /** The number of shared holders, plus {@link #EXCLUSIVE_WEIGHT} for an exclusive one. */
    private final Long2LongHashMap weightByHash = new Long2LongHashMap(256, 0.4f, 0);

    private final Long2ObjectHashMap<ArrayDeque<PendingWrite>> waitersByHash = new Long2ObjectHashMap<>();
    private final Consumer<PendingWrite> acquireListener;
    private int releaseCount;
    private int peakLatchCount;

    RecordLatches(ToLongFunction<byte[]> hashFunction, Consumer<PendingWrite> acquireListener) {
        this.hashFunction = hashFunction;
        this.acquireListener = acquireListener;
    }

    /** Takes all latches of {@code write} at once, now or when they are free, and then calls the listener. */
    void addWrite(PendingWrite write) {
        int exclusiveCount = write.keys.length - write.snapshotCount;
        for (int index = 0; index < write.keys.length; index++) {
            write.latches[index] =
                    (hashFunction.applyAsLong(write.keys[index]) & ~SHARED) | (index < exclusiveCount ? 0 : SHARED);
        }
        // A plain append has one exclusive latch, which one probe takes.
        if (write.keys.length == 1
                && exclusiveCount == 1
                && weightByHash.putIfAbsent(write.latches[0] >>> 1, EXCLUSIVE_WEIGHT) == 0) {
            acquireListener.accept(write);
        } else {
            acquireOrWait(write);
        }
    }

    void releaseLatch(long latch) {
        compactTableIfDue();
        long hash = latch >>> 1;
        long remainingWeight = weightByHash.remove(hash) - getWeight(latch);
        if (remainingWeight > 0) {
            weightByHash.put(hash, remainingWeight);
        } else if (!waitersByHash.isEmpty()) {
            resumeWaiters(hash);
        }
    }

    void forEachWaiter(Consumer<PendingWrite> action) {
        waitersByHash.values().forEach(waiters -> waiters.forEach(action));
    }

    /** A table that has grown during an overload would miss the cache from then on. */
    private void compactTableIfDue() {
        peakLatchCount = Math.max(peakLatchCount, weightByHash.size());
        if (++releaseCount == COMPACTION_INTERVAL) {
            if (weightByHash.capacity() > MAX_SLOTS_PER_LATCH * peakLatchCount) {
                weightByHash.compact();
            }
            releaseCount = 0;
            peakLatchCount = 0;
        }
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
            long previousWeight = weightByHash.put(latch >>> 1, getWeight(latch));
            if (previousWeight > 0) {
                weightByHash.put(latch >>> 1, previousWeight + getWeight(latch));
            }
        }
        acquireListener.accept(write);
    }

    /** A shared latch is not joined ahead of a waiting write, which could otherwise wait for ever. */
    private boolean isAvailable(long latch) {
        long weight = weightByHash.get(latch >>> 1);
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
