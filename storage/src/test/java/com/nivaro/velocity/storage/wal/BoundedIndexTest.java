package com.nivaro.velocity.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.log.LogEntry;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The index keeps the offsets of only the newest entries, and every older entry can still be read. */
final class BoundedIndexTest {
    /** The smallest ring, of 64 entries. */
    private static final long MAX_OFFSET_BYTES = 0;

    @TempDir
    Path directory;

    @Test
    void indexesEntriesThatNoCheckpointCoversInBoundedMemory() {
        int entryCount = 2_000_000;
        var index = new PartitionIndex(0, 0, 64 << 10);
        var records = new WalRecord[entryCount];
        byte[] payload = {};
        Arrays.setAll(
                records, number -> new WalRecord(WalRecord.ENTRY, 0, number + 1, 1, Math.min(number, 1), payload));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int number = 0; number < entryCount; number++) {
            index.applyRecord(records[number], 1 + number / 100_000, number % 100_000 * 600);
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(1 << 20);
        assertThat(index.findUncheckpointedSegment()).isEqualTo(1);
        assertThat(index.findLocations(entryCount, 0))
                .containsExactly(new PartitionIndex.Location(20, 99_999 * 600, WalRecord.HEADER_BYTES));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void readsEveryEntryThroughReplacementsCheckpointsAndRestarts(int seed) throws IOException {
        var random = new Random(seed);
        List<List<Long>> epochsByPartition = List.of(new ArrayList<>(), new ArrayList<>());
        try (WalFixture wal = openLog()) {
            long epoch = 1;
            for (int step = 0; step < 150; step++) {
                int partition = random.nextInt(2);
                List<Long> epochs = epochsByPartition.get(partition);
                int checkpointIndex = (int) wal.checkpoints.get(partition).index();
                if (random.nextInt(10) == 0) {
                    epoch++;
                    epochs.subList(Math.max(checkpointIndex, epochs.size() - random.nextInt(100)), epochs.size())
                            .clear();
                }
                for (int count = 1 + random.nextInt(40); count > 0; count--) {
                    epochs.add(epoch);
                    wal.logs.get(partition).appendEntry(WalFixture.createEntry(epochs.size(), epoch));
                }
                if (random.nextInt(3) == 0) {
                    continue;
                }
                wal.commit();
                assertReads(
                        wal,
                        partition,
                        epochs,
                        random.nextInt(checkpointIndex, epochs.size()) + 1,
                        random.nextInt(50_000));
                if (random.nextInt(20) == 0) {
                    int index = random.nextInt(checkpointIndex, epochs.size()) + 1;
                    wal.checkpoint(partition, index, epochs.get(index - 1), index + 1);
                } else if (random.nextInt(20) == 0) {
                    wal.restart();
                }
            }
            assertThat(wal.failures).isEmpty();
        }
    }

    @Test
    void readsAroundADamagedEntryButNeverPastIt() throws IOException {
        try (WalFixture wal = openLog()) {
            wal.appendEntries(0, 1, 100, 1);
            // Block n + 1 of the first segment has entry n.
            WalFixture.flipBit(
                    wal.findSegmentPath(1), 6L * WalFixture.BLOCK_BYTES + GroupHeader.BYTES + WalRecord.HEADER_BYTES);
            WalFixture.flipBit(wal.findSegmentPath(1), 9L * WalFixture.BLOCK_BYTES);

            WalFixture.assertEntries(wal.readEntries(0, 1, Integer.MAX_VALUE), 1, 4);
            assertThat(wal.readEntries(0, 5, Integer.MAX_VALUE)).isEmpty();
            WalFixture.assertEntries(wal.readEntries(0, 6, Integer.MAX_VALUE), 6, 7);
            WalFixture.assertEntries(wal.readEntries(0, 9, 0), 9, 9);
        }
    }

    private WalFixture openLog() throws IOException {
        var wal = new WalFixture(directory);
        wal.maxOffsetBytes = MAX_OFFSET_BYTES;
        wal.restart();
        wal.verifyAll();
        return wal;
    }

    private static void assertReads(WalFixture wal, int partition, List<Long> epochs, int firstIndex, int maxBytes) {
        for (int index = firstIndex; index <= epochs.size(); ) {
            List<LogEntry> entries = wal.readEntries(partition, index, maxBytes);
            assertThat(entries).as("entries from index=%s", index).isNotEmpty();
            WalFixture.assertEntries(entries, index, index + entries.size() - 1);
            assertThat(entries)
                    .extracting(LogEntry::epoch)
                    .isEqualTo(epochs.subList(index - 1, index - 1 + entries.size()));
            if (entries.size() > 1) {
                assertThat(entries.stream()
                                .mapToInt(entry -> entry.payload().length)
                                .sum())
                        .isLessThanOrEqualTo(maxBytes);
            }
            index += entries.size();
        }
    }
}
