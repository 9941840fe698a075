package com.nivaro.velocity.raft.log;

/** Follows a replica's writes from submission to durability. */
public final class WriteTracker {
    private final long timeoutNanos;
    private long lastSequence;
    private long durableSequence;
    private long timedSequence;
    private long timedSinceNanos;
    private boolean isStalled;

    public WriteTracker(long timeoutNanos) {
        this.timeoutNanos = timeoutNanos;
    }

    public long recordWrite(long sequence) {
        lastSequence = sequence;
        return sequence;
    }

    /** Returns whether any write of this replica was waiting. */
    public boolean onDurable(long sequence) {
        boolean wasWaiting = !isDurable(lastSequence);
        durableSequence = Math.max(durableSequence, sequence);
        return wasWaiting;
    }

    public long getLastSequence() {
        return lastSequence;
    }

    public boolean isDurable(long sequence) {
        return sequence <= durableSequence;
    }

    /** Times one write at a time, which bounds the age of the oldest unsynced write from below. */
    public void updateStall(long activeNanos) {
        if (isDurable(timedSequence)) {
            timedSequence = lastSequence;
            timedSinceNanos = activeNanos;
        }
        isStalled = activeNanos - timedSinceNanos > timeoutNanos;
    }

    public boolean isStalled() {
        return isStalled;
    }
}
