package com.nivaro.velocity.engine.forwarding;

import org.jspecify.annotations.Nullable;

/** A ring of the writes that a follower has forwarded and for which it has no reply yet, by sequence number. */
final class ForwardedRequests {
    private static final int INITIAL_CAPACITY = 16;

    private @Nullable ForwardedWrite[] writes = new ForwardedWrite[INITIAL_CAPACITY];
    private long firstSequence;
    private long nextSequence;
    private long bodyBytes;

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
