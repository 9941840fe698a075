package com.nivaro.velocity.storage.wal;

import static com.nivaro.velocity.storage.wal.WalFixture.BLOCK_BYTES;
import static com.nivaro.velocity.storage.wal.WalFixture.SEGMENT_BYTES;
import static com.nivaro.velocity.storage.wal.WalFixture.assertEntries;
import static com.nivaro.velocity.storage.wal.WalFixture.createEntry;
import static com.nivaro.velocity.storage.wal.WalFixture.flipBit;
import static com.nivaro.velocity.storage.wal.WalFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.log.RecoveredLog.Condition;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a fresh fixture, block 0 of segment 1 is the preamble, block 1 the verification, and block n + 1 entry n. */
final class WriteAheadLogTest {
    private WalFixture wal;

    @BeforeEach
    void openLog(@TempDir Path root) throws IOException {
        wal = new WalFixture(root);
        wal.restart();
        assertConditions(Condition.LOST, Condition.LOST);
        wal.verifyAll();
    }

    @AfterEach
    void closeLog() throws IOException {
        wal.close();
        assertThat(wal.failures).isEmpty();
    }

    @Test
    void recoversEntriesAndHardStateAfterRestart() throws IOException {
        wal.logs.get(1).saveHardState(new byte[] {7});
        wal.appendEntries(0, 1, 80, 1);
        wal.appendEntries(1, 1, 3, 2);
        wal.restart();
        assertConditions(Condition.VERIFIED, Condition.VERIFIED);
        assertEntries(wal.recovered.get(0).entries(), 1, 80);
        assertEntries(wal.recovered.get(1).entries(), 1, 3);
        assertThat(wal.recovered.get(0).hardState()).isEmpty();
        assertThat(wal.recovered.get(1).hardState()).containsExactly(7);
    }

    @Test
    void forgetsDeletedPartitionAndRecoversOnlyItsNewLog() throws IOException {
        wal.appendEntries(0, 1, 40, 1);
        wal.appendEntries(1, 1, 2, 1);
        AtomicBoolean isDeleted = new AtomicBoolean();
        wal.shard.deletePartition(0, () -> isDeleted.set(true));
        wal.commit();
        wal.shard.submitBatch();
        assertThat(isDeleted).isTrue();
        assertThat(wal.log.createPartition(0).condition()).isEqualTo(Condition.LOST);
        wal.logs.set(0, wal.shard.openPartition(0));
        wal.restart();
        assertConditions(Condition.LOST, Condition.VERIFIED);
        assertThat(wal.recovered.get(0).entries()).isEmpty();
        wal.appendEntries(0, 1, 3, 2);
        wal.restart();
        assertEntries(wal.recovered.get(0).entries(), 1, 3);
    }

    @Test
    void purgesReleasedEntriesFromEveryFileWithoutFurtherWritesAndKeepsTheOthers() throws IOException {
        wal.appendEntries(0, 1, 100, 1);
        wal.checkpoint(0, 70, 1, 71);
        wal.appendEntries(1, 1, 2, 1);
        long syncCount = wal.log.getWriter().getSyncCount();
        BooleanSupplier isPurged = wal.log.beginPurge();
        WalFixture.waitUntil(() -> wal.log.getWriter().getSyncCount() > syncCount);
        assertThat(isPurged.getAsBoolean()).isFalse();
        assertEntries(wal.readEntries(0, 100, 1), 100, 100);

        wal.checkpoint(0, 100, 1, 101);
        wal.checkpoint(1, 2, 1, 3);
        WalFixture.waitUntil(isPurged);
        wal.appendEntries(0, 101, 102, 1);

        String content =
                wal.copyFiles().values().stream().map(HexFormat.of()::formatHex).collect(Collectors.joining());
        assertThat(LongStream.rangeClosed(1, 102).filter(index -> {
                    byte[] payload = createEntry(index, 1).payload();
                    return payload.length > Long.BYTES
                            && content.contains(HexFormat.of().formatHex(payload));
                }))
                .containsExactly(101L, 102L);
        wal.restart();
        assertConditions(Condition.VERIFIED, Condition.VERIFIED);
        assertEntries(wal.recovered.get(0).entries(), 101, 102);
    }

