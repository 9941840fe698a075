package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.storage.archive.ArchiveCut;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.backup.DirectoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive while cluster time is disputed, and equals a slow clock. */
final class BackdatedCutTest {
    private static final long TIME = 1_800_000_000_000L;

    @TempDir
    Path directory;

    @Test
    @Tag("extended")
    void datesCutsRightWhileOneClockIsSlowAndAnotherNodeIsDown() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            fixture.cluster.stopNode(3);
            fixture.cluster.setClockOffset(3, Duration.ofHours(-2));
            fixture.cluster.startNode(3);
            try (var follower = new RunningFollower(fixture.cluster, fixture.target)) {
                follower.waitForCut();
                fixture.cluster.stopNode(2);
                InProcessCluster.waitForProblem(fixture.client, "clocks disagree");
                follower.waitForCut();
                long cutMillis = follower.waitForCut();

                assertThat(new ArchiveLog(new DirectoryStore(fixture.target))
                                .findCutUntil(cutMillis)
                                .timeMillis())
                        .isEqualTo(cutMillis);
            }
        }
    }

    @Test
    void findsTheCutOfATimeBeforeTheBackdatedOnesOfAnEarlierRelease() throws IOException {
        var log = new ArchiveLog(new DirectoryStore(directory));
        ArchiveHeader header = new ArchiveHeader(0, 0, 1, 1, ArchiveHeader.CutReference.NONE, createEntries(0, 0));
        for (int second = 1; second <= 100; second++) {
            long timeMillis = TIME + second * 1000L;
            header = header.createNext(createEntries(timeMillis - (second > 20 ? 7_200_000 : 0), timeMillis));
            log.tryAppend(header, List.of());
        }

        assertThat(log.findCutUntil(TIME + 20_500).sequence()).isEqualTo(20);
        assertThat(log.findCutUntil(TIME + 50_000).sequence()).isEqualTo(50);
        assertThat(log.findCutUntil(TIME - 3_600_000)).isEqualTo(ArchiveHeader.CutReference.NONE);
    }

    private static ArchiveHeader.Entries createEntries(long timeMillis, long commandTimeMillis) {
        return new ArchiveHeader.Entries(
                new UUID(1, 1),
                false,
                List.of(),
                null,
                new ArchiveCut(timeMillis, commandTimeMillis, List.of(), List.of()));
    }
}
