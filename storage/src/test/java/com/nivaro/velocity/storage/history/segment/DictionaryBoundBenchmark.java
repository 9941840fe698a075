package com.nivaro.velocity.storage.history.segment;

import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * Measures the bytes at rest per event of one partition for several bounds of its dictionaries, on the same peak traffic.
 * The command is in {@code docs/internals/benchmarks.md}.
 *
 * <p>Arguments: an empty directory, the cluster's partition count, the number of checkpoints of 250,000 events, and each bound in MiB.
 */
final class DictionaryBoundBenchmark implements IndexEntrySink {
    private static final int CHECKPOINT_EVENTS = 250_000;
    private static final int REPORT_INTERVAL = 20;

    /** The index does not depend on the bound, so it is counted as 1.04 entries of the 8.4 bytes that {@code IndexBenchmark} measures. */
    private static final double INDEX_BYTES_PER_EVENT = 8.7;

    private final Path directory;
    private final long maxMebibytes;
    private final SegmentStore store;
    private long peakBytes;

    private DictionaryBoundBenchmark(Path parent, long maxMebibytes) throws IOException {
        this.maxMebibytes = maxMebibytes;
        directory = Files.createDirectories(parent.resolve(Long.toString(maxMebibytes)));
        SegmentOptions options = SegmentOptions.DEFAULT.withMaxDictionaryBytes(maxMebibytes << 20);
        store = new SegmentStore(directory, SegmentState.EMPTY, options, new SplittableRandom(1));
    }

    public static void main(String[] arguments) throws IOException {
        List<DictionaryBoundBenchmark> benchmarks = new ArrayList<>();
        for (String bound : Arrays.copyOfRange(arguments, 3, arguments.length)) {
            benchmarks.add(new DictionaryBoundBenchmark(Path.of(arguments[0]), Long.parseLong(bound)));
        }
        int cardCount = 40_000_000 / Integer.parseInt(arguments[1]);
        var shape = new PaymentTraffic.Shape(false, PaymentTraffic.IdFormat.RANDOM_UUID, cardCount, 2_000_000, 0);
        try (var traffic = new PaymentTraffic(shape)) {
            for (long count = 1; count <= Integer.parseInt(arguments[2]); count++) {
                List<TestRecord> records = traffic.runCheckpoint(CHECKPOINT_EVENTS);
                for (DictionaryBoundBenchmark benchmark : benchmarks) {
                    benchmark.appendRecords(records);
                    if (count % REPORT_INTERVAL == 0) {
                        benchmark.printSpace(count * CHECKPOINT_EVENTS);
                    }
                }
            }
        }
    }

    /** Equal fingerprints would look like versions of one key, which end a group of rows early. */
    @Override
    public long computeFingerprint(byte[] array, int offset, int length) {
        return Hashing.komihash5_0().hashBytesToLong(array, offset, length);
    }

    @Override
    public void addEntry(long fingerprint, long address) {}

    private void appendRecords(List<TestRecord> records) throws IOException {
        try (SegmentAppender appender = store.beginAppend(0, this, SegmentFixture.PACER)) {
            for (TestRecord record : records) {
                appender.addRecord(record.key(), 0, record.key().length, record.value(), 0, record.value().length);
            }
            store.publish(appender.prepare());
        }
        Directories.deleteChildrenExcept(directory, store.getState().listFiles().keySet());
        peakBytes = Math.max(peakBytes, store.getDictionaryBytes());
    }

    private void printSpace(long eventCount) {
        long byteCount = store.getState().listFiles().values().stream()
                .mapToLong(Long::longValue)
                .sum();
        System.out.printf(
                Locale.ROOT,
                "%s events, bound %s MiB: %.1f B per event, %s dictionaries, at most %s MiB%n",
                eventCount,
                maxMebibytes,
                (double) byteCount / eventCount + INDEX_BYTES_PER_EVENT,
                store.getState().dictionaries().size(),
                peakBytes >> 20);
    }
}
