package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.window.tree.Descriptor;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * Lets one table continue after log time has been set back. The table may have freed events that its window covers
 * again, so it stays at the earliest time whose window excludes them all, and is incomplete until log time gets there.
 */
public final class TableClock {
    private TimeWindow window;
    private long completionTime;
    private EventTimes eventTimes = new EventTimes();
    private Runnable changeListener = () -> {};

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
        changeListener.run();
    }

    /** Returns the completion time after log time goes back from {@code fromTime} to {@code toTime}. */
    public long computeCompletionTime(long fromTime, long toTime) {
        long high = getTime(fromTime);
        long freedTime = eventTimes.getLatestTimeThrough(window.getCutoff(high));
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
        eventTimes.assumeEventsThrough(time);
    }

    public void writeCheckpoint(ByteWriter metadata) {
        eventTimes.writeCheckpoint(metadata.writeVarLong(completionTime));
    }

    public void restoreCheckpoint(ByteReader metadata) {
        setCompletionTime(Math.clamp(metadata.readVarLong(), 0, Descriptor.MAX_TIME));
        eventTimes.restoreCheckpoint(metadata);
    }

    public EventTimes getEventTimes() {
        return eventTimes;
    }

    /** For a new table that takes the same events as the others that have {@code times}. */
    public void shareEventTimes(EventTimes times) {
        eventTimes = times;
    }

    /** Sets what follows each change of the completion time. */
    void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    void setWindow(TimeWindow shorterWindow) {
        window = shorterWindow;
    }

    public TimeWindow getWindow() {
        return window;
    }

    /** Returns the time at which the table works while log time is {@code logTime}. */
    public long getTime(long logTime) {
        return completionTime == 0 ? logTime : Math.max(logTime, completionTime);
    }

    /** Records an event, also one that has expired. */
    void addEventTime(long time) {
        eventTimes.addTime(time);
    }
}
