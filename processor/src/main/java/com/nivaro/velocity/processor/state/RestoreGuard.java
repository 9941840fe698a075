package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Refuses decisions after a restore from backup, a reported rollback or {@link RecordLosses}, until an operator accepts that outcomes are forgotten. */
public final class RestoreGuard {
    /** The start of the lost interval of the last restore, or 0 if there was none. */
    private long lostSinceMillis;

    private boolean isPending;

    /** Like {@link #lostSinceMillis}, for the last rollback of two disks that a caller has reported. */
    private long rollbackSinceMillis;

    private boolean isRollbackPending;

    /** From the cluster's metadata. It is not replicated, so applying a command must not read it. */
    private long clusterLostSinceMillis;

    private final RecordLosses recordLosses = new RecordLosses();

    public RecordLosses getRecordLosses() {
        return recordLosses;
    }

    public static void writeRestoreCommand(long lostSinceMillis, ByteWriter entry) {
        int prefixOffset = CommandType.RESTORE.beginCommand(entry);
        SizePrefix.endContent(entry.writeVarLong(lostSinceMillis), prefixOffset);
    }

    /** A backup of a cluster whose own restore was never accepted keeps the earlier start. */
    public void applyRestoreCommand(ByteReader command) {
        if (!isPending) {
            lostSinceMillis = command.readVarLong();
            isPending = true;
        }
    }

    /** Applies a {@link CommandType#REPORT_LOST_POSITION} whose offset is lost. */
    public void recordRollback(long lastKeptMillis) {
        long sinceMillis = Math.max(1, lastKeptMillis);
        rollbackSinceMillis = isRollbackPending ? Math.min(rollbackSinceMillis, sinceMillis) : sinceMillis;
        isRollbackPending = true;
    }

    /** Makes a partition that has lost its own record of the restore refuse decisions too. */
    public void setClusterLostSinceMillis(long millis) {
        clusterLostSinceMillis = millis;
    }

    /** Returns the start of the cluster's lost interval if this partition has no record of it, and otherwise 0. */
    public long getUnrecordedLostSinceMillis() {
        return lostSinceMillis == 0 ? clusterLostSinceMillis : 0;
    }

    public void applyAcceptCommand(ByteReader command) {
        if (command.hasRemaining()) {
            lostSinceMillis = command.readVarLong();
        }
        isPending = false;
        isRollbackPending = false;
        recordLosses.acceptFindings();
    }

    public void writeAcceptAnswer(ByteWriter answer) {
        answer.writeVarLong(lostSinceMillis);
        if (rollbackSinceMillis > 0) {
            answer.writeVarLong(rollbackSinceMillis);
        }
    }

    public long getLostSinceMillis() {
        return lostSinceMillis;
    }

    /** Returns whether the replicated state waits for an acceptance. */
    public boolean isPending() {
        return isPending || isRollbackPending || recordLosses.isPending();
    }

    /** Returns why decisions are refused, or null if they are not. */
    public @Nullable String findProblem() {
        String recordLoss = recordLosses.findProblem();
        if (recordLoss != null) {
            return recordLoss;
        }
        if (isRollbackPending) {
            return ("decisions are refused after a rollback of two disks: a caller has shown that writes since %s are lost,"
                            + " and a decision among them can be approved again; run `velocity restore accept` to accept that")
                    .formatted(Instant.ofEpochMilli(rollbackSinceMillis));
        }
        return isPending || getUnrecordedLostSinceMillis() != 0
                ? ("decisions are refused after a restore from backup: writes since %s may be lost, and a decision made"
                                + " since then can be approved again; run `velocity restore accept` to accept that")
                        .formatted(Instant.ofEpochMilli(isPending ? lostSinceMillis : clusterLostSinceMillis))
                : null;
    }

    public void requireAcceptance() {
        String problem = findProblem();
        if (problem != null) {
            throw new VelocityException(ErrorCode.RESTORE_NOT_ACCEPTED, problem);
        }
    }

    void writeRollback(ByteWriter section) {
        if (rollbackSinceMillis > 0) {
            section.writeVarLong(rollbackSinceMillis).writeBoolean(isRollbackPending);
        }
    }

    void restoreRollback(ByteReader section) {
        rollbackSinceMillis = section.readCounter();
        isRollbackPending = section.readBoolean();
    }

    void writeCheckpoint(ByteWriter metadata) {
        metadata.writeVarLong(lostSinceMillis).writeBoolean(isPending);
    }

    void restoreCheckpoint(ByteReader metadata) {
        lostSinceMillis = metadata.readVarLong();
        isPending = metadata.readBoolean();
    }
}
