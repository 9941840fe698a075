package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * The answer to a {@link LogRequest}.
 *
 * @param lastIndex the page covers the log through this entry, which has {@code lastEpoch}
 * @param entries for each entry with commands, its {@code var} index, {@code var} epoch and sized content
 */
public record LogPage(Status status, Replica replica, long lastIndex, long lastEpoch, byte[] entries) {
    /** The ordinal is sent. */
    public enum Status {
        READ,
        /** This replica no longer has the next entry. */
        MISSING,
        /** The log does not contain the entry that the request names, because the partition has lost data. */
        DIVERGED
    }

    /**
     * The state of the answering replica.
     *
     * @param timeMillis cluster time before the freshness round
     * @param archiveId that of the archive which the partition expects, or 0
     * @param restoredFence the sequence number of the fence with which the cluster was restored, or 0
     * @param hasWaitingDecisions whether an outcome waits for the archive
     */
    public record Replica(
            long appliedIndex,
            long appliedOffset,
            long timeMillis,
            long schemaRevision,
            long archiveId,
            long restoredFence,
            boolean hasWaitingDecisions) {}

    public static LogPage read(ByteReader reader) {
        return new LogPage(
                reader.readEnum(Status.class),
                new Replica(
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readLong(),
                        reader.readVarLong(),
                        reader.readBoolean()),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBytes(reader.getRemaining()));
    }

    public void write(ByteWriter writer) {
        writer.writeEnum(status);
        writer.writeVarLong(replica.appliedIndex)
                .writeVarLong(replica.appliedOffset)
                .writeVarLong(replica.timeMillis)
                .writeVarLong(replica.schemaRevision)
                .writeLong(replica.archiveId)
                .writeVarLong(replica.restoredFence)
                .writeBoolean(replica.hasWaitingDecisions)
                .writeVarLong(lastIndex)
                .writeVarLong(lastEpoch)
                .writeBytes(entries);
    }
}
