package com.nivaro.velocity.raft;

/** Follows a replica's writes from submission to durability. */
final class WriteTracker {
    private final long timeoutNanos;
    private long lastSequence;
    private long durableSequence;
    private long timedSequence;
    private long timedSinceNanos;
    private boolean isStalled;

    WriteTracker(long timeoutNanos) {
        this.timeoutNanos = timeoutNanos;
    }

    long recordWrite(long sequence) {
        lastSequence = sequence;
        return sequence;
    }

    /** Returns whether any write of this replica was waiting. */
    boolean onDurable(long sequence) {
        boolean wasWaiting = !isDurable(lastSequence);
        durableSequence = Math.max(durableSequence, sequence);
        return wasWaiting;
    }

    long getLastSequence() {
        return lastSequence;
    }

    boolean isDurable(long sequence) {
        return sequence <= durableSequence;
    }

    /** Times one write at a time, which bounds the age of the oldest unsynced write from below. */
    void updateStall(long activeNanos) {
        if (isDurable(timedSequence)) {
            timedSequence = lastSequence;
            timedSinceNanos = activeNanos;
        }
        isStalled = activeNanos - timedSinceNanos > timeoutNanos;
    }

    boolean isStalled() {
        return isStalled;
    }
}
