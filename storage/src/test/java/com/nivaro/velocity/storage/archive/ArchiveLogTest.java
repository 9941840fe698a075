package com.nivaro.velocity.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.storage.backup.DirectoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        var ruleCount = new AtomicInteger();
        ArchiveHeader claim = log.claimLog(newest -> {
            // The second call directly precedes the write.
            if (ruleCount.incrementAndGet() == 2) {
                overtaking.add(appendCuts(first, 20, 30, 40));
                log.deleteObjects(1, overtaking.getFirst().sequence());
            }
            return ArchiveClaims.createFollowerClaim(newest, false, CLUSTER, POSITIONS);
        });

        assertThat(log.listObjects().keySet()).containsExactly(1L, 3L, 5L, 6L);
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
    void findsACutBesidePrunedAndDamagedObjects() throws IOException {
        appendCuts(claimLog(), LongStream.rangeClosed(2, 150).toArray());
        log.deleteObjects(1, 70);
        damageObject(100, 20);
        damageObject(150, 20);
        for (long timeMillis : List.of(70L, 71L, 99L, 101L, 149L)) {
            assertThat(log.findCutUntil(timeMillis).timeMillis()).isEqualTo(timeMillis);
        }
        assertThat(log.findCutUntil(69).sequence()).isZero();
        assertThat(log.findCutUntil(100).sequence()).isEqualTo(99);
        assertThat(log.findCutUntil(200).sequence()).isEqualTo(149);
    }

    /** The offsets are in the header and in the section. */
    @ParameterizedTest
    @ValueSource(ints = {20, 500})
    void claimsAfterADamagedTailWithTheCutBeforeItAndWithoutABase(int offset) throws IOException {
        ArchiveHeader last = createCut(appendCuts(claimLog(), 10), 20);
        log.tryAppend(last, List.of(new LogSection(0, 5, 6, new byte[1000])));
        damageObject(last.sequence(), offset);

        ArchiveHeader claim = claimLog();
        assertThat(claim.sequence()).isEqualTo(4);
        assertThat(claim.latestCut()).isEqualTo(new ArchiveHeader.CutReference(2, 10, false));
        assertThat(((ArchiveHeader.Entries) claim.body()).base()).isNull();
        log.deleteObjects(1, appendCuts(claim, 30).sequence());
        assertThat(log.listObjects()).containsKeys(1L, 4L, 5L).doesNotContainKey(2L);
    }

    /** Release 0.4.0 wrote such cuts, and its restore such fences. */
    @Test
    void resumesNoDecisionAfterACutWithoutAToken() throws IOException {
        ArchiveHeader cut = appendCuts(claimLog(), 10);
        log.tryAppend(ArchiveClaims.createFence(cut, "old", true).createHeader(cut), List.of());
        assertThat(log.claimLog(newest -> ArchiveClaims.createFence(newest, "old", true))
                        .body())
                .isEqualTo(new ArchiveHeader.Fence("old", false));

        var restored = new ArchiveClaims.Cluster(new UUID(3, 4), cut.archiveId(), true, 3);
        ArchiveHeader claim =
                log.claimLog(newest -> ArchiveClaims.createFollowerClaim(newest, false, restored, POSITIONS));
        assertThat(((ArchiveHeader.Entries) claim.body()).resumesDecisions()).isFalse();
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

    private void damageObject(long sequence, int offset) throws IOException {
        Path file = Path.of(log.formatLocation(sequence));
        byte[] content = Files.readAllBytes(file);
        content[offset] ^= 1;
        Files.write(file, content);
    }

    private ArchiveHeader claimLog() throws IOException {
        return log.claimLog(newest -> ArchiveClaims.createFollowerClaim(newest, false, CLUSTER, POSITIONS));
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