    @Test
    void storesEntryLargerThanSegment() throws IOException {
        byte[] payload = new byte[3 << 20];
        new Random(1).nextBytes(payload);
        wal.logs.get(0).appendEntry(new LogEntry(1, 1, payload));
        wal.commit();
        assertThat(wal.readEntries(0, 1, 1).getFirst().payload()).isEqualTo(payload);
        wal.restart();
        assertThat(wal.recovered.get(0).entries().getFirst().payload()).isEqualTo(payload);
    }

    @Test
    void replacesSuffixWhenEntryIsOverwritten() throws IOException {
        wal.appendEntries(0, 1, 20, 1);
        wal.logs.get(0).appendEntry(createEntry(4, 2));
        assertEntries(wal.readEntries(0, 1, 1 << 20), 1, 3);
        wal.commit();
        wal.restart();
        assertThat(wal.recovered.get(0).entries()).map(LogEntry::epoch).containsExactly(1L, 1L, 1L, 2L);
    }

    @Test
    void rejectsEntryThatLeavesGap() {
        assertThatThrownBy(() -> wal.logs.get(0).appendEntry(createEntry(2, 1)))
                .isInstanceOf(IllegalStateException.class);
    }

    @Test
    void readsEntriesWithinByteLimitAlsoAfterRestart() throws IOException {
        wal.appendEntries(0, 1, 40, 1);
        assertEntries(wal.readEntries(0, 5, 1 << 20), 5, 40);
        wal.checkpoint(0, 30, 1, 1);
        wal.restart();
        assertEntries(wal.recovered.get(0).entries(), 31, 40);
        assertEntries(wal.readEntries(0, 1, 1 << 20), 1, 40);
        assertEntries(wal.readEntries(0, 7, 0), 7, 7);
        int twoEntryBytes =
                createEntry(7, 1).payload().length + createEntry(8, 1).payload().length;
        assertEntries(wal.readEntries(0, 7, twoEntryBytes), 7, 8);
        assertThat(wal.readEntries(0, 41, 1 << 20)).isEmpty();
    }

    @Test
    void stopsReadAtDamagedEntry() throws IOException {
        wal.appendEntries(0, 1, 20, 1);
        flipBit(wal.findSegmentPath(1), 6L * BLOCK_BYTES + GroupHeader.BYTES + WalRecord.HEADER_BYTES);
        assertEntries(wal.readEntries(0, 1, 1 << 20), 1, 4);
        assertThat(wal.readEntries(0, 5, 1 << 20)).isEmpty();
    }

    @Test
    void isUnverifiedAfterReboot() throws IOException {
        wal.appendEntries(0, 1, 3, 1);
        wal.close();
        Files.delete(wal.markerPath);
        wal.restart();
        assertConditions(Condition.UNVERIFIED, Condition.UNVERIFIED);
        wal.logs.get(1).setVerified(true);
        wal.restart();
        assertConditions(Condition.UNVERIFIED, Condition.VERIFIED);
    }

    @Test
    void truncatesTornTailThatWasNeverReportedDurable() throws IOException {
        wal.appendEntries(0, 1, 4, 1);
        byte[] markerBeforeLastWrite = Files.readAllBytes(wal.markerPath);
        wal.appendEntries(0, 5, 5, 1);
        wal.close();
        Files.write(wal.markerPath, markerBeforeLastWrite);
        try (RandomAccessFile file = new RandomAccessFile(wal.findSegmentPath(1).toFile(), "rw")) {
            file.setLength(6L * BLOCK_BYTES + GroupHeader.BYTES + 10);
        }
        wal.restart();
        assertConditions(Condition.VERIFIED, Condition.VERIFIED);
        assertEntries(wal.recovered.get(0).entries(), 1, 4);
        wal.appendEntries(0, 5, 6, 2);
        wal.restart();
        assertConditions(Condition.VERIFIED, Condition.VERIFIED);
        assertEntries(wal.recovered.get(0).entries(), 1, 6);
    }

