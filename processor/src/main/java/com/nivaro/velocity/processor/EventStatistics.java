package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;

/** The number and the time range of the events that a partition has aggregated for one stream. */
final class EventStatistics {
    /** Earlier than every event, and the cutoff of a lifetime window. */
    static final long NO_TIME = -1;

    private long count;
    private long earliestTime = Long.MAX_VALUE;
    private long latestTime = NO_TIME;

    void addEvent(long time) {
        count++;
        earliestTime = Math.min(earliestTime, time);
        latestTime = Math.max(latestTime, time);
    }

    long getCount() {
        return count;
    }

    long getEarliestTime() {
        return earliestTime;
    }

    long getLatestTime() {
        return latestTime;
    }

    void writeCheckpoint(ByteWriter metadata) {
        metadata.writeVarLong(count).writeLong(earliestTime).writeLong(latestTime);
    }

    void restoreCheckpoint(ByteReader metadata) {
        count = metadata.readVarLong();
        earliestTime = metadata.readLong();
        latestTime = metadata.readLong();
    }
}
