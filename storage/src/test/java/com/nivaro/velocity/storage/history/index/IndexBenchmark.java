package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.Directories;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Grows one index by checkpoints of real event keys, and reports thread CPU time. Arguments: an empty directory, the
 * number of runs, the records per run, the filter budget in bits per final record, and optionally "reads" or "lookups".
 */
public final class IndexBenchmark {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final int KEY_BYTES = 27;
    private static final int CHECKPOINT_RECORD_COUNT = 600_000;
    private static final int QUERY_KEY_COUNT = 1 << 16;

    private final IndexFixture fixture;
    private final SplittableRandom random = new SplittableRandom(1);
    private final FilterQuery query = new FilterQuery();
    private long matchCount;

    private IndexBenchmark(IndexFixture fixture) {
        this.fixture = fixture;
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory(Path.of(arguments[0]), "index");
        int runCount = Integer.parseInt(arguments[1]);
        int runRecordCount = Integer.parseInt(arguments[2]);
        long recordCount = (long) runCount * runRecordCount;
        long budgetBytes = (long) (recordCount * Double.parseDouble(arguments[3]) / Byte.SIZE);
        try (var fixture = new IndexFixture(directory, budgetBytes)) {
            var benchmark = new IndexBenchmark(fixture);
            benchmark.growIndex(runCount, runRecordCount);
            if (List.of(arguments).contains("lookups")) {
                benchmark.reportLookups();
            } else if (List.of(arguments).contains("reads")) {
                benchmark.reportReads(recordCount);
                benchmark.reportReads(recordCount + benchmark.addBaseRun(recordCount));
            }
        } finally {
            Directories.deleteRecursively(directory);
        }
    }

    /** Queries are sampled after each checkpoint of the last half, because the number of runs oscillates. */
    private void growIndex(int runCount, int runRecordCount) throws IOException {
        byte[] keys = new byte[runRecordCount * KEY_BYTES];
        int[] batchSizes = {1, 8, 64};
        long[] queryNanos = new long[batchSizes.length];
        long addNanos = 0;
        long writeNanos = 0;
        long mergeNanos = 0;
        long runCountSum = 0;
        long sampleCount = 0;
        for (int run = 0; run < runCount; run++) {
            fillKeys(keys);
            long startNanos = THREADS.getCurrentThreadCpuTime();
            addKeys(keys, (long) run * runRecordCount);
            long addedNanos = THREADS.getCurrentThreadCpuTime();
            fixture.commitRun();
            long writtenNanos = THREADS.getCurrentThreadCpuTime();
            fixture.mergeAll();
            fixture.loadFilters();
            addNanos += addedNanos - startNanos;
            writeNanos += writtenNanos - addedNanos;
            mergeNanos += THREADS.getCurrentThreadCpuTime() - writtenNanos;
            if (run >= runCount / 2) {
                for (int i = 0; i < batchSizes.length; i++) {
                    queryNanos[i] += timeQueries(batchSizes[i]);
                }
                runCountSum += fixture.index.getState().countRuns();
                sampleCount++;
            }
        }
        double recordCount = (double) runCount * runRecordCount;
        double keyCount = (double) sampleCount * QUERY_KEY_COUNT;
        System.out.printf(
                Locale.ROOT,
                "per record: add %.1f ns, write %.1f ns, merge %.1f ns, written %.2f B, stored %.2f B, memory %.2f B%n"
                        + "per absent key: %.0f, %.0f and %.0f ns in batches of 1, 8 and 64; %.1f runs; %.4f%% match%n",
                addNanos / recordCount,
                writeNanos / recordCount,
                mergeNanos / recordCount,
                fixture.writtenBytes / recordCount,
                fixture.countStoredBytes() / recordCount,
                fixture.cache.getLoadedBytes() / recordCount,
                queryNanos[0] / keyCount,
                queryNanos[1] / keyCount,
                queryNanos[2] / keyCount,
                (double) runCountSum / sampleCount,
                100 * matchCount / keyCount / batchSizes.length);
    }

    private void addKeys(byte[] keys, long firstNumber) {
        for (int i = 0; i < keys.length / KEY_BYTES; i++) {
            fixture.builder.addKey(keys, i * KEY_BYTES, KEY_BYTES, (firstNumber + i) / 128);
        }
    }

