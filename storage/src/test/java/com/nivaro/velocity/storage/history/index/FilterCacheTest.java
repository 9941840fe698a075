package com.nivaro.velocity.storage.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.storage.file.Pacer;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FilterCacheTest {
    @TempDir
    Path directory;

    @Test
    void servesBeforeAnyPlaneIsLoaded() throws IOException {
        try (var fixture = new IndexFixture(directory, Long.MAX_VALUE)) {
            fixture.addRun(0, 150_000);
            assertThat(fixture.measureAbsentReads(100_000)).isLessThan(0.001);
            fixture.reopenIndex();
            assertThat(fixture.cache.getLoadedBytes()).isZero();
            assertThat(fixture.listAddresses(IndexFixture.createFingerprint(256), Fingerprinter.NO_ID_TIME))
                    .containsExactly(2L);
            fixture.loadFilters();
            assertThat(fixture.measureAbsentReads(100_000)).isLessThan(0.001);
        }
    }

    @Test
    void halvesTheReadsWithEachPlaneAndUnloadsWithoutReading() throws IOException {
        try (var fixture = new IndexFixture(directory, Long.MAX_VALUE)) {
            fixture.addRun(0, 150_000);
            long planeBytes = fixture.cache.getLoadedBytes() / 16;
            assertThat(planeBytes * 8.0 / 150_000).isLessThan(1.13);
            var pacer = new Pacer(Long.MAX_VALUE);
            for (int planeCount = 7; planeCount >= 0; planeCount--) {
                fixture.cache.setBudgetBytes(planeCount * planeBytes + 1);
                assertThat(fixture.cache.rebalance(pacer)).isFalse();
                assertThat(fixture.cache.getLoadedBytes()).isEqualTo(planeCount * planeBytes);
                assertThat(fixture.measureAbsentReads(400 << planeCount) * (1 << planeCount))
                        .isBetween(0.8, 1.25);
            }
            assertThat(pacer.getAcquiredBytes()).isZero();
        }
    }

    @Test
    void givesTheSmallRunsOfAllIndexesMorePlanes() throws IOException {
        var cache = new FilterCache(40_000);
        try (var large = new IndexFixture(directory.resolve("large"), 1, cache, MergePolicy.DEFAULT);
                var small = new IndexFixture(directory.resolve("small"), 2, cache, MergePolicy.DEFAULT)) {
            large.addRun(0, 100_000);
            small.addRun(0, 1000);
            large.loadFilters();
            assertThat(cache.getLoadedBytes()).isBetween(28_000L, 40_000L);
            assertThat(large.measureAbsentReads(2000)).isBetween(0.2, 0.3);
            assertThat(small.measureAbsentReads(20_000)).isLessThan(0.005);
        }
    }

    @Test
    void omitsPlanesWhileIdRangesAnswerMostQueries() throws IOException {
        try (var fixture = new IndexFixture(directory, Long.MAX_VALUE)) {
            fixture.addRun(0, 150_000);
            long planeBytes = fixture.cache.getLoadedBytes() / 16;
            querySample(fixture, 1024);
            assertThat(fixture.cache.getLoadedBytes()).isEqualTo(8 * planeBytes);
            querySample(fixture, 24);
            assertThat(fixture.cache.getLoadedBytes()).isEqualTo(12 * planeBytes);
            querySample(fixture, 1);
            assertThat(fixture.cache.getLoadedBytes()).isEqualTo(16 * planeBytes);
            querySample(fixture, 1024);
            assertThat(fixture.cache.getLoadedBytes()).isEqualTo(16 * planeBytes);
        }
    }

    @Test
    void keepsThePlaneCountWhileTheProbeShareIsNearAPowerOfTwo() {
        var probeShare = new ProbeShare();
        probeShare.addSample(1.05 / 32);
        int omittedCount = probeShare.computeOmittedPlaneCount(0);
        assertThat(omittedCount).isEqualTo(4);
        for (int i = 0; i < 1000; i++) {
            probeShare.addSample(0.9 / 32);
        }
        assertThat(probeShare.computeOmittedPlaneCount(omittedCount)).isEqualTo(4);
        for (int i = 0; i < 1000; i++) {
            probeShare.addSample(0);
        }
        assertThat(probeShare.computeOmittedPlaneCount(omittedCount)).isEqualTo(ProbeShare.MAX_OMITTED_PLANE_COUNT);
    }

    @Test
    void queriesWithoutAllocation() throws IOException {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        try (var fixture = new IndexFixture(directory, Long.MAX_VALUE)) {
            fixture.addRun(0, 1000);
            var query = new FilterQuery();
            query.reset(fixture.fingerprinter);
            boolean[] matches = new boolean[1000];
            for (int number = 0; number < matches.length; number++) {
                query.addFingerprint(IndexFixture.createFingerprint(number), Fingerprinter.NO_ID_TIME);
            }
            fixture.index.queryFilters(query, matches);
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < 100; i++) {
                fixture.index.queryFilters(query, matches);
            }
            assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(1000);
            assertThat(matches).doesNotContain(false);
        }
    }

    /** Queries absent keys, of which one in {@code untimedInterval} lacks a UUIDv7 id, and then loads the planned planes. */
    private static void querySample(IndexFixture fixture, int untimedInterval) throws IOException {
        var query = new FilterQuery();
        query.reset(fixture.fingerprinter);
        for (int i = 1; i <= ProbeShare.SAMPLE_SIZE; i++) {
            query.addFingerprint(
                    IndexFixture.createFingerprint(-i), i % untimedInterval == 0 ? Fingerprinter.NO_ID_TIME : i);
        }
        fixture.index.queryFilters(query, new boolean[query.getKeyCount()]);
        fixture.loadFilters();
    }
}
