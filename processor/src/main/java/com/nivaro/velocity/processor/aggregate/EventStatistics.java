package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** The number and the time range of the events that a partition has aggregated for one stream. */
public final class EventStatistics {
    /** Earlier than every event, and the cutoff of a lifetime window. */
    public static final long NO_TIME = -1;

    private long count;
    private long earliestTime = Long.MAX_VALUE;
    private long latestTime = NO_TIME;

    public void addEvent(long time) {
        count++;
        earliestTime = Math.min(earliestTime, time);
        latestTime = Math.max(latestTime, time);
    }

    public long getCount() {
        return count;
    }

    public long getEarliestTime() {
        return earliestTime;
    }

    public long getLatestTime() {
        return latestTime;
    }

    public void writeCheckpoint(ByteWriter metadata) {
        metadata.writeVarLong(count).writeLong(earliestTime).writeLong(latestTime);
    }

    public void restoreCheckpoint(ByteReader metadata) {
        count = metadata.readVarLong();
        earliestTime = metadata.readLong();
        latestTime = metadata.readLong();
    }
}
