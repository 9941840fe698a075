package com.nivaro.velocity.storage.history.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MergeTest {
    private static final long SLICE_ENTRY_COUNT = 20_000;

    @TempDir
    Path directory;

    @Test
    void mergesEightRunsOfATierAtATime() throws IOException {
        try (var fixture = new IndexFixture(directory, Long.MAX_VALUE)) {
            for (int run = 1; run <= 65; run++) {
                fixture.addRun(run * 5000L, 5000);
                fixture.mergeAll();
                assertThat(fixture.index.getState().countRuns()).isEqualTo(run / 64 + run / 8 % 8 + run % 8);
            }
        }
    }

    @Test
    void continuesASlicedMergeAfterARestartInBoundedSpace() throws IOException {
        try (var fixture = createSlicedFixture(0)) {
            fixture.addRun(0, 100_000);
            fixture.addRun(100_000, 100_000);
            assertThat(fixture.mergeAll()).isEqualTo(10);
            fixture.addRun(200_000, 25_000);
            assertThat(fixture.index.countMergeBacklog(fixture.isDeleted)).isEqualTo(225_000);
            while (fixture.tryMergeStep()) {
                assertThat(fixture.index.getState().countEntries()).isLessThan(225_000 + 25_000 + SLICE_ENTRY_COUNT);
                fixture.reopenIndex();
            }
            assertThat(fixture.index.getState().countRuns()).isOne();
            assertThat(fixture.index.getState().countEntries()).isEqualTo(225_000);
            assertThat(fixture.index.countMergeBacklog(fixture.isDeleted)).isZero();
        }
    }

    @Test
    void mergesSmallRunsBetweenTheStepsOfALargeMerge() throws IOException {
        try (var fixture = createSlicedFixture(0)) {
            fixture.addRun(0, 30_000);
            fixture.addRun(30_000, 30_000);
            fixture.tryMergeStep();
            for (int run = 0; run < 8; run++) {
                fixture.addRun(60_000L + run, 1);
            }
            int runCount = fixture.index.getState().countRuns();
            assertThat(fixture.tryMergeStep()).isTrue();
            assertThat(fixture.index.getState().countRuns()).isEqualTo(runCount - 7);
            assertThat(fixture.mergeAll()).isEqualTo(2);
            assertThat(fixture.index.getState().countRuns()).isEqualTo(2);
        }
    }

    @Test
    void leavesNoFileOfACancelledMerge() throws IOException {
        try (var fixture = new IndexFixture(directory, 0)) {
            fixture.addRun(0, 80_000);
            fixture.addRun(80_000, 80_000);
            var checkCount = new AtomicInteger();
            assertThat(fixture.index.prepareMerge(
                            fixture.isDeleted, IndexFixture.UNLIMITED, () -> checkCount.incrementAndGet() > 30))
                    .isNull();
            assertThat(Directories.listChildren(directory)).hasSize(3);
            fixture.deleteUnusedFiles();
            assertThat(Directories.listChildren(directory)).hasSize(2);
            assertThat(fixture.mergeAll()).isOne();
        }
    }

    @Test
    void repeatsARunWhoseWriteFailed() throws IOException {
        var failingPacer = new Pacer(Long.MAX_VALUE) {
            @Override
            public void acquireBytes(long byteCount) throws InterruptedIOException {
                throw new InterruptedIOException();
            }
        };
        try (var fixture = new IndexFixture(directory, 0)) {
            fixture.addEntry(7, Fingerprinter.NO_ID_TIME, 9);
            assertThatThrownBy(() -> fixture.index.prepareRun(fixture.builder, failingPacer))
                    .isInstanceOf(IOException.class);
            fixture.commitRun();
            assertThat(fixture.listAddresses(7, Fingerprinter.NO_ID_TIME)).containsExactly(9L);
            assertThat(Directories.listChildren(directory)).hasSize(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1100", "9223372036854775807, 1500"})
    void boundsTheEntriesOfDeletedSegments(long budgetBytes, long maxEntriesPerSegment) throws IOException {
        long retainedSegmentCount = 30;
        try (var fixture = new IndexFixture(directory, budgetBytes)) {
            for (long segment = 0; segment < 90; segment++) {
                for (int i = 0; i < 1000; i++) {
                    long address = IndexFixture.createAddress(segment, i / 100);
                    fixture.addEntry(
                            IndexFixture.createFingerprint(segment * 1000 + i), Fingerprinter.NO_ID_TIME, address);
                }
                fixture.commitRun();
                fixture.deletedSegments.add(segment - retainedSegmentCount);
                fixture.commitState(fixture.index.getState().dropDeadRuns(fixture.isDeleted));
                fixture.mergeAll();
                assertThat(fixture.index.getState().countEntries())
                        .isLessThanOrEqualTo(retainedSegmentCount * maxEntriesPerSegment);
            }
        }
    }

    @Test
    void dropsARunOfDeletedSegmentsWithoutAMerge() throws IOException {
        try (var fixture = new IndexFixture(directory, 0)) {
            fixture.addRun(0, 1000);
            fixture.deletedSegments.add(0L);
            fixture.commitState(fixture.index.getState().dropDeadRuns(fixture.isDeleted));
            assertThat(Directories.listChildren(directory)).isEmpty();
        }
    }

    private IndexFixture createSlicedFixture(long budgetBytes) throws IOException {
        return new IndexFixture(directory, 1, new FilterCache(budgetBytes), new MergePolicy(SLICE_ENTRY_COUNT));
    }
}
