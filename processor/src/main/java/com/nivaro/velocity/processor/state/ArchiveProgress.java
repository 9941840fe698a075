package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ArchiveReport;

/** Which archive follows a partition, and how far it has got. Every number is 0 while there is none. */
public final class ArchiveProgress {
    private long archiveId;
    private long restoredFence;
    private long storedIndex;

    /** The time of the newest cut, or of the first claim until there is one. */
    private long lagStartMillis;

    private long maxLagMillis;

    /** Follows {@link CommandType#RESTORE} if the restore has written the fence {@code fenceSequence} into its archive. */
    public static void writeFencedRestoreCommand(long archiveId, long fenceSequence, ByteWriter entry) {
        int prefixOffset = CommandType.FENCED_RESTORE.beginCommand(entry);
        SizePrefix.endContent(entry.writeLong(archiveId).writeVarLong(fenceSequence), prefixOffset);
    }

    public long getArchiveId() {
        return archiveId;
    }

    public long getRestoredFence() {
        return restoredFence;
    }

    public long getStoredIndex() {
        return storedIndex;
    }

    public long computeLagMillis(long timeMillis) {
        return Math.max(0, timeMillis - lagStartMillis);
    }

    public long getMaxLagMillis() {
        return maxLagMillis;
    }

    /** Returns false, and changes nothing, if the report is not of this partition's archive. */
    public boolean tryApplyReport(ArchiveReport report, long logTime) {
        if (report.archiveId() == 0
                || (archiveId != report.archiveId()
                        && (archiveId != 0 || report.action() == ArchiveReport.Action.ADVANCE))) {
            return false;
        }
        if (report.action() == ArchiveReport.Action.END) {
            forgetArchive();
            return true;
        }
        // After accepted data loss, a claim can name a lower index.
        storedIndex = report.action() == ArchiveReport.Action.CLAIM
                ? report.storedIndex()
                : Math.max(storedIndex, report.storedIndex());
        if (report.cutTimeMillis() > 0 || archiveId == 0) {
            lagStartMillis = report.cutTimeMillis() > 0 ? report.cutTimeMillis() : logTime;
        }
        archiveId = report.archiveId();
        maxLagMillis = report.maxLagMillis();
        return true;
    }

    /** A restored cluster has no archive, unless {@link #applyFencedRestore} follows. */
    public void forgetArchive() {
        archiveId = 0;
        restoredFence = 0;
        storedIndex = 0;
    }

    /** The cluster must continue that archive, so that no second restore of it can prove anything. */
    public void applyFencedRestore(ByteReader command, long logTime) {
        archiveId = command.readLong();
        restoredFence = command.readVarLong();
        lagStartMillis = logTime;
    }

    void writeCheckpoint(ByteWriter section) {
        if (archiveId != 0) {
            section.writeLong(archiveId).writeVarLong(restoredFence).writeVarLong(storedIndex);
            section.writeVarLong(lagStartMillis).writeVarLong(maxLagMillis);
        }
    }

    void restoreCheckpoint(ByteReader section) {
        archiveId = section.readLong();
        restoredFence = section.readCounter();
        storedIndex = section.readCounter();
        lagStartMillis = section.readCounter();
        maxLagMillis = section.readCounter();
    }
}
