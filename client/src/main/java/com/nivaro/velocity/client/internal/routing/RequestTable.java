package com.nivaro.velocity.client.internal.routing;

import com.nivaro.velocity.client.internal.connection.Connection;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The requests in flight, indexed by request id and by wake-up time. No operation allocates or searches: an id is a
 * generation and a slot, and the timing wheel links the requests themselves. Confined to the I/O thread.
 */
final class RequestTable {
    /** Also the limit of slots, and the step between the ids of one slot. */
    private static final long MIN_REQUEST_ID = Connection.MIN_REQUEST_ID;

    private static final int TICK_SHIFT = 19;
    private static final int BUCKET_COUNT = 8192;
    private static final int MAX_LOOKAHEAD_TICKS = 128;

    private final @Nullable Request<?>[] buckets = new Request<?>[BUCKET_COUNT];
    private @Nullable Request<?>[] requests = new Request<?>[0];

    /** A stack of the next id of each free slot. */
    private long[] freeIds = new long[0];

    private int freeCount;
    private long expiredTick;

    RequestTable(long nowNanos) {
        expiredTick = nowNanos >> TICK_SHIFT;
    }

    void add(Request<?> request) {
        if (freeCount == 0) {
            int oldCapacity = requests.length;
            requests = Arrays.copyOf(requests, Math.max(64, 2 * oldCapacity));
            freeIds = new long[requests.length];
            for (int slot = requests.length - 1; slot >= oldCapacity; slot--) {
                freeIds[freeCount++] = MIN_REQUEST_ID + slot;
            }
        }
        request.id = freeIds[--freeCount];
        requests[getSlot(request.id)] = request;
    }

    void remove(Request<?> request) {
        unlink(request);
        requests[getSlot(request.id)] = null;
        freeIds[freeCount++] = (request.id + MIN_REQUEST_ID) & Long.MAX_VALUE;
    }

    @Nullable
    Request<?> find(long id) {
        int slot = getSlot(id);
        Request<?> request = slot < requests.length ? requests[slot] : null;
        return request != null && request.id == id ? request : null;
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
        unlink(request);
        long tick = Math.max((wakeNanos >> TICK_SHIFT) + 1, expiredTick + 1);
        request.wakeNanos = wakeNanos;
        request.bucketIndex = getBucketIndex(tick);
        Request<?> head = buckets[request.bucketIndex];
        request.nextInBucket = head;
        if (head != null) {
            head.previousInBucket = request;
        }
        buckets[request.bucketIndex] = request;
        return tick << TICK_SHIFT;
    }

    /** Visits the requests that are due. {@code action} must schedule or remove the one that it is given. */
    void expire(long nowNanos, Consumer<Request<?>> action) {
        long nowTick = nowNanos >> TICK_SHIFT;
        long firstTick = Math.max(expiredTick, nowTick - BUCKET_COUNT) + 1;
        expiredTick = nowTick;
        for (long tick = firstTick; tick <= nowTick; tick++) {
            Request<?> request = buckets[getBucketIndex(tick)];
            while (request != null) {
                Request<?> next = request.nextInBucket;
                if (request.wakeNanos <= nowNanos) {
                    action.accept(request);
                }
                request = next;
            }
        }
    }

    /** Returns a time at or before the next wake-up. */
    long findNextWakeNanos() {
        long tick = expiredTick + 1;
        while (tick < expiredTick + MAX_LOOKAHEAD_TICKS && buckets[getBucketIndex(tick)] == null) {
            tick++;
        }
        return tick << TICK_SHIFT;
    }

    private void unlink(Request<?> request) {
        if (request.bucketIndex == Request.NONE) {
            return;
        }
        Request<?> previous = request.previousInBucket;
        Request<?> next = request.nextInBucket;
        if (previous == null) {
            buckets[request.bucketIndex] = next;
        } else {
            previous.nextInBucket = next;
        }
        if (next != null) {
            next.previousInBucket = previous;
        }
        request.previousInBucket = null;
        request.nextInBucket = null;
        request.bucketIndex = Request.NONE;
    }

    private static int getSlot(long id) {
        return (int) (id & (MIN_REQUEST_ID - 1));
    }

    private static int getBucketIndex(long tick) {
        return (int) (tick & (BUCKET_COUNT - 1));
    }
}
