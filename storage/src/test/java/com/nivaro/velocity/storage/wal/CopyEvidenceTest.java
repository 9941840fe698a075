package com.nivaro.velocity.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.log.FileIdentity;
import com.nivaro.velocity.raft.log.RecoveredLog.Condition;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyEvidenceTest {
    @TempDir
    Path root;

    @Test
    void keepsTheIdentityAcrossRebootsAndChangesItWithACopy() throws IOException {
        try (WalFixture fixture = new WalFixture(root)) {
            fixture.restart();
            fixture.verifyAll();
            FileIdentity original = fixture.recovered.getFirst().fileIdentity();
            rebootMachine(fixture);
            assertThat(fixture.recovered.getFirst().condition()).isEqualTo(Condition.UNVERIFIED);
            assertThat(fixture.recovered.getFirst().fileIdentity().differsFrom(original))
                    .isFalse();

            stopLog(fixture);
            Path source = Files.move(fixture.directory, root.resolve("source"));
            Files.createDirectory(fixture.directory);
            for (Path file : Directories.listChildren(source)) {
                Files.copy(file, fixture.directory.resolve(file.getFileName()));
            }
            rebootMachine(fixture);
            assertThat(fixture.recovered.getFirst().fileIdentity().differsFrom(original))
                    .isTrue();
        }
    }

    @Test
    void reportsASegmentThatWasCreatedAfterItsLastWrite() throws IOException {
        try (WalFixture fixture = new WalFixture(root)) {
            fixture.restart();
            fixture.verifyAll();
            stopLog(fixture);
            FileTime earlierTime = FileTime.fromMillis(1_000_000);
            boolean hasCreationTimes = false;
            for (Path file : Directories.listChildren(fixture.directory)) {
                Files.setLastModifiedTime(file, earlierTime);
                hasCreationTimes = !Files.readAttributes(file, BasicFileAttributes.class)
                        .creationTime()
                        .equals(earlierTime);
            }
            rebootMachine(fixture);
            assertThat(fixture.recovered.getFirst().condition())
                    .isEqualTo(hasCreationTimes ? Condition.COPIED : Condition.UNVERIFIED);
        }
    }

    @Test
    void reportsNoCopyIfTheWallClockSteppedBackBeforeTheLastWrite() throws IOException {
        try (WalFixture fixture = new WalFixture(root)) {
            fixture.restart();
            fixture.verifyAll();
            stopLog(fixture);
            Path segment = fixture.findSegmentPath(1);
            FileTime modificationTime = Files.getLastModifiedTime(segment);
            // No call sets a creation time, so the test supplies that of a clock which was an hour ahead.
            FileTime creationTime = FileTime.from(modificationTime.toInstant().plusSeconds(3_600));
            FileTime changeTime = (FileTime) Files.getAttribute(segment, "unix:ctime");
            assertThat(CopyEvidence.showsCopy(creationTime, modificationTime, changeTime))
                    .isFalse();
        }
    }

    private static void stopLog(WalFixture fixture) throws IOException {
        fixture.close();
    }

    private static void rebootMachine(WalFixture fixture) throws IOException {
        stopLog(fixture);
        Files.delete(fixture.markerPath);
        fixture.restart();
    }
}
