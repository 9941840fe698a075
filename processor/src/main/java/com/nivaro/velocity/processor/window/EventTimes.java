package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.concurrent.TimeUnit;

/** What a {@link TableClock} knows of the times of its table's events. Tables that take the same events may share it. */
public final class EventTimes {
    private static final long MIN_GAP_MILLIS = TimeUnit.MINUTES.toMillis(10);

    private long latestTime = -1;

    /** No event has a time strictly between these two. The gap separates the events that a wrong clock has dated. */
    private long gapStart;

    private long gapEnd;
    private boolean isRestored;

    /** Records an event, also one that has expired. */
    public void addTime(long time) {
        if (time > latestTime) {
            if (time - latestTime > MIN_GAP_MILLIS) {
                gapStart = latestTime;
                gapEnd = time;
            }
            latestTime = time;
        } else if (time < gapEnd && time > gapStart) {
            if (time - gapStart <= gapEnd - time) {
                gapStart = time;
            } else {
                gapEnd = time;
            }
        }
    }

    /** Returns an upper bound of the times of the events through {@code cutoff}. */
    long getLatestTimeThrough(long cutoff) {
        return cutoff > gapStart && cutoff < gapEnd ? gapStart : Math.min(cutoff, latestTime);
    }

    void assumeEventsThrough(long time) {
        latestTime = time;
    }

    void writeCheckpoint(ByteWriter metadata) {
        metadata.writeSignedVarLong(latestTime).writeSignedVarLong(gapStart).writeSignedVarLong(gapEnd);
    }

    /** Each table that shares this instance restores it. An earlier release may have recorded other events for each. */
    void restoreCheckpoint(ByteReader metadata) {
        long storedLatestTime = metadata.readSignedVarLong();
        long storedGapStart = metadata.readSignedVarLong();
        long storedGapEnd = metadata.readSignedVarLong();
        latestTime = isRestored ? Math.max(latestTime, storedLatestTime) : storedLatestTime;
        gapStart = isRestored ? Math.max(gapStart, storedGapStart) : storedGapStart;
        gapEnd = isRestored ? Math.min(gapEnd, storedGapEnd) : storedGapEnd;
        isRestored = true;
    }
}
