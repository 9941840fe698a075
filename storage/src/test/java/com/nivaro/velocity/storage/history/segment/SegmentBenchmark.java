package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Measures the space and the thread CPU time of one of 18 partitions at peak. Appends are timed for the second half of the
 * events. The command is in {@code journal/design/history-segments.md}.
 *
 * <p>Arguments: an empty directory and a file of records. To generate that file, add the number of checkpoints of 250,000 events, {@code peak} or {@code guarded}, a {@link
 * PaymentTraffic.IdFormat}, and the share of new cards.
 */
final class SegmentBenchmark implements IndexEntrySink {
    private static final int CHECKPOINT_EVENTS = 250_000;
    private static final int SAMPLE_INTERVAL = 2048;
    private static final double INDEX_ENTRY_BYTES = 7.2;
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private final Map<TestRecord, Long> sampledAddresses = new HashMap<>();
    private long entryCount;
    private long scannedCount;

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        Path recordFile = Path.of(arguments[1]);
        if (arguments.length > 2) {
            var shape = new PaymentTraffic.Shape(
                    arguments[3].equals("guarded"),
                    PaymentTraffic.IdFormat.valueOf(arguments[4]),
                    40_000_000 / 18,
                    2_000_000,
                    Double.parseDouble(arguments[5]));
            generateRecords(recordFile, shape, Integer.parseInt(arguments[2]));
        }
        List<byte[]> checkpoints = new ArrayList<>();
        ChunkFile.readChunks(recordFile, checkpoints::add);
        SegmentBenchmark benchmark = new SegmentBenchmark();
        benchmark.measureReads(directory, benchmark.measureAppends(directory, checkpoints));
    }

    /** A cheap function of the id or feed index, because hashing belongs to the index's cost. */
    @Override
    public long computeFingerprint(byte[] array, int offset, int length) {
        return (array[offset] & 0xF) == 3
                ? Long.reverseBytes(LittleEndian.getLong(array, offset + 1)) >>> 4
                : LittleEndian.getLong(array, offset + 9);
    }

    @Override
    public void addEntry(long fingerprint, long address) {
        entryCount++;
    }

    private static void generateRecords(Path file, PaymentTraffic.Shape shape, int checkpointCount) throws IOException {
        try (var traffic = new PaymentTraffic(shape)) {
            Stream<byte[]> chunks = Stream.generate(() -> {
                ByteWriter chunk = new ByteWriter();
                for (TestRecord record : traffic.runCheckpoint(CHECKPOINT_EVENTS)) {
                    chunk.writeInt(record.key().length)
                            .writeInt(record.value().length)
                            .writeBytes(record.key())
                            .writeBytes(record.value());
                }
                return chunk.toByteArray();
            });
            ChunkFile.writeChunks(file, chunks.limit(checkpointCount).toList(), SegmentFixture.PACER);
        }
    }

    private SegmentState measureAppends(Path directory, List<byte[]> checkpoints) throws IOException {
        Pacer pacer = new Pacer(Long.MAX_VALUE);
        long[] cpuNanos = new long[checkpoints.size()];
        long heapBytes = -THREADS.getCurrentThreadAllocatedBytes();
        try (var store = createStore(directory, SegmentState.EMPTY)) {
            for (int index = 0; index < checkpoints.size(); index++) {
                NativeMemory.refillReserve(64L << 20);
                cpuNanos[index] = -THREADS.getCurrentThreadCpuTime();
                store.publish(appendRecords(store, checkpoints.get(index), pacer));
                cpuNanos[index] += THREADS.getCurrentThreadCpuTime();
                Directories.deleteChildrenExcept(
                        directory, store.getState().listFiles().keySet());
            }
            double eventCount = (double) checkpoints.size() * CHECKPOINT_EVENTS;
            var timed = Arrays.stream(cpuNanos).skip(cpuNanos.length / 2).summaryStatistics();
            System.out.printf(
                    Locale.ROOT,
                    "append %.0f ns (fastest checkpoint %s ns) and %.1f heap bytes per event, written %.1f B, dictionaries %s MiB%n",
                    timed.getAverage() / CHECKPOINT_EVENTS,
                    timed.getMin() / CHECKPOINT_EVENTS,
                    (heapBytes + THREADS.getCurrentThreadAllocatedBytes()) / eventCount,
                    pacer.getAcquiredBytes() / eventCount,
                    store.getDictionaryBytes() >> 20);
            printSpace(store.getState(), eventCount);
            return store.getState();
        }
    }

    private SegmentState appendRecords(SegmentStore store, byte[] records, Pacer pacer) throws IOException {
        try (SegmentAppender appender = store.beginAppend(0, this, pacer)) {
            for (int offset = 0; offset < records.length; ) {
                int keyLength = LittleEndian.getInt(records, offset);
                int valueLength = LittleEndian.getInt(records, offset + Integer.BYTES);
                offset += 2 * Integer.BYTES;
                appender.addRecord(records, offset, keyLength, records, offset + keyLength, valueLength);
                offset += keyLength + valueLength;
            }
            return appender.prepare();
        }
    }

    private void printSpace(SegmentState state, double eventCount) {
        Map<String, Double> bytesByPart = new TreeMap<>();
        state.segments()
                .forEach(
                        segment -> bytesByPart.merge(segment.kind().name(), (double) segment.byteCount(), Double::sum));
        for (DictionaryState dictionary : state.dictionaries()) {
            bytesByPart.merge("dictionary", (double) dictionary.texts().getCommittedBytes(), Double::sum);
            bytesByPart.merge("heads", (double) dictionary.heads().getCommittedBytes(), Double::sum);
        }
        bytesByPart.put("index", entryCount * INDEX_ENTRY_BYTES);
        bytesByPart.put(
                "total",
                bytesByPart.values().stream().mapToDouble(Double::doubleValue).sum());
        bytesByPart.forEach((part, bytes) -> System.out.printf(Locale.ROOT, "%s %.2f B, ", part, bytes / eventCount));
        System.out.printf(Locale.ROOT, "%s dictionaries%n", state.dictionaries().size());
    }

    private void measureReads(Path directory, SegmentState state) throws IOException {
        try (SegmentStore store = createStore(directory, state)) {
            long startNanos = System.nanoTime();
            long startCpuNanos = THREADS.getCurrentThreadCpuTime();
            store.loadDictionaries(SegmentFixture.PACER);
            System.out.printf(
                    Locale.ROOT,
                    "loading %s ms, with %s ms of CPU%n",
                    (System.nanoTime() - startNanos) / 1_000_000,
                    (THREADS.getCurrentThreadCpuTime() - startCpuNanos) / 1_000_000);
            startCpuNanos = THREADS.getCurrentThreadCpuTime();
            store.scanEvents(0, 0, 0, this::sampleEvent);
            System.out.printf(
                    Locale.ROOT,
                    "scan %s ns per event%n",
                    (THREADS.getCurrentThreadCpuTime() - startCpuNanos) / scannedCount);
            measureLookups("in memory", store);
        }
        try (SegmentStore store = createStore(directory, state)) {
            measureLookups("on disk", store);
        }
    }

    private boolean sampleEvent(long address, byte[] array, int keyLength, int valueLength) {
        if (scannedCount++ % SAMPLE_INTERVAL == 0) {
            sampledAddresses.put(TestRecord.copyOf(array, keyLength, valueLength), address);
        }
        return true;
    }

    private void measureLookups(String label, SegmentStore store) throws IOException {
        long startCpuNanos = THREADS.getCurrentThreadCpuTime();
        long startReadCount = store.getReadCount();
        for (Map.Entry<TestRecord, Long> sample : sampledAddresses.entrySet()) {
            if (store.findValue(sample.getValue(), sample.getKey().key()) == null) {
                throw new IllegalStateException("the store lacks " + sample.getKey());
            }
        }
        double count = sampledAddresses.size();
        System.out.printf(
                Locale.ROOT,
                "lookup with dictionaries %s: %.1f us of CPU and %.2f reads%n",
                label,
                (THREADS.getCurrentThreadCpuTime() - startCpuNanos) / 1000.0 / count,
                (store.getReadCount() - startReadCount) / count);
    }

    private static SegmentStore createStore(Path directory, SegmentState state) {
        return new SegmentStore(directory, state, SegmentOptions.DEFAULT, new SplittableRandom(1));
    }
}
