package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.window.tree.Descriptor;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.concurrent.TimeUnit;

/**
 * Lets one table continue after log time has been set back. The table may have freed events that its window covers
 * again, so it stays at the earliest time whose window excludes them all, and is incomplete until log time gets there.
 */
public final class TableClock {
    private static final long MIN_GAP_MILLIS = TimeUnit.MINUTES.toMillis(10);

    private final TimeWindow window;
    private long completionTime;
    private long latestEventTime = -1;

    /** No event has a time strictly between these two. The gap separates the events that a wrong clock has dated. */
    private long gapStart;

    private long gapEnd;

    TableClock(TimeWindow window) {
        this.window = window;
    }

    /** Returns the time from which the table has every event of its window. */
    public long getCompletionTime() {
        return completionTime;
    }

    /** Returns whether this is a table of {@code otherWindow} that is held so far ahead that it drops events of {@code time}. */
    public boolean dropsEventsOf(TimeWindow otherWindow, long time) {
        return completionTime > time && window.getCutoff(completionTime) >= time && window.equals(otherWindow);
    }

    public void setCompletionTime(long time) {
        completionTime = time;
    }

    /** Returns the completion time after log time goes back from {@code fromTime} to {@code toTime}. */
    public long computeCompletionTime(long fromTime, long toTime) {
        long high = getTime(fromTime);
        long cutoff = window.getCutoff(high);
        long freedTime = cutoff > gapStart && cutoff < gapEnd ? gapStart : Math.min(cutoff, latestEventTime);
        for (long low = toTime; low < high; ) {
            long middle = low + (high - low) / 2;
            if (window.getCutoff(middle) >= freedTime) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return high;
    }

    /** For a checkpoint without this state: the table may have had events of any time through {@code time}. */
    public void assumeEventsThrough(long time) {
        latestEventTime = time;
    }

    public void writeCheckpoint(ByteWriter metadata) {
        metadata.writeVarLong(completionTime).writeSignedVarLong(latestEventTime);
        metadata.writeSignedVarLong(gapStart).writeSignedVarLong(gapEnd);
    }

    public void restoreCheckpoint(ByteReader metadata) {
        completionTime = Math.clamp(metadata.readVarLong(), 0, Descriptor.MAX_TIME);
        latestEventTime = metadata.readSignedVarLong();
        gapStart = metadata.readSignedVarLong();
        gapEnd = metadata.readSignedVarLong();
    }

    TimeWindow getWindow() {
        return window;
    }

    /** Returns the time at which the table works while log time is {@code logTime}. */
    public long getTime(long logTime) {
        return completionTime == 0 ? logTime : Math.max(logTime, completionTime);
    }

    /** Records an event, also one that has expired. */
    public void addEventTime(long time) {
        if (time > latestEventTime) {
            if (time - latestEventTime > MIN_GAP_MILLIS) {
                gapStart = latestEventTime;
                gapEnd = time;
            }
            latestEventTime = time;
        } else if (time < gapEnd && time > gapStart) {
            if (time - gapStart <= gapEnd - time) {
                gapStart = time;
            } else {
                gapEnd = time;
            }
        }
    }
}