    @Test
    void isLostWhenLastDurableGroupIsDamaged() throws IOException {
        wal.appendEntries(0, 1, 5, 1);
        wal.close();
        flipBit(wal.findSegmentPath(1), 6L * BLOCK_BYTES + 50);
        wal.restart();
        assertConditions(Condition.LOST, Condition.LOST);
        assertEntries(wal.recovered.get(0).entries(), 1, 4);
    }

    @Test
    void staysLostUntilHardStateIsSavedWhenValidDataFollowsDamage() throws IOException {
        wal.appendEntries(0, 1, 9, 1);
        wal.close();
        Files.delete(wal.markerPath);
        flipBit(wal.findSegmentPath(1), 6L * BLOCK_BYTES + 50);
        wal.restart();
        assertConditions(Condition.LOST, Condition.LOST);
        assertEntries(wal.recovered.get(0).entries(), 1, 4);
        wal.restart();
        assertConditions(Condition.LOST, Condition.LOST);
        wal.appendEntries(0, 5, 7, 1);
        wal.verifyAll();
        wal.close();
        Files.delete(wal.markerPath);
        wal.restart();
        assertConditions(Condition.UNVERIFIED, Condition.UNVERIFIED);
        assertEntries(wal.recovered.get(0).entries(), 1, 7);
    }

    @Test
    void losesOnlyPartitionsWithEntriesInMissingSegment() throws IOException {
        wal.appendEntries(0, 1, 40, 1);
        wal.close();
        Files.delete(wal.findSegmentPath(2));
        wal.restart();
        assertConditions(Condition.LOST, Condition.VERIFIED);
        assertEntries(wal.recovered.get(0).entries(), 1, 14);
    }

    @Test
    void neverReturnsWrongOrSilentlyShortLogAfterRandomBitFlip() throws IOException {
        wal.logs.get(0).saveHardState(new byte[] {9});
        wal.appendEntries(0, 1, 25, 1);
        wal.appendEntries(0, 12, 30, 2);
        Map<Path, byte[]> files = wal.copyFiles();
        byte[] marker = Files.readAllBytes(wal.markerPath);
        Random random = new Random(42);
        int lostCount = 0;
        for (int trial = 0; trial < 60; trial++) {
            wal.restoreFiles(files);
            Files.write(wal.markerPath, marker);
            flipBit(
                    wal.findSegmentPath(1 + random.nextInt(3)),
                    (long) random.nextInt(16) * BLOCK_BYTES + random.nextInt(200));
            wal.restart();
            RecoveredLog log = wal.recovered.get(0);
            assertEntries(log.entries(), 1, log.entries().size());
            if (log.condition() == Condition.LOST) {
                lostCount++;
            } else {
                assertThat(log.entries()).hasSize(30);
                assertThat(log.entries().get(11).epoch()).isEqualTo(2);
                assertThat(log.hardState()).containsExactly(9);
            }
        }
        assertThat(lostCount).isPositive();
    }

    @Test
    void isLostWhenOlderCopyIsRestored() throws IOException {
        wal.appendEntries(0, 1, 3, 1);
        Map<Path, byte[]> olderCopy = wal.copyFiles();
        wal.restart();
        wal.appendEntries(0, 4, 4, 1);
        wal.restoreFiles(olderCopy);
        wal.restart();
        assertConditions(Condition.LOST, Condition.LOST);
    }

    @Test
    void isLostWhenLongerCopyFromDivergedHistoryIsRestored() throws IOException {
        Map<Path, byte[]> commonAncestor = wal.copyFiles();
        wal.restart();
        wal.appendEntries(0, 1, 20, 1);
        Map<Path, byte[]> longerCopy = wal.copyFiles();
        wal.restoreFiles(commonAncestor);
        wal.restart();
        wal.verifyAll();
        wal.appendEntries(0, 1, 2, 2);
        wal.restoreFiles(longerCopy);
        wal.restart();
        assertConditions(Condition.LOST, Condition.LOST);
    }

