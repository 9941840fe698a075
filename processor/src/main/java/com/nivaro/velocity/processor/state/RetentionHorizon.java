package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.concurrent.TimeUnit;

/**
 * The replicated time from which retentions count back. An event at or before this time minus its stream's retention is
 * refused, is absent, and may be deleted. It follows log time, but pauses after a jump, which wrong clocks may have
 * caused, and does not go back.
 */
public final class RetentionHorizon {
    private static final long PAUSE_MILLIS = TimeUnit.DAYS.toMillis(1);

    private long time;
    private long pausedUntil;

    /** Returns the value once log time is {@code logTime}. */
    public long getTime(long logTime) {
        return logTime < pausedUntil ? time : Math.max(time, logTime);
    }

    void advanceTo(long logTime) {
        time = getTime(logTime);
    }

    void pauseAt(long logTime) {
        pausedUntil = logTime + PAUSE_MILLIS;
    }

    /** Ends a pause, because log time has gone back. The time goes back too only if no event can have expired. */
    void rewindTo(long logTime, boolean hasRetention) {
        pausedUntil = 0;
        time = hasRetention ? Math.max(time, logTime) : logTime;
    }

    void writeCheckpoint(ByteWriter metadata) {
        metadata.writeVarLong(time).writeVarLong(pausedUntil);
    }

    void restoreCheckpoint(ByteReader metadata) {
        time = KeyWindows.requireValidTime(metadata.readVarLong());
        pausedUntil = metadata.readVarLong();
    }
}
