package com.nivaro.velocity.processor.window;

/** The state that the {@link WindowStore}s of one replica share, so that neither an entry nor a timer has to visit them all. */
public final class ReplicaClock {
    long logTime = Long.MIN_VALUE;
    long changeCount;

    /** See {@link WindowStore#setLogTime}. */
    public void setLogTime(long time) {
        logTime = time;
    }

    /** Returns a number that changes with the {@link WindowStore#getClockChangeCount} of any store. */
    public long getChangeCount() {
        return changeCount;
    }
}
