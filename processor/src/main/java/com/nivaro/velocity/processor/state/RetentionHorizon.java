package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * The replicated time from which retentions count back. An event at or before this time minus its stream's retention is
 * refused, is absent, and may be deleted. It follows log time at a distance, the lag, which the owner raises by every jump that elapsed time does not support
 * ({@code journal/bugs/clocks/expiry-under-wrong-clocks.md}). Until a partition has logged a lag, the horizon pauses after a jump
 * instead, as in release 0.2.0. What has expired stays expired when a retention is lengthened or removed.
 */
public final class RetentionHorizon {
    /** A partition with a retention logs an entry every few seconds, so this gap is an outage or a clock fault. */
    public static final long MIN_JUMP_MILLIS = TimeUnit.HOURS.toMillis(1);

    private static final long PAUSE_MILLIS = TimeUnit.DAYS.toMillis(1);

    private static final long NO_EXPIRY = Long.MIN_VALUE;

    /** How far reads expire events beyond log time. It exceeds the interval between the entries of a partition. */
    public static final long MAX_UNLOGGED_MILLIS = TimeUnit.SECONDS.toMillis(6);

    /** No pause ends at this time. In a checkpoint, the fields of the lag follow it. */
    private static final long HAS_LAG = 1;

    private long time;
    private long pausedUntil;
    private long lagMillis;

    /** The value of {@link #time} when the lag last rose. */
    private long lagStartTime;

    /** The first value of {@link #time}, or 0 if that is unknown or a retention has changed since. */
    private long originTime;

    /** By stream id: the event time up to which an earlier retention has expired events, or {@link #NO_EXPIRY}. */
    private long[] formerExpiredTimes = {};

    /** See {@code RecordExpiry#shortenedStreamIds}. It is local to a replica. */
    private final Set<Integer> shortenedStreamIds = new HashSet<>();

    /** Returns the value once log time is {@code logTime}. */
    public long getTime(long logTime) {
        return logTime < pausedUntil ? time : Math.max(time, logTime - lagMillis);
    }

    /** Returns whether the partition has logged a lag, which may be 0. */
    public boolean hasLag() {
        return pausedUntil == HAS_LAG;
    }

    public long getLagMillis() {
        return lagMillis;
    }

    /** Returns the event time up to which the stream's events have expired at {@code logTime}. It never goes back. */
    public long getExpiredTime(StreamDefinition stream, long logTime) {
        long formerTime = getFormerExpiredTime(stream);
        return stream.hasRetention() ? Math.max(formerTime, getTime(logTime) - stream.retentionMillis()) : formerTime;
    }

    /** The same for a read at {@code asOf}. A jump that is not logged yet expires nothing, because it will delay expiry. */
    public long getExpiredTime(StreamDefinition stream, long logTime, long asOf) {
        if (hasLag()) {
            return getExpiredTime(stream, Math.min(asOf, logTime + MAX_UNLOGGED_MILLIS));
        }
        return getExpiredTime(stream, asOf - logTime >= MIN_JUMP_MILLIS ? logTime : asOf);
    }

    /** Returns whether the stream has or has had a retention. */
    public boolean canExpire(StreamDefinition stream) {
        return stream.hasRetention() || getFormerExpiredTime(stream) != NO_EXPIRY;
    }

    /** Keeps expired what has expired under the retention of {@code stream}, which is about to change. */
    public void retainExpiredTime(StreamDefinition stream, long logTime) {
        originTime = 0;
        setFormerExpiredTime(stream, getExpiredTime(stream, logTime));
    }

    public void recordShortenedRetention(int streamId) {
        shortenedStreamIds.add(streamId);
    }

    Set<Integer> takeShortenedStreamIds() {
        Set<Integer> streamIds = Set.copyOf(shortenedStreamIds);
        shortenedStreamIds.clear();
        return streamIds;
    }

    private void setFormerExpiredTime(StreamDefinition stream, long expiredTime) {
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
        if (!hasLag()) {
            pausedUntil = logTime + PAUSE_MILLIS;
        }
    }

    /** {@code clusterTime} is that of the owner, and the origin of a horizon that has had no time yet. */
    void setLag(long newLagMillis, long clusterTime) {
        pausedUntil = HAS_LAG;
        if (time == 0) {
            time = clusterTime;
            originTime = clusterTime;
        }
        if (newLagMillis > lagMillis) {
            lagStartTime = time;
        }
        lagMillis = newLagMillis;
    }

    /** Returns by how much the horizon has advanced since the lag last rose. */
    long getLagAgeMillis() {
        return time - lagStartTime;
    }

    /**
     * Returns whether the stream's expired events may be deleted. A new partition has no earlier time against which to
     * check the clocks, so it first runs for a retention, or at most for a day.
     */
    boolean isExpiryFinal(StreamDefinition stream) {
        return originTime == 0
                || (stream.hasRetention() && time - originTime >= Math.min(stream.retentionMillis(), PAUSE_MILLIS));
    }

    /** Sets the horizon back to {@code earlierTime}. A stream that may have deleted an event keeps its expired time. */
    void lowerTo(long earlierTime, List<StreamDefinition> streams, ToLongFunction<StreamDefinition> earliestEventTime) {
        long stepMillis = time - earlierTime;
        for (StreamDefinition stream : streams) {
            long expiredTime = getExpiredTime(stream, 0);
            if (isExpiryFinal(stream) && earliestEventTime.applyAsLong(stream) <= expiredTime) {
                setFormerExpiredTime(stream, expiredTime);
            } else if (getFormerExpiredTime(stream) != NO_EXPIRY) {
                setFormerExpiredTime(stream, getFormerExpiredTime(stream) - stepMillis);
            }
        }
        time = earlierTime;
        lagStartTime = earlierTime;
        originTime = Math.max(0, originTime - stepMillis);
    }

    /** Ends a pause, because log time has gone back. The time goes back too only if no event can have expired. */
    void rewindTo(long logTime, boolean hasRetention) {
        if (!hasLag()) {
            pausedUntil = 0;
            time = hasRetention ? Math.max(time, logTime) : logTime;
        }
    }

    void writeCheckpoint(ByteWriter metadata) {
        metadata.writeVarLong(time).writeVarLong(pausedUntil);
        if (hasLag()) {
            metadata.writeVarLong(lagMillis).writeVarLong(lagStartTime).writeVarLong(originTime);
        }
        metadata.writeList(
                Arrays.stream(formerExpiredTimes).boxed().toList(), (expiredTime, out) -> out.writeLong(expiredTime));
    }

    void restoreCheckpoint(ByteReader metadata) {
        time = KeyWindows.requireValidTime(metadata.readVarLong());
        pausedUntil = metadata.readVarLong();
        if (hasLag()) {
            lagMillis = KeyWindows.requireValidTime(metadata.readVarLong());
            lagStartTime = KeyWindows.requireValidTime(metadata.readVarLong());
            originTime = KeyWindows.requireValidTime(metadata.readVarLong());
        }
        formerExpiredTimes = metadata.readList(ByteReader::readLong).stream()
                .mapToLong(Long::longValue)
                .toArray();
    }
}
