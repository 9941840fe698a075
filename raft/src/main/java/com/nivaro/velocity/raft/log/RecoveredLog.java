package com.nivaro.velocity.raft.log;

import com.nivaro.velocity.protocol.NodeAddress;
import java.util.List;

/**
 * What a replica finds on disk at start. All of it is durable.
 *
 * @param hardState the bytes last passed to {@link LogStorage#saveHardState}; empty if none survived
 * @param entries consecutive entries that continue the replica's checkpoint; a {@link LogEntry#createGap} stands for
 *     those that stay on disk
 * @param suspensionPeerId what the marker holds from {@link LogStorage#setSuspended}, or {@code NO_NODE}
 * @param fileIdentity changes when the log's files are copied
 * @param detachedEnd the end of a log that stays on disk while its checkpoint is unreadable, or {@link LogPosition#START}
 * @param machine that on which the log was opened
 */
public record RecoveredLog(
        byte[] hardState,
        List<LogEntry> entries,
        Condition condition,
        int suspensionPeerId,
        FileIdentity fileIdentity,
        LogPosition detachedEnd,
        MachineIdentity machine) {
    public RecoveredLog(
            byte[] hardState,
            List<LogEntry> entries,
            Condition condition,
            int suspensionPeerId,
            FileIdentity fileIdentity,
            LogPosition detachedEnd) {
        this(hardState, entries, condition, suspensionPeerId, fileIdentity, detachedEnd, MachineIdentity.UNKNOWN);
    }

    public RecoveredLog(byte[] hardState, List<LogEntry> entries, Condition condition, int suspensionPeerId) {
        this(hardState, entries, condition, suspensionPeerId, FileIdentity.UNKNOWN);
    }

    public RecoveredLog(
            byte[] hardState,
            List<LogEntry> entries,
            Condition condition,
            int suspensionPeerId,
            FileIdentity fileIdentity) {
        this(hardState, entries, condition, suspensionPeerId, fileIdentity, LogPosition.START);
    }

    public RecoveredLog(byte[] hardState, List<LogEntry> entries, Condition condition) {
        this(hardState, entries, condition, NodeAddress.NO_NODE);
    }

    public RecoveredLog withMachine(MachineIdentity newMachine) {
        return new RecoveredLog(hardState, entries, condition, suspensionPeerId, fileIdentity, detachedEnd, newMachine);
    }

    /** What storage can tell about the age of the disk. */
    public enum Condition {
        /** The marker survived, says that the replica was verified, and the disk is not behind it. */
        VERIFIED,
        /** The disk is consistent, but nothing shows that it is current, as after a reboot. */
        UNVERIFIED,
        /** As {@link #UNVERIFIED}, and the files are known to be a copy. */
        COPIED,
        /** The disk is empty, damaged, or behind its marker: acknowledged writes may be missing. */
        LOST
    }
}