    @Test
    void recyclesCheckpointedSegmentsAndKeepsHardState() throws IOException {
        wal.logs.get(1).saveHardState(new byte[] {3});
        for (int index = 1; index <= 200; index++) {
            wal.appendEntries(0, index, index, 1);
            wal.checkpoint(0, Math.max(0, index - 2), index > 2 ? 1 : 0, Long.MAX_VALUE);
        }
        waitUntil(() -> wal.findSegmentPath(10) == null);
        assertThat(wal.readEntries(0, 1, 1 << 20)).isEmpty();
        wal.restart();
        assertConditions(Condition.VERIFIED, Condition.VERIFIED);
        assertEntries(wal.recovered.get(0).entries(), 199, 200);
        assertThat(wal.recovered.get(1).hardState()).containsExactly(3);
    }

    @Test
    void keepsSegmentsForPeersOnlyUpToSizeLimit() throws IOException {
        wal.sizeLimitBytes = 4L * SEGMENT_BYTES;
        wal.restart();
        wal.appendEntries(0, 1, 100, 1);
        assertEntries(wal.readEntries(0, 1, 1 << 20), 1, 100);
        assertThat(wal.shard.getPinnedBytes()).isGreaterThan(wal.sizeLimitBytes);
        wal.checkpoint(0, 100, 1, 1);
        assertThat(wal.shard.getPinnedBytes()).isZero();
        waitUntil(() -> wal.readEntries(0, 1, 1).isEmpty());
        assertEntries(wal.readEntries(0, 60, 1 << 20), 60, 100);
    }

    @Test
    void isLostWhenCheckpointIsOlderThanReleasedEntries() throws IOException {
        wal.appendEntries(1, 1, 5, 1);
        wal.checkpoint(1, 5, 1, Long.MAX_VALUE);
        wal.appendEntries(0, 1, 40, 1);
        wal.checkpoint(0, 40, 1, Long.MAX_VALUE);
        waitUntil(() -> wal.findSegmentPath(1) == null);
        wal.checkpoints.put(1, LogPosition.START);
        wal.restart();
        assertConditions(Condition.VERIFIED, Condition.LOST);
        assertThat(wal.recovered.get(1).entries()).isEmpty();
    }

    @Test
    void discardsLogThatConflictsWithInstalledCheckpoint() throws IOException {
        wal.appendEntries(0, 1, 10, 1);
        wal.checkpoints.put(0, new LogPosition(6, 2));
        wal.restart();
        assertConditions(Condition.VERIFIED, Condition.VERIFIED);
        assertThat(wal.recovered.get(0).entries()).isEmpty();
        wal.appendEntries(0, 7, 8, 2);
        wal.restart();
        assertEntries(wal.recovered.get(0).entries(), 7, 8);
    }

    @Test
    void continuesFromResetPosition() throws IOException {
        wal.appendEntries(0, 1, 3, 1);
        wal.logs.get(0).resetLog(500, 4);
        wal.checkpoints.put(0, new LogPosition(500, 4));
        wal.appendEntries(0, 501, 502, 5);
        assertThat(wal.readEntries(0, 1, 1 << 20)).isEmpty();
        wal.restart();
        assertConditions(Condition.VERIFIED, Condition.VERIFIED);
        assertEntries(wal.recovered.get(0).entries(), 501, 502);
    }

    @Test
    void reportsFailedWriteAndNeverItsDurability() throws IOException {
        wal.log.getWriter().close();
        long sequence = wal.logs.get(0).appendEntry(createEntry(1, 1));
        wal.shard.submitBatch();
        waitUntil(() -> !wal.failures.isEmpty());
        assertThat(wal.failures.removeFirst()).hasCauseInstanceOf(IOException.class);
        assertThat(wal.shard.getDurableSequence()).isLessThan(sequence);
    }

    private void assertConditions(Condition... expected) {
        assertThat(wal.recovered).map(RecoveredLog::condition).isEqualTo(List.of(expected));
    }
}
