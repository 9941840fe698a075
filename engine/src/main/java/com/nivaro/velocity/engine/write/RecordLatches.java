package com.nivaro.velocity.engine.write;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Protects the records that a write depends on, from its lookup until its command is applied. A write has a record
 * alone, or shares it with others that log it as a {@linkplain
 * com.nivaro.velocity.processor.request.PreparedWrite#getSnapshotCount snapshot}.
 *
 * <p>A <em>latch</em> is the keyed hash of a record's key, with {@link #SHARED} in its lowest bit. Releasing it thus
 * reads no key and no write, which have left the cache by then. A collision only makes a write wait.
 */
final class RecordLatches {
    private static final long SHARED = 1;
    private static final long EXCLUSIVE_WEIGHT = 1L << 32;

    /** This many writes take their latches together, so that their cache misses overlap. */
    private static final int BATCH_SIZE = 32;

    private final Hasher64 hasher;
    private final List<PendingWrite> addedWrites = new ArrayList<>();

    /** The number of shared holders, plus {@link #EXCLUSIVE_WEIGHT} for an exclusive one. */
    private final Long2LongHashMap weightByHash = new Long2LongHashMap(256, 0.3f, 0);

    private final Long2ObjectHashMap<ArrayDeque<PendingWrite>> waitersByHash = new Long2ObjectHashMap<>();
    private final Consumer<PendingWrite> acquireListener;

    /** Keeps the compiler from removing loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    RecordLatches(long hashSeed, Consumer<PendingWrite> acquireListener) {
        hasher = Hashing.polymurHash2_0(0, hashSeed);
        this.acquireListener = acquireListener;
    }

    /** Queues {@code write} for {@link #acquireLatches}. */
    void addWrite(PendingWrite write) {
        int exclusiveCount = write.keys.length - write.snapshotCount;
        for (int index = 0; index < write.keys.length; index++) {
            write.latches[index] =
                    hasher.hashBytesToLong(write.keys[index]) << 1 | (index < exclusiveCount ? 0 : SHARED);
        }
        addedWrites.add(write);
        if (addedWrites.size() == BATCH_SIZE) {
            acquireLatches();
        }
    }

    boolean hasAddedWrites() {
        return !addedWrites.isEmpty();
    }

    /** Takes all latches of each added write at once, now or when they are free, and then calls the listener. */
    void acquireLatches() {
        long sink = 0;
        for (PendingWrite write : addedWrites) {
            for (long latch : write.latches) {
                sink += weightByHash.get(latch >>> 1);
            }
        }
        prefetchSink = sink;
        for (PendingWrite write : addedWrites) {
            acquireOrWait(write);
        }
        addedWrites.clear();
    }

    void releaseLatch(long latch) {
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
        addedWrites.forEach(action);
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
