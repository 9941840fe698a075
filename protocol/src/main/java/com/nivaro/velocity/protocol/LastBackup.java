package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster knows about its newest backup.
 *
 * @param maxAgeMillis the age at which the next one is overdue, or 0 if none is expected
 */
public record LastBackup(long cutTimeMillis, long maxAgeMillis) {
    /** The names of a node's counters. They are absent before the first backup. */
    public static final String AGE_SECONDS = "backup_age_seconds";

    public static final String MAX_AGE_SECONDS = "backup_max_age_seconds";

    public static LastBackup read(ByteReader reader) {
        return new LastBackup(reader.readVarLong(), reader.readVarLong());
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(cutTimeMillis).writeVarLong(maxAgeMillis);
    }

    /** A backup that expects no successor is not part of a schedule, and so keeps the limit of {@code previous}. */
    public LastBackup inheritMaxAge(@Nullable LastBackup previous) {
        return maxAgeMillis == 0 && previous != null ? new LastBackup(cutTimeMillis, previous.maxAgeMillis) : this;
    }

    /**
     * Returns the record with the newer cut, because backups can complete out of order. A cut of {@code recorded} after
     * {@code nowMillis} comes from a fast clock, and is replaced.
     */
    public LastBackup mergeRecord(@Nullable LastBackup recorded, long nowMillis) {
        return recorded != null && recorded.cutTimeMillis > cutTimeMillis && recorded.cutTimeMillis <= nowMillis
                ? recorded.inheritMaxAge(this)
                : inheritMaxAge(recorded);
    }

    public void addCounters(long nowMillis, Map<String, Long> counters) {
        counters.put(AGE_SECONDS, Math.max(0, nowMillis - cutTimeMillis) / 1000);
        counters.put(MAX_AGE_SECONDS, Math.max(0, maxAgeMillis + 999) / 1000);
    }
}
