package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.raft.log.FileIdentity;
import com.nivaro.velocity.raft.log.MachineIdentity;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.log.RecoveredLog.Condition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What the file system shows about whether a log is a copy. A block-level snapshot shows only in {@code machine}.
 *
 * @param isLastSegmentCopied whether the newest segment was created after its last write, as by a copy that keeps the
 *     modification time. It exposes a restore into the original directory
 */
record CopyEvidence(FileIdentity directoryIdentity, MachineIdentity machine, boolean isLastSegmentCopied) {
    static CopyEvidence inspectFiles(Path directory, List<Segment> usedSegments) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(directory, BasicFileAttributes.class);
        // The JDK reports the modification time if the file system has no creation time.
        long creationNanos = attributes.creationTime().equals(attributes.lastModifiedTime())
                ? 0
                : attributes.creationTime().to(TimeUnit.NANOSECONDS);
        return new CopyEvidence(
                new FileIdentity((long) Files.getAttribute(directory, "unix:ino"), creationNanos),
                MachineFiles.LINUX.readIdentity(),
                !usedSegments.isEmpty() && isCopied(usedSegments.getLast().path()));
    }

    RecoveredLog annotateLog(RecoveredLog log) {
        return new RecoveredLog(
                log.hardState(),
                log.entries(),
                isLastSegmentCopied && log.condition() == Condition.UNVERIFIED ? Condition.COPIED : log.condition(),
                log.suspensionPeerId(),
                directoryIdentity,
                log.detachedEnd(),
                machine);
    }

    private static boolean isCopied(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        return showsCopy(attributes.creationTime(), attributes.lastModifiedTime(), (FileTime)
                Files.getAttribute(file, "unix:ctime"));
    }

    /**
     * A write after a backward step of the wall clock also precedes {@code creationTime}. It sets {@code changeTime}
     * to the same instant, whereas a copy leaves the time at which it has set {@code modificationTime}.
     */
    static boolean showsCopy(FileTime creationTime, FileTime modificationTime, FileTime changeTime) {
        return creationTime.compareTo(modificationTime) > 0 && !changeTime.equals(modificationTime);
    }
}
