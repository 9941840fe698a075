package com.nivaro.velocity.client.internal.routing;

import com.nivaro.velocity.client.internal.connection.Connection;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The requests in flight, indexed by request id and by wake-up time. No operation allocates or searches: an id is a
 * generation and a slot, and the timing wheel links slots in an array, so that removing a request reads no other. Confined to the I/O thread.
 */
final class RequestTable {
    /** Also the limit of slots, and the step between the ids of one slot. */
    private static final long MIN_REQUEST_ID = Connection.MIN_REQUEST_ID;

    private static final int TICK_SHIFT = 19;
    private static final int BUCKET_COUNT = 8192;
    private static final int MAX_LOOKAHEAD_TICKS = 128;

    // The fields of a slot in links.
    private static final int BUCKET = 0;
    private static final int PREVIOUS = 1;
    private static final int NEXT = 2;
    private static final int LINK_FIELD_COUNT = 3;

    /** The first slot of each bucket. */
    private final int[] buckets = new int[BUCKET_COUNT];

    private int[] links = {};
    private @Nullable Request<?>[] requests = new Request<?>[0];

    /** A stack of the next id of each free slot. */
    private long[] freeIds = new long[0];

    /** Keeps the compiler from removing loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    private int freeCount;
    private long expiredTick;

    RequestTable(long nowNanos) {
        expiredTick = nowNanos >> TICK_SHIFT;
        Arrays.fill(buckets, Request.NONE);
    }

    void add(Request<?> request) {
        if (freeCount == 0) {
            int oldCapacity = requests.length;
            requests = Arrays.copyOf(requests, Math.max(64, 2 * oldCapacity));
            freeIds = new long[requests.length];
            links = Arrays.copyOf(links, requests.length * LINK_FIELD_COUNT);
            Arrays.fill(links, oldCapacity * LINK_FIELD_COUNT, links.length, Request.NONE);
            for (int slot = requests.length - 1; slot >= oldCapacity; slot--) {
                freeIds[freeCount++] = MIN_REQUEST_ID + slot;
            }
        }
        request.id = freeIds[--freeCount];
        requests[getSlot(request.id)] = request;
    }

    void remove(Request<?> request) {
        unlink(getSlot(request.id));
        requests[getSlot(request.id)] = null;
        freeIds[freeCount++] = (request.id + MIN_REQUEST_ID) & Long.MAX_VALUE;
    }

    @Nullable
    Request<?> find(long id) {
        int slot = getSlot(id);
        Request<?> request = slot < requests.length ? requests[slot] : null;
        return request != null && request.id == id ? request : null;
    }

    /** Loads the requests with these ids, and then their decoders and callbacks, so that the cache misses overlap. */
    void prefetchRequests(long[] ids, int count) {
        long sink = 0;
        for (int index = 0; index < count; index++) {
            int slot = getSlot(ids[index]);
            Request<?> request = slot < requests.length ? requests[slot] : null;
            if (request != null) {
                sink += request.id + request.pendingMask + request.candidates.length + (request.isDone() ? 1 : 0);
            }
        }
        for (int index = 0; index < count; index++) {
            Request<?> request = find(ids[index]);
            if (request != null) {
                sink += request.getNumberOfDependents() + (request.decoder instanceof Runnable ? 1 : 0);
            }
        }
        prefetchSink = sink;
    }

    int getSize() {
        return requests.length - freeCount;
    }

    boolean isEmpty() {
        return freeCount == requests.length;
    }

    /** Visits every request. {@code action} may remove the one that it is given. */
    void forEach(Consumer<Request<?>> action) {
        for (Request<?> request : requests) {
            if (request != null) {
                action.accept(request);
            }
        }
    }

    /** Returns the requests to another thread, which may miss new ones and see removed ones. */
    Stream<Request<?>> streamUnsynchronized() {
        return Arrays.stream(requests).filter(Objects::nonNull);
    }

    /** Replaces the wake-up time of {@code request}. Returns it rounded up to the wheel's resolution, about 0.5 ms. */
    long schedule(Request<?> request, long wakeNanos) {
        int slot = getSlot(request.id);
        unlink(slot);
        long tick = Math.max((wakeNanos >> TICK_SHIFT) + 1, expiredTick + 1);
        request.wakeNanos = wakeNanos;
        int bucket = getBucketIndex(tick);
        int head = buckets[bucket];
        links[slot * LINK_FIELD_COUNT + BUCKET] = bucket;
        links[slot * LINK_FIELD_COUNT + PREVIOUS] = Request.NONE;
        links[slot * LINK_FIELD_COUNT + NEXT] = head;
        if (head != Request.NONE) {
            links[head * LINK_FIELD_COUNT + PREVIOUS] = slot;
        }
        buckets[bucket] = slot;
        return tick << TICK_SHIFT;
    }

    /** Visits the requests that are due. {@code action} must schedule or remove the one that it is given. */
    void expire(long nowNanos, Consumer<Request<?>> action) {
        long nowTick = nowNanos >> TICK_SHIFT;
        long firstTick = Math.max(expiredTick, nowTick - BUCKET_COUNT) + 1;
        expiredTick = nowTick;
        for (long tick = firstTick; tick <= nowTick; tick++) {
            int slot = buckets[getBucketIndex(tick)];
            while (slot != Request.NONE) {
                int next = links[slot * LINK_FIELD_COUNT + NEXT];
                Request<?> request = Objects.requireNonNull(requests[slot]);
                if (request.wakeNanos <= nowNanos) {
                    action.accept(request);
                }
                // The action can also have ended or moved the next request.
                boolean isNextLinked =
                        next == Request.NONE || links[next * LINK_FIELD_COUNT + BUCKET] == getBucketIndex(tick);
                slot = isNextLinked ? next : buckets[getBucketIndex(tick)];
            }
        }
    }

    /** Returns a time at or before the next wake-up. */
    long findNextWakeNanos() {
        long tick = expiredTick + 1;
        while (tick < expiredTick + MAX_LOOKAHEAD_TICKS && buckets[getBucketIndex(tick)] == Request.NONE) {
            tick++;
        }
        return tick << TICK_SHIFT;
    }

    private void unlink(int slot) {
        int bucket = links[slot * LINK_FIELD_COUNT + BUCKET];
        if (bucket == Request.NONE) {
            return;
        }
        int previous = links[slot * LINK_FIELD_COUNT + PREVIOUS];
        int next = links[slot * LINK_FIELD_COUNT + NEXT];
        if (previous == Request.NONE) {
            buckets[bucket] = next;
        } else {
            links[previous * LINK_FIELD_COUNT + NEXT] = next;
        }
        if (next != Request.NONE) {
            links[next * LINK_FIELD_COUNT + PREVIOUS] = previous;
        }
        links[slot * LINK_FIELD_COUNT + BUCKET] = Request.NONE;
    }

    private static int getSlot(long id) {
        return (int) (id & (MIN_REQUEST_ID - 1));
    }

    private static int getBucketIndex(long tick) {
        return (int) (tick & (BUCKET_COUNT - 1));
    }
}
