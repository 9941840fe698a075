package com.nivaro.velocity.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.storage.backup.DirectoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ArchiveLogTest {
    private static final ArchiveClaims.Cluster CLUSTER = new ArchiveClaims.Cluster(new UUID(1, 2), 0, true, 0);
    private static final List<LogPosition> POSITIONS = List.of(new LogPosition(5, 1));

    @TempDir
    Path directory;

    private ArchiveLog log;

    @BeforeEach
    void createLog() {
        log = new ArchiveLog(new DirectoryStore(directory));
    }

    @Test
    void stopsAWriterThatWasPausedUntilItsNextNumberIsPruned() throws IOException {
        ArchiveHeader paused = appendCuts(claimLog(), 10, 20);
        ArchiveHeader newest = appendCuts(claimLog(), 30, 40, 50);
        log.deleteObjects(1, newest.sequence());

        assertThat(log.listObjects().keySet()).containsExactly(1L, 4L, 7L);
        assertThat(log.tryAppend(createCut(paused, 60), List.of())).isFalse();
    }

    @Test
    void repeatsAClaimThatHasTakenAPrunedNumber() throws IOException {
        ArchiveHeader first = appendCuts(claimLog(), 10);
        List<ArchiveHeader> overtaking = new ArrayList<>();
        ArchiveHeader claim = log.claimLog(newest -> {
            if (overtaking.isEmpty()) {
                overtaking.add(appendCuts(first, 20, 30, 40));
                log.deleteObjects(1, overtaking.getFirst().sequence());
            }
            return ArchiveClaims.createFollowerClaim(newest, CLUSTER, POSITIONS);
        });

        assertThat(claim.latestCut().timeMillis()).isEqualTo(40);
        assertThat(log.tryAppend(createCut(overtaking.getFirst(), 50), List.of()))
                .isFalse();
    }

    @Test
    void recognizesItsOwnObjectWhenAnAppendIsRepeated() throws IOException {
        ArchiveHeader header = createCut(claimLog(), 10);
        assertThat(log.tryAppend(header, List.of())).isTrue();
        assertThat(log.tryAppend(header, List.of())).isTrue();
        assertThat(log.readHeader(header.sequence())).isEqualTo(header);
    }

    @Test
    void findsTheLastCutUpToATime() throws IOException {
        appendCuts(claimLog(), 10, 20);
        appendCuts(claimLog(), 30);
        for (long timeMillis = 0; timeMillis < 40; timeMillis++) {
            assertThat(log.findCutUntil(timeMillis).timeMillis()).isEqualTo(timeMillis / 10 * 10);
        }
    }

    @Test
    void refusesToRestoreEntriesWithAGap() throws IOException {
        ArchiveHeader header = createCut(claimLog(), 10);
        log.tryAppend(header, List.of(new LogSection(0, 5, 6, new byte[1]), new LogSection(0, 7, 8, new byte[1])));
        try (var download = new LogDownload(directory.resolve("download"))) {
            assertThatThrownBy(() -> download.downloadObjects(log, 1, 2, Set.of(0)))
                    .hasMessageEndingWith("continues partition=0 after index=7, expected 6");
        }
    }

    private ArchiveHeader claimLog() throws IOException {
        return log.claimLog(newest -> ArchiveClaims.createFollowerClaim(newest, CLUSTER, POSITIONS));
    }

    private ArchiveHeader appendCuts(ArchiveHeader last, long... timesMillis) throws IOException {
        ArchiveHeader newest = last;
        for (long timeMillis : timesMillis) {
            newest = createCut(newest, timeMillis);
            assertThat(log.tryAppend(newest, List.of())).isTrue();
        }
        return newest;
    }

    private static ArchiveHeader createCut(ArchiveHeader last, long timeMillis) {
        return last.createNext(new ArchiveHeader.Entries(
                CLUSTER.clusterId(),
                false,
                POSITIONS,
                new ArchiveHeader.Base("base", 2, 1, 0),
                new ArchiveCut(timeMillis, timeMillis, List.of(), List.of())));
    }
}
