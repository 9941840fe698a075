package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard thread reads the counters for each status request, so that must neither visit every file nor wait for a lock. */
class StoreCountersTest {
    private static final int RECORD_COUNT = 10;

    @TempDir
    Path directory;

    @Test
    void readsTheCountersOfManyFilesAsCheaplyAsThoseOfFew() throws IOException {
        try (var fixture = new StoreFixture(directory, RECORD_COUNT)) {
            fixture.writeCheckpointsThrough(2);
            long fewFilesBytes = measureAllocatedBytes(fixture);
            fixture.writeCheckpointsThrough(100);

            assertThat(fixture.getCounter("index_run_count")).isGreaterThanOrEqualTo(100);
            assertThat(measureAllocatedBytes(fixture)).isLessThan(2 * fewFilesBytes);
        }
    }

    @Test
    void followsCheckpointsMergesAndARestart() throws IOException {
        try (var fixture = new StoreFixture(directory, RECORD_COUNT)) {
            fixture.writeCheckpointsThrough(20);
            assertThat(fixture.getCounter("stored_record_count")).isEqualTo(20 * (RECORD_COUNT + 1));
            assertThat(fixture.getCounter("merge_backlog_count")).isPositive();
            fixture.runMaintenance();
            assertThat(fixture.getCounter("merge_backlog_count")).isZero();
            long runCount = fixture.getCounter("index_run_count");
            assertThat(runCount).isLessThan(20);

            fixture.reopenStore();
            assertThat(fixture.getCounter("index_run_count")).isEqualTo(runCount);
            assertThat(fixture.getCounter("stored_window_bytes")).isPositive();
            fixture.loadFilters(1 << 20);
            assertThat(fixture.getCounter("filter_bytes")).isPositive();
        }
    }

    @Test
    void readsTheCountersWhileTheFilterThreadHoldsItsLock() throws Exception {
        try (var fixture = new StoreFixture(directory, RECORD_COUNT)) {
            fixture.writeCheckpointsThrough(2);
            synchronized (fixture.getFilterCache()) {
                assertThat(CompletableFuture.supplyAsync(() -> fixture.getCounter("filter_bytes"))
                                .get(20, TimeUnit.SECONDS))
                        .isPositive();
            }
        }
    }

    private static long measureAllocatedBytes(StoreFixture fixture) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long lowestBytes = Long.MAX_VALUE;
        for (int round = 0; round < 3; round++) {
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            fixture.getCounter("stored_record_count");
            lowestBytes = Math.min(lowestBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
        }
        return lowestBytes;
    }
}
