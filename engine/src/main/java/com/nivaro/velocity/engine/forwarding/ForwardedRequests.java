package com.nivaro.velocity.engine.forwarding;

import org.jspecify.annotations.Nullable;

/** A ring of the writes that a follower has forwarded and for which it has no reply yet, by sequence number. */
final class ForwardedRequests {
    private static final int INITIAL_CAPACITY = 16;

    private @Nullable ForwardedWrite[] writes = new ForwardedWrite[INITIAL_CAPACITY];
    private long firstSequence;
    private long nextSequence;
    private long bodyBytes;

    /** Keeps the compiler from removing loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    long getFirstSequence() {
        return firstSequence;
    }

    long getNextSequence() {
        return nextSequence;
    }

    /** Returns the number of writes that were added since the oldest remaining one, itself included. */
    long getSpan() {
        return nextSequence - firstSequence;
    }

    long getBodyBytes() {
        return bodyBytes;
    }

    void addWrite(ForwardedWrite write) {
        if (getSpan() == writes.length) {
            doubleCapacity();
        }
        writes[getSlot(nextSequence++)] = write;
        bodyBytes += write.body().length;
    }

    /** Overlaps the cache misses of removing {@code count} writes from {@code sequence} on. */
    void prefetchWrites(long sequence, int count) {
        long sink = 0;
        for (int index = 0; index < count; index++) {
            ForwardedWrite write = writes[getSlot(sequence + index)];
            sink += write == null ? 0 : write.body().length + write.request().id();
        }
        prefetchSink = sink;
    }

    /** Returns null if the write has been removed before. */
    @Nullable
    ForwardedWrite removeWrite(long sequence) {
        ForwardedWrite write = sequence < firstSequence || sequence >= nextSequence ? null : writes[getSlot(sequence)];
        if (write == null) {
            return null;
        }
        writes[getSlot(sequence)] = null;
        bodyBytes -= write.body().length;
        while (firstSequence < nextSequence && writes[getSlot(firstSequence)] == null) {
            firstSequence++;
        }
        return write;
    }

    /** Removes the oldest write if it was sent at or before {@code cutoffNanos}, and returns null otherwise. */
    @Nullable
    ForwardedWrite pollSentBy(long cutoffNanos) {
        ForwardedWrite oldest = writes[getSlot(firstSequence)];
        return oldest != null && oldest.sendNanos() <= cutoffNanos ? removeWrite(firstSequence) : null;
    }

    /** Removes the oldest write if its sequence number is below {@code endSequence}, and returns null otherwise. */
    @Nullable
    ForwardedWrite pollBefore(long endSequence) {
        return firstSequence < endSequence ? removeWrite(firstSequence) : null;
    }

    private void doubleCapacity() {
        @Nullable ForwardedWrite[] oldWrites = writes;
        writes = new ForwardedWrite[2 * oldWrites.length];
        for (long sequence = firstSequence; sequence < nextSequence; sequence++) {
            int slot = getSlot(sequence);
            writes[slot] = oldWrites[slot % oldWrites.length];
        }
    }

    private int getSlot(long sequence) {
        return (int) (sequence & (writes.length - 1));
    }
}
