package com.nivaro.velocity.engine.forwarding;

import com.nivaro.velocity.engine.request.Request;
import org.jspecify.annotations.Nullable;

/** A ring of the requests that a follower has forwarded and for which it has no reply yet, by sequence number. */
final class ForwardedRequests {
    private static final int INITIAL_CAPACITY = 16;

    private @Nullable Request[] requests = new Request[INITIAL_CAPACITY];
    private long[] sendNanos = new long[INITIAL_CAPACITY];
    private long firstSequence;
    private long nextSequence;

    long getNextSequence() {
        return nextSequence;
    }

    /** Returns the number of requests that were added since the oldest remaining one, itself included. */
    long getSpan() {
        return nextSequence - firstSequence;
    }

    void addRequest(Request request, long nowNanos) {
        if (getSpan() == requests.length) {
            doubleCapacity();
        }
        int slot = getSlot(nextSequence++);
        requests[slot] = request;
        sendNanos[slot] = nowNanos;
    }

    /** Returns null if the request has been removed before. */
    @Nullable
    Request removeRequest(long sequence) {
        if (sequence < firstSequence || sequence >= nextSequence) {
            return null;
        }
        Request request = requests[getSlot(sequence)];
        requests[getSlot(sequence)] = null;
        while (firstSequence < nextSequence && requests[getSlot(firstSequence)] == null) {
            firstSequence++;
        }
        return request;
    }

    /** Removes the oldest request if it was sent at or before {@code cutoffNanos}, and returns null otherwise. */
    @Nullable
    Request pollSentBy(long cutoffNanos) {
        return sendNanos[getSlot(firstSequence)] <= cutoffNanos ? removeRequest(firstSequence) : null;
    }

    private void doubleCapacity() {
        @Nullable Request[] oldRequests = requests;
        long[] oldSendNanos = sendNanos;
        requests = new Request[2 * oldRequests.length];
        sendNanos = new long[requests.length];
        for (long sequence = firstSequence; sequence < nextSequence; sequence++) {
            int slot = getSlot(sequence);
            requests[slot] = oldRequests[slot % oldRequests.length];
            sendNanos[slot] = oldSendNanos[slot % oldRequests.length];
        }
    }

    private int getSlot(long sequence) {
        return (int) (sequence & (requests.length - 1));
    }
}
