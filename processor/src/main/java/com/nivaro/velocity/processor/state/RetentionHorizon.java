package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The replicated time from which retentions count back. An event at or before this time minus its stream's retention is
 * refused, is absent, and may be deleted. It follows log time, but pauses after a jump, which wrong clocks may have
 * caused, and does not go back. What has expired stays expired when a retention is lengthened or removed.
 */
public final class RetentionHorizon {
    /** A partition with a retention logs an entry every few seconds, so this gap is an outage or a clock fault. */
    public static final long MIN_JUMP_MILLIS = TimeUnit.HOURS.toMillis(1);

    private static final long PAUSE_MILLIS = TimeUnit.DAYS.toMillis(1);

    private static final long NO_EXPIRY = Long.MIN_VALUE;

    private long time;
    private long pausedUntil;

    /** By stream id: the event time up to which an earlier retention has expired events, or {@link #NO_EXPIRY}. */
    private long[] formerExpiredTimes = {};

    /** Returns the value once log time is {@code logTime}. */
    public long getTime(long logTime) {
        return logTime < pausedUntil ? time : Math.max(time, logTime);
    }

    /** Returns the event time up to which the stream's events have expired at {@code logTime}. It never goes back. */
    public long getExpiredTime(StreamDefinition stream, long logTime) {
        long formerTime = getFormerExpiredTime(stream);
        return stream.hasRetention() ? Math.max(formerTime, getTime(logTime) - stream.retentionMillis()) : formerTime;
    }

    /** The same for a read at {@code asOf}. A jump that is not logged yet expires nothing, because it will pause expiry. */
    public long getExpiredTime(StreamDefinition stream, long logTime, long asOf) {
        return getExpiredTime(stream, asOf - logTime >= MIN_JUMP_MILLIS ? logTime : asOf);
    }

    /** Returns whether the stream has or has had a retention. */
    public boolean canExpire(StreamDefinition stream) {
        return stream.hasRetention() || getFormerExpiredTime(stream) != NO_EXPIRY;
    }

    /** Keeps expired what has expired under the retention of {@code stream}, which is about to change. */
    public void retainExpiredTime(StreamDefinition stream, long logTime) {
        long expiredTime = getExpiredTime(stream, logTime);
        int oldLength = formerExpiredTimes.length;
        if (stream.id() >= oldLength) {
            formerExpiredTimes = Arrays.copyOf(formerExpiredTimes, stream.id() + 1);
            Arrays.fill(formerExpiredTimes, oldLength, stream.id(), NO_EXPIRY);
        }
        formerExpiredTimes[stream.id()] = expiredTime;
    }

    private long getFormerExpiredTime(StreamDefinition stream) {
        return stream.id() < formerExpiredTimes.length ? formerExpiredTimes[stream.id()] : NO_EXPIRY;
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
        metadata.writeList(
                Arrays.stream(formerExpiredTimes).boxed().toList(), (expiredTime, out) -> out.writeLong(expiredTime));
    }

    void restoreCheckpoint(ByteReader metadata) {
        time = KeyWindows.requireValidTime(metadata.readVarLong());
        pausedUntil = metadata.readVarLong();
        formerExpiredTimes = metadata.readList(ByteReader::readLong).stream()
                .mapToLong(Long::longValue)
                .toArray();
    }
}