    private long timeQueries(int batchSize) {
        byte[] keys = new byte[QUERY_KEY_COUNT * KEY_BYTES];
        fillKeys(keys);
        boolean[] matches = new boolean[batchSize];
        long startNanos = THREADS.getCurrentThreadCpuTime();
        for (int first = 0; first < QUERY_KEY_COUNT; first += batchSize) {
            queryBatch(keys, first, matches);
        }
        return THREADS.getCurrentThreadCpuTime() - startNanos;
    }

    private void queryBatch(byte[] keys, int first, boolean[] matches) {
        query.reset(fixture.fingerprinter);
        for (int i = first; i < first + matches.length; i++) {
            query.addKey(keys, i * KEY_BYTES, KEY_BYTES);
        }
        fixture.index.queryFilters(query, matches);
        for (boolean match : matches) {
            matchCount += match ? 1 : 0;
        }
    }

    /** Merges all runs, and adds half the records that start the next such merge. Returns their number. */
    private long addBaseRun(long recordCount) throws IOException {
        fixture.cache.setBudgetBytes(0);
        long startNanos = THREADS.getCurrentThreadCpuTime();
        int stepCount = fixture.mergeAll();
        System.out.printf(
                Locale.ROOT,
                "base merge: %s steps, %.1f ns per record%n",
                stepCount,
                (double) (THREADS.getCurrentThreadCpuTime() - startNanos) / recordCount);
        long addedCount = 0;
        for (; addedCount < recordCount / 16; addedCount += CHECKPOINT_RECORD_COUNT) {
            fixture.addRun(recordCount + addedCount, CHECKPOINT_RECORD_COUNT);
            fixture.mergeAll();
        }
        return addedCount;
    }

    private void reportReads(long recordCount) throws IOException {
        for (double bits : new double[] {0, 0.5, 1, 2, 3.2, 4.3, 6.6, 9, 10, 16}) {
            fixture.cache.setBudgetBytes((long) (recordCount * bits / Byte.SIZE));
            long startNanos = System.nanoTime();
            fixture.loadFilters();
            System.out.printf(
                    Locale.ROOT,
                    "budget %.1f bits: loaded %.2f bits in %.1f s, %.4f reads per absent key, %s runs%n",
                    bits,
                    (double) fixture.cache.getLoadedBytes() * Byte.SIZE / recordCount,
                    (System.nanoTime() - startNanos) / 1e9,
                    fixture.measureAbsentReads((int) (10_000 * Math.pow(1.4, bits))),
                    fixture.index.getState().countRuns());
        }
    }

    /** Without filters, each absent key reads a page of each run. */
    private void reportLookups() throws IOException {
        fixture.cache.setBudgetBytes(0);
        fixture.mergeAll();
        fixture.loadFilters();
        for (int batchSize : new int[] {16, 1, 4, 16, 1, 4, 16, 1, 4, 16}) {
            long startCpuNanos = THREADS.getCurrentThreadCpuTime();
            long startNanos = System.nanoTime();
            long readCount = 0;
            while (readCount < 20_000) {
                readCount += lookUpBatch(batchSize);
            }
            System.out.printf(
                    Locale.ROOT,
                    "batches of %s: %.1f us of CPU and %.1f us per read%n",
                    batchSize,
                    (THREADS.getCurrentThreadCpuTime() - startCpuNanos) / 1e3 / readCount,
                    (System.nanoTime() - startNanos) / 1e3 / readCount);
        }
    }

    private long lookUpBatch(int batchSize) throws IOException {
        List<byte[]> keys =
                Stream.generate(() -> new byte[KEY_BYTES]).limit(batchSize).toList();
        keys.forEach(this::fillKeys);
        long readCount = 0;
        try (IndexLookup lookup = fixture.index.openLookup()) {
            for (CandidateCursor cursor : lookup.findCandidates(keys)) {
                cursor.readNextAddress();
                readCount += cursor.getReadCount();
            }
        }
        return readCount;
    }

    /** Event keys of a UUIDv4 and a 16-digit card number. */
    private void fillKeys(byte[] keys) {
        random.nextBytes(keys);
        for (int offset = 0; offset < keys.length; offset += KEY_BYTES) {
            keys[offset] = 0x10;
            keys[offset + 1] = 0x41;
            keys[offset + 8] = 0x40;
            keys[offset + 18] = 0x42;
        }
    }
}
