package com.nivaro.velocity.storage.wal;

import static com.nivaro.velocity.storage.wal.WalFixture.SEGMENT_BYTES;
import static com.nivaro.velocity.storage.wal.WalFixture.assertEntries;
import static com.nivaro.velocity.storage.wal.WalFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RecoveredLog.Condition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partition 0 cannot take a checkpoint, while partition 1 continues. */
final class StalledLogTest {
    private WalFixture wal;

    @BeforeEach
    void openLog(@TempDir Path root) throws IOException {
        wal = new WalFixture(root);
        wal.sizeLimitBytes = 6L * SEGMENT_BYTES;
        wal.restart();
        wal.verifyAll();
    }

    @AfterEach
    void closeLog() throws IOException {
        wal.close();
        assertThat(wal.failures).isEmpty();
    }

    @Test
    void detachesAllOfALogThatHasEntriesFromBeforeACopiedCheckpoint() throws IOException {
        wal.appendEntries(0, 1, 3, 1);
        appendEntriesAfterACopy();

        for (int startCount = 0; startCount < 2; startCount++) {
            restartWithoutCheckpoint();
            assertThat(wal.recovered.get(0).entries()).isEmpty();
            assertThat(wal.recovered.get(0).detachedEnd()).isEqualTo(new LogPosition(520, 5));
        }

        restartWithCheckpoint();
        assertEntries(wal.recovered.get(0).entries(), 501, 520);
    }

    @Test
    void staysWithinTheSizeLimitBesideADetachedLog() throws IOException {
        appendEntriesAfterACopy();

        for (int firstIndex : List.of(1, 121)) {
            restartWithoutCheckpoint();
            exceedSizeLimit(firstIndex);
        }

        restartWithCheckpoint();
        assertEntries(wal.recovered.get(0).entries(), 501, 520);
        assertEntries(wal.recovered.get(1).entries(), 239, 240);
        assertThat(wal.recovered.get(1).condition()).isEqualTo(Condition.VERIFIED);
    }

    @Test
    void staysWithinTheSizeLimitBesideEntriesThatNoCheckpointCovers() throws IOException {
        wal.appendEntries(0, 1, 3, 1);
        exceedSizeLimit(1);
        wal.appendEntries(0, 4, 5, 2);
        exceedSizeLimit(121);

        assertEntries(wal.readEntries(0, 1, 1 << 20), 1, 5);
        wal.restart();
        assertEntries(wal.recovered.get(0).entries(), 1, 5);
        assertThat(wal.recovered.get(0).condition()).isEqualTo(Condition.VERIFIED);
    }

    @Test
    void forgetsARemovedPartitionAfterTheSegmentOfItsRemovalWasRecycled() throws IOException {
        wal.checkpoints.put(2, LogPosition.START);
        wal.restart();
        wal.verifyAll();
        wal.appendEntries(0, 1, 3, 1);
        wal.appendEntries(2, 1, 30, 1);
        wal.shard.deletePartition(2, () -> {});
        wal.commit();
        exceedSizeLimit(1);

        wal.restart();

        assertThat(wal.recovered.get(2).entries()).isEmpty();
        assertThat(wal.recovered.get(2).condition()).isEqualTo(Condition.LOST);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void recoversBothLogsAfterRandomOverwritesAndCheckpoints(int seed) throws IOException {
        Random random = new Random(seed);
        List<List<Long>> epochsByPartition = List.of(new ArrayList<>(), new ArrayList<>());
        wal.sizeLimitBytes = SEGMENT_BYTES;
        wal.restart();
        for (long epoch = 1; epoch <= 20; epoch++) {
            int partition = random.nextInt(3) == 0 ? 0 : 1;
            List<Long> epochs = epochsByPartition.get(partition);
            int keptCount = random.nextInt((int) wal.checkpoints.get(partition).index(), epochs.size() + 1);
            epochs.subList(keptCount, epochs.size()).clear();
            for (int count = random.nextInt(1, 25); count > 0; count--) {
                epochs.add(epoch);
            }
            wal.appendEntries(partition, keptCount + 1, epochs.size(), epoch);
            if (partition == 1) {
                int index = random.nextInt(keptCount, epochs.size()) + 1;
                wal.checkpoint(1, index, epoch, Long.MAX_VALUE);
            }
            if (epoch % 5 == 0) {
                wal.restart();
                assertRecoveredEpochs(0, epochsByPartition.get(0));
                assertRecoveredEpochs(1, epochsByPartition.get(1));
            }
        }
    }

    private void assertRecoveredEpochs(int partition, List<Long> epochs) {
        int checkpointIndex = (int) wal.checkpoints.get(partition).index();
        assertThat(wal.recovered.get(partition).condition()).isEqualTo(Condition.VERIFIED);
        assertThat(wal.recovered.get(partition).entries())
                .map(LogEntry::epoch)
                .isEqualTo(epochs.subList(checkpointIndex, epochs.size()));
        assertEntries(wal.readEntries(partition, checkpointIndex + 1, 1 << 20), checkpointIndex + 1, epochs.size());
    }

    private void appendEntriesAfterACopy() {
        wal.logs.get(0).resetLog(500, 4);
        wal.appendEntries(0, 501, 520, 5);
    }

    /** Appends 120 entries to partition 1, checkpoints all but two, and waits until the log has shrunk. */
    private void exceedSizeLimit(long firstIndex) {
        wal.appendEntries(1, firstIndex, firstIndex + 119, 1);
        wal.checkpoint(1, firstIndex + 117, 1, Long.MAX_VALUE);
        waitUntil(() -> wal.log.getSegments().getBytesFrom(0) <= wal.sizeLimitBytes);
    }

    private void restartWithoutCheckpoint() throws IOException {
        wal.detachedPartitions.add(0);
        wal.restart();
    }

    private void restartWithCheckpoint() throws IOException {
        wal.detachedPartitions.clear();
        wal.checkpoints.put(0, new LogPosition(500, 4));
        wal.restart();
    }
}
