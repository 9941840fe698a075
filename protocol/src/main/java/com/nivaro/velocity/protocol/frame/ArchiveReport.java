package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * What an archive holds of one partition: the body of {@link FrameType#REPORT_ARCHIVE}, and of the command that logs it.
 *
 * @param archiveId a random number other than 0
 * @param storedIndex the archive has the entries through this index, so replicas keep only later ones for it
 * @param cutOffset every write through this offset is in the newest cut; 0 if this report has no cut
 * @param cutTimeMillis the time of that cut, or 0
 * @param maxLagMillis the age of the newest cut beyond which the cluster reports a problem
 * @param resumesDecisions whether the archive proves that the cluster's restore has lost no archived decision
 */
public record ArchiveReport(
        Action action,
        long archiveId,
        long storedIndex,
        long cutOffset,
        long cutTimeMillis,
        long maxLagMillis,
        boolean resumesDecisions) {
    /** The names of a node's counters. They are absent unless the cluster has an archive. */
    public static final String LAG_MILLIS = "archive_lag_ms";

    public static final String MAX_LAG_MILLIS = "archive_max_lag_ms";

    /** The ordinal is stored. */
    public enum Action {
        /** Makes this the partition's archive, unless it has another. */
        CLAIM,
        /** Is refused unless this is the partition's archive. */
        ADVANCE,
        /** The partition no longer expects {@code archiveId}. */
        END
    }

    public static ArchiveReport createEnd(long archiveId) {
        return new ArchiveReport(Action.END, archiveId, 0, 0, 0, 0, false);
    }

    public static ArchiveReport read(ByteReader reader) {
        ArchiveReport report = new ArchiveReport(
                reader.readEnum(Action.class),
                reader.readLong(),
                reader.readCounter(),
                reader.readCounter(),
                reader.readCounter(),
                reader.readCounter(),
                reader.readBoolean());
        reader.requireEnd();
        return report;
    }

    public ByteWriter write(ByteWriter writer) {
        writer.writeEnum(action);
        return writer.writeLong(archiveId)
                .writeVarLong(storedIndex)
                .writeVarLong(cutOffset)
                .writeVarLong(cutTimeMillis)
                .writeVarLong(maxLagMillis)
                .writeBoolean(resumesDecisions);
    }
}
