package com.nivaro.velocity.storage.history.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RunIndexTest {
    private static final long NO_TIME = Fingerprinter.NO_ID_TIME;

    @TempDir
    Path directory;

    @Test
    void storesARunInAboutSixBytesAndOneReadPerKey() throws IOException {
        try (var fixture = new IndexFixture(directory, 0)) {
            fixture.addRun(0, 200_000);
            Slice slice = fixture.index.getState().streamSlices().findAny().orElseThrow();
            assertThat(slice.entryPageCount() * 4096.0 / 200_000).isLessThan(6.2);
            assertThat(fixture.measureAbsentReads(2000)).isBetween(1.0, 1.03);
        }
    }

    @Test
    void storesOneKeyInTwoPages() throws IOException {
        try (var fixture = new IndexFixture(directory, Long.MAX_VALUE)) {
            byte[] key = FingerprinterTest.createEventKey(1, "charge", "4111");
            fixture.commitRun();
            assertThat(fixture.index.getState().countRuns()).isZero();
            fixture.builder.addKey(key, 0, key.length, 1L << 60);
            fixture.commitRun();
            try (IndexLookup lookup = fixture.index.openLookup()) {
                assertThat(IndexFixture.listAddresses(lookup.findCandidates(key, 0, key.length)))
                        .containsExactly(1L << 60);
            }
            assertThat(fixture.countStoredBytes()).isEqualTo(2 * 4096);
            assertThat(fixture.measureAbsentReads(10_000)).isLessThan(0.001);
        }
    }

    @Test
    void readsOnePageForTheNewestVersionOfAHotKeyAndForItsNeighbors() throws IOException {
        long hot = Fingerprinter.END / 2;
        try (var fixture = new IndexFixture(directory, 0)) {
            for (long address = 0; address < 100_000; address++) {
                fixture.addEntry(hot, NO_TIME, address);
            }
            fixture.addRun(0, 20_000);
            try (IndexLookup lookup = fixture.index.openLookup()) {
                CandidateCursor cursor = lookup.findCandidates(hot, NO_TIME);
                assertThat(cursor.readNextAddress()).isEqualTo(99_999);
                assertThat(cursor.getReadCount()).isLessThanOrEqualTo(2);
                assertThat(IndexFixture.listAddresses(cursor))
                        .hasSize(99_999)
                        .isSortedAccordingTo(Comparator.reverseOrder());
            }
            assertThat(fixture.measureAbsentReads(1000)).isLessThan(1.05);
        }
    }

    @Test
    void findsTheCandidatesOfABatchOrReportsItsDamage() throws IOException {
        try (var fixture = new IndexFixture(directory, 0)) {
            List<byte[]> keys = IntStream.range(0, 100)
                    .mapToObj(id -> FingerprinterTest.createEventKey(1, "charge-" + id, "4111"))
                    .toList();
            for (int id = 0; id < 90; id++) {
                fixture.builder.addKey(keys.get(id), 0, keys.get(id).length, id);
                if (id % 30 == 29) {
                    fixture.commitRun();
                }
            }
            try (IndexLookup lookup = fixture.index.openLookup()) {
                List<CandidateCursor> cursors = lookup.findCandidates(keys);
                for (int id = 0; id < keys.size(); id++) {
                    assertThat(IndexFixture.listAddresses(cursors.get(id)))
                            .isEqualTo(id < 90 ? List.of((long) id) : List.of());
                }
                for (int byteCount : new int[] {2 * 4096, 4096}) {
                    Files.write(Directories.listChildren(directory).getFirst(), new byte[byteCount]);
                    assertThatThrownBy(
                                    () -> lookup.findCandidates(keys).getLast().readNextAddress())
                            .isInstanceOf(DamagedStoreException.class);
                }
            }
        }
    }

    @Test
    void skipsOldRunsForNewTimeOrderedIdsDespiteFutureDatedOnes() throws IOException {
        var random = new SplittableRandom(1);
        long nowMillis = 1_800_000_000_000L;
        List<Long> futureTimes = new ArrayList<>();
        try (var fixture = new IndexFixture(directory, 0)) {
            for (int run = 0; run < 20; run++) {
                for (int i = 0; i < 1000; i++) {
                    long idTime = nowMillis++;
                    if (i % 100 == 0) {
                        idTime += random.nextLong(3_600_000, 1L << random.nextInt(22, 47));
                        futureTimes.add(idTime);
                    }
                    fixture.addEntry(IndexFixture.createFingerprint(idTime), idTime, run);
                }
                fixture.commitRun();
                fixture.mergeAll();
                assertThat(fixture.mayContain(1, nowMillis)).isFalse();
                assertThat(fixture.mayContain(1, nowMillis + 600_000)).isFalse();
            }
            assertThat(fixture.mayContain(1, NO_TIME)).isFalse();
            for (long idTime : futureTimes) {
                assertThat(fixture.listAddresses(IndexFixture.createFingerprint(idTime), idTime))
                        .isNotEmpty();
            }
        }
    }

    @Test
    void keepsTheFilesOfAnOpenLookupAfterAMerge() throws IOException {
        try (var fixture = new IndexFixture(directory, Long.MAX_VALUE)) {
            for (int run = 0; run < 8; run++) {
                fixture.addRun(run * 100L, 100);
            }
            try (IndexLookup lookup = fixture.index.openLookup()) {
                fixture.mergeAll();
                assertThat(Directories.listChildren(directory)).hasSize(9);
                assertThat(lookup.findCandidates(IndexFixture.createFingerprint(5), NO_TIME)
                                .readNextAddress())
                        .isZero();
            }
            fixture.deleteUnusedFiles();
            assertThat(Directories.listChildren(directory)).hasSize(1);
        }
    }

    @Test
    void servesLookupsAfterOneWasInterrupted() throws IOException {
        try (var fixture = new IndexFixture(directory, 0)) {
            fixture.addRun(0, 10);
            Thread.currentThread().interrupt();
            assertThatThrownBy(() -> fixture.listAddresses(1, NO_TIME)).isInstanceOf(ClosedByInterruptException.class);
            assertThat(Thread.interrupted()).isTrue();
            assertThat(fixture.listAddresses(IndexFixture.createFingerprint(5), NO_TIME))
                    .containsExactly(0L);
        }
    }

    @Test
    void refusesLookupsButProvesNothingAbsentAfterClose() throws IOException {
        var fixture = new IndexFixture(directory, Long.MAX_VALUE);
        fixture.addRun(0, 10);
        fixture.close();
        assertThat(fixture.mayContain(IndexFixture.createFingerprint(5), NO_TIME))
                .isTrue();
        assertThatThrownBy(fixture.index::openLookup).isInstanceOf(ClosedChannelException.class);
    }

    @Test
    void findsEveryPublishedKeyWhileRunsAreAddedMergedAndUnloaded() throws Exception {
        var publishedCount = new AtomicLong(500);
        var isDone = new AtomicBoolean();
        try (var fixture = new IndexFixture(directory, 1, new FilterCache(0), new MergePolicy(5000));
                var threads = Executors.newCachedThreadPool()) {
            fixture.addRun(0, 500);
            var random = new Random(1);
            List<Future<?>> tasks = Stream.<Callable<?>>of(
                            () -> fixture.tryMergeStep(),
                            () -> {
                                fixture.cache.setBudgetBytes(random.nextInt(1 << random.nextInt(18)));
                                return fixture.cache.rebalance(IndexFixture.UNLIMITED);
                            },
                            () -> assertThat(fixture.mayContain(
                                            IndexFixture.createFingerprint(random.nextLong(publishedCount.get())),
                                            NO_TIME))
                                    .isTrue(),
                            () -> {
                                long number = random.nextLong(publishedCount.get());
                                return assertThat(
                                                fixture.listAddresses(IndexFixture.createFingerprint(number), NO_TIME))
                                        .containsExactly(number / 128);
                            })
                    .<Future<?>>map(step -> threads.submit(() -> {
                        while (!isDone.get()) {
                            step.call();
                            Thread.sleep(0, 50_000);
                        }
                        return null;
                    }))
                    .toList();
            try {
                for (int run = 0; run < 60; run++) {
                    fixture.addRun(publishedCount.get(), 500);
                    publishedCount.addAndGet(500);
                }
            } finally {
                isDone.set(true);
            }
            for (Future<?> task : tasks) {
                task.get();
            }
            fixture.verifyFiles();
        }
    }
}
