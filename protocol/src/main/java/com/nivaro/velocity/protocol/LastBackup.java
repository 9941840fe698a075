package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster knows about its newest backup.
 *
 * @param maxAgeMillis the age at which the next one is overdue, or 0 if none is expected
 * @param maxAgeCutTimeMillis the cut time of the backup that gave {@code maxAgeMillis}, at most {@code cutTimeMillis};
 *     only {@link MetadataCodec} encodes it
 */
public record LastBackup(long cutTimeMillis, long maxAgeMillis, long maxAgeCutTimeMillis) {
    /** The names of a node's counters. They are absent before the first backup. */
    public static final String AGE_SECONDS = "backup_age_seconds";

    public static final String MAX_AGE_SECONDS = "backup_max_age_seconds";

    public LastBackup(long cutTimeMillis, long maxAgeMillis) {
        this(cutTimeMillis, maxAgeMillis, cutTimeMillis);
    }

    public static LastBackup read(ByteReader reader) {
        return new LastBackup(reader.readVarLong(), reader.readVarLong());
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(cutTimeMillis).writeVarLong(maxAgeMillis);
    }

    public LastBackup withMaxAgeCutTime(long timeMillis) {
        return new LastBackup(cutTimeMillis, maxAgeMillis, timeMillis);
    }

    /**
     * Returns the newer cut, with the limit of the newest backup that gave one, because backups can complete out of order.
     * A time of {@code recorded} after {@code nowMillis} comes from a fast clock, and is replaced.
     */
    public LastBackup mergeRecord(@Nullable LastBackup recorded, long nowMillis) {
        if (recorded == null) {
            return this;
        }
        long newestMillis = isOvertakenBy(recorded.cutTimeMillis, nowMillis) ? recorded.cutTimeMillis : cutTimeMillis;
        boolean keepsMaxAge = maxAgeMillis == 0
                || (recorded.maxAgeMillis != 0 && isOvertakenBy(recorded.maxAgeCutTimeMillis, nowMillis));
        LastBackup scheduled = keepsMaxAge ? recorded : this;
        return new LastBackup(
                newestMillis, scheduled.maxAgeMillis, Math.min(scheduled.maxAgeCutTimeMillis, newestMillis));
    }

    private boolean isOvertakenBy(long otherCutTimeMillis, long nowMillis) {
        return otherCutTimeMillis > cutTimeMillis && otherCutTimeMillis <= nowMillis;
    }

    public void addCounters(long nowMillis, Map<String, Long> counters) {
        counters.put(AGE_SECONDS, Math.max(0, nowMillis - cutTimeMillis) / 1000);
        counters.put(MAX_AGE_SECONDS, Math.max(0, maxAgeMillis + 999) / 1000);
    }
}
