package com.nivaro.velocity.storage.wal;

import static com.nivaro.velocity.storage.wal.WalFixture.BLOCK_BYTES;
import static com.nivaro.velocity.storage.wal.WalFixture.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.tuple;

import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.RecoveredLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WalRecoveryTest {
    private WalFixture wal;

    @BeforeEach
    void openLog(@TempDir Path directory) throws IOException {
        wal = new WalFixture(directory);
        wal.restart();
        wal.verifyAll();
    }

    @AfterEach
    void closeLog() throws IOException {
        wal.close();
    }

    @Test
    void keepsEntriesOfAllPartitionsInMemoryOnlyWithinOneBudget() throws IOException {
        wal.appendEntries(0, 1, 20, 1);
        wal.appendEntries(1, 1, 20, 1);
        wal.appendEntries(1, 16, 25, 2);
        wal.close();

        Map<Integer, RecoveredLog> logs = recoverLogs(0, -1, "");

        assertThat(logs.get(1).entries())
                .filteredOn(LogEntry::isGap)
                .extracting(LogEntry::index, LogEntry::epoch)
                .containsExactly(tuple(15L, 1L), tuple(25L, 2L));
        assertThat(recoverLogs(10_000, -1, "").values().stream()
                        .flatMap(log -> log.entries().stream())
                        .mapToLong(entry -> entry.payload().length)
                        .sum())
                .isBetween(5_000L, 10_000L);
    }

    @Test
    void takesAnUnreadableLastGroupForALossAndKeepsTheGroupsBeforeIt() throws IOException {
        wal.appendEntries(0, 1, 6, 1);
        wal.close();
        Files.delete(wal.markerPath);

        RecoveredLog log = recoverLogs(Long.MAX_VALUE, findLastGroupOffset(), "Input/output error")
                .get(0);

        assertThat(log.condition()).isEqualTo(RecoveredLog.Condition.LOST);
        WalFixture.assertEntries(log.entries(), 1, 5);
    }

    @Test
    void failsOnAnErrorThatSaysNothingAboutTheStoredBytes() throws IOException {
        wal.close();

        assertThatIOException().isThrownBy(() -> recoverLogs(Long.MAX_VALUE, 0, "Cannot allocate memory"));
    }

    private long findLastGroupOffset() throws IOException {
        byte[] content = Files.readAllBytes(wal.findSegmentPath(1));
        int end = content.length - 1;
        while (content[end] == 0) {
            end--;
        }
        return end & -BLOCK_BYTES;
    }

    /** Every read that includes {@code failingOffset} fails with {@code message}. */
    private Map<Integer, RecoveredLog> recoverLogs(long maxRecoveredBytes, long failingOffset, String message)
            throws IOException {
        var recovery = new WalRecovery(wal.checkpoints, maxRecoveredBytes, Long.MAX_VALUE);
        var pool = new SegmentPool(new WalOptions(wal.directory, wal.markerPath, SEGMENT_BYTES, 0));
        for (Segment segment : pool.loadDirectory()) {
            recovery.scanSegment(segment, reader -> (offset, length, readAheadBytes) -> {
                if (segment.number() == 1
                        && offset <= failingOffset
                        && failingOffset < offset + Math.max(length, readAheadBytes)) {
                    throw new IOException(message);
                }
                return reader.readRange(offset, length, readAheadBytes);
            });
        }
        return recovery.completeRecovery(MarkerFile.open(wal.markerPath));
    }
}
