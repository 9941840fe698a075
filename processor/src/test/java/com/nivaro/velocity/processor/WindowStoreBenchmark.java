package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.aggregate.AggregateMemory;
import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.aggregate.WindowPart;
import com.nivaro.velocity.processor.definition.DecisionTarget;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.processor.state.PartitionLineage;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Measures the windows of one of twelve partitions on one replica: their memory after 90 days at two charges a day, a start,
 * the CPU time of a charge at peak, and a digest command. The arguments are a schema with the fields of {@code
 * examples/scorer.yaml} or some of them, the number of cards, the days of history, and a file that keeps the history for
 * further runs. The command is in {@code journal/design/window-records.md}.
 */
final class WindowStoreBenchmark {
    private static final long DAY_MILLIS = 86_400_000;
    private static final long END_TIME = 20_800 * DAY_MILLIS + DAY_MILLIS / 2;
    private static final int CHARGES_PER_ENTRY = Integer.getInteger("chargesPerEntry", 20);
    private static final int CHARGES_PER_CHECKPOINT = 200_000;
    private static final int MERCHANTS_PER_CARD = 30;
    private static final int CARDS_PER_MERCHANT = 20;

    /** That of 2 million cards at 250,000 charges per second. */
    private static final double PEAK_CHARGE_INTERVAL_MILLIS = 8000;

    /** That of 40 million cards at the same rate. */
    private static final double NETWORK_CHARGE_INTERVAL_MILLIS = 160_000;

    /** Keeps the steps of log time short at that rate. */
    private static final int SMALL_ENTRY_CHARGES = 5;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final List<String> COUNTRIES = List.of("US", "GB", "DE", "FR", "BR", "IN", "JP", "CA");

    private record Segment(List<byte[]> chunks, long expiryTime) implements Serializable {}

    private static final class Checkpoint implements Serializable {
        private static final long serialVersionUID = 1;

        final ArrayList<Segment> segments = new ArrayList<>();
        byte[] metadata = {};
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final Requests requests;
    private final int cardCount;
    private final boolean hasGuard;
    private PartitionState state;
    private Checkpoint checkpoint = new Checkpoint();
    private long chargeCount;
    private long applyNanos;
    private long deliveryNanos;
    private long sweepNanos;
    private long writtenBytes;

    private WindowStoreBenchmark(Schema schema, int cardCount) {
        this.cardCount = cardCount;
        requests = new Requests(schema, 0);
        hasGuard = requests.getStream().decisions().stream()
                .anyMatch(decision -> decision.target() == DecisionTarget.APPEND);
        state = new PartitionState(schema, 0, 1, 1, null);
    }

    public static void main(String[] arguments) throws IOException, ClassNotFoundException {
        String text = Files.readString(Path.of(arguments[0]))
                .replace("sensitive: true", "sensitive: false")
                .replaceAll("default: (\\d+00000)\\b", "default: $1000");
        var benchmark = new WindowStoreBenchmark(Schema.parse(text, arguments[0]), Integer.parseInt(arguments[1]));
        Path historyFile = Path.of(arguments[3]);
        if (Files.exists(historyFile)) {
            try (var input = new ObjectInputStream(Files.newInputStream(historyFile))) {
                benchmark.checkpoint = (Checkpoint) input.readObject();
            }
        } else {
            benchmark.loadHistory(Integer.parseInt(arguments[2]));
            try (var output = new ObjectOutputStream(Files.newOutputStream(historyFile))) {
                output.writeObject(benchmark.checkpoint);
            }
        }
        for (int round = 0; round < Integer.getInteger("starts", 3); round++) {
            benchmark.measureStart();
        }
        benchmark.measureStartsAfterKills(Integer.getInteger("minutes", 0));
        for (int round = 0; round < Integer.getInteger("rounds", 6); round++) {
            benchmark.measurePeak();
        }
        if (!Boolean.getBoolean("endsAfterPeak")) {
            benchmark.measureDigests();
            benchmark.measureStart();
        }
    }

    private void loadHistory(int dayCount) {
        ByteWriter activation = new ByteWriter().writeLong(END_TIME - dayCount * DAY_MILLIS);
        EvaluationRules.writeActivation(activation);
        PartitionLineage.writeRecordingCommand(activation);
        state.applyEntry(1, activation.toByteArray(), 0, null);
        applyCharges(2L * dayCount * cardCount, DAY_MILLIS / 2.0, false);
        printCosts("history", 2L * dayCount * cardCount);
        takeCheckpoint();
        System.out.printf(
                "B per card: %s allocated, with buffers; in use by key: %s%n",
                NativeMemory.getAllocatedBytes() / cardCount,
                state.listAggregateMemory().stream()
                        .collect(Collectors.groupingBy(
                                AggregateMemory::key,
                                TreeMap::new,
                                Collectors.summingDouble(memory -> (double) memory.bytes() / cardCount))));
        measureStart();
        // The inputs of the running totals expire, so that only the snapshot remains.
        measureEntry(new ByteWriter().writeLong(state.getLogTime() + DAY_MILLIS / 12));
        state.requestWindowSnapshot();
        while (state.isWindowSnapshotRunning()) {
            sweep();
            takeCheckpoint();
        }
    }

    private void measureStart() {
        state.close();
        state = measureRestore();
    }

    /** Applies the peak of a card network, and restores a second state from every seventh checkpoint, as after a kill. */
    private void measureStartsAfterKills(int minuteCount) {
        long countPerMinute = (long) (cardCount * 60_000L / NETWORK_CHARGE_INTERVAL_MILLIS);
        for (int minute = 1; minute <= minuteCount; minute++) {
            applyCharges(countPerMinute, NETWORK_CHARGE_INTERVAL_MILLIS, true, SMALL_ENTRY_CHARGES);
            takeCheckpoint();
            if (minute % 7 == 0) {
                printCosts("minute " + minute, 7 * countPerMinute);
                measureRestore().close();
            }
        }
    }

    private PartitionState measureRestore() {
        long startBytes = NativeMemory.getAllocatedBytes();
        long startNanos = getCpuNanos();
        var restored = new PartitionState(requests.schema(), 0, 1, random.nextLong(), checkpoint.metadata);
        checkpoint.segments.forEach(segment -> segment.chunks.forEach(restored::replayWindowChunk));
        double seconds = (double) (getCpuNanos() - startNanos) / 1e9;
        long bytes = NativeMemory.getAllocatedBytes() - startBytes;
        System.out.printf(
                "start: %s MiB of files, %s MiB of memory, %s B per card, %.2f CPU s per GiB%n",
                checkpoint.segments.stream()
                                .flatMap(segment -> segment.chunks.stream())
                                .mapToLong(chunk -> chunk.length)
                                .sum()
                        >> 20,
                bytes >> 20,
                bytes / cardCount,
                seconds / ((double) bytes / (1 << 30)));
        return restored;
    }

    private void measurePeak() {
        long count = Math.max(400_000, 10L * cardCount);
        applyCharges(count, PEAK_CHARGE_INTERVAL_MILLIS, true);
        printCosts("peak", count);
    }

    /** A command has the probes of three replicas. */
    private void measureDigests() {
        long[] nanos = new long[400];
        for (int index = 0; index < nanos.length; index++) {
            state.getDigest().addPeerProbes(2, state.getDigest().encodeProbes());
            state.getDigest().addPeerProbes(3, state.getDigest().encodeProbes());
            ByteWriter entry = new ByteWriter().writeLong(state.getLogTime());
            state.writeDigestCommand(entry);
            nanos[index] = measureEntry(entry);
        }
        Arrays.sort(nanos, nanos.length / 2, nanos.length);
        System.out.printf(
                "digest: median %s us, maximum %s us%n",
                nanos[nanos.length * 3 / 4] / 1000, nanos[nanos.length - 1] / 1000);
    }

    private void printCosts(String phase, long count) {
        System.out.printf(
                "%s: per charge %s ns to apply, %s ns for its deltas, %s ns to sweep, %s B of window files; %s MiB%n",
                phase,
                applyNanos / count,
                deliveryNanos / count,
                sweepNanos / count,
                writtenBytes / count,
                NativeMemory.getAllocatedBytes() >> 20);
        applyNanos = 0;
        deliveryNanos = 0;
        sweepNanos = 0;
        writtenBytes = 0;
    }

    private void applyCharges(long count, double intervalMillis, boolean keepsValues) {
        applyCharges(count, intervalMillis, keepsValues, CHARGES_PER_ENTRY);
    }

    private void applyCharges(long count, double intervalMillis, boolean keepsValues, int entryChargeCount) {
        long startTime = state.getLogTime();
        for (long index = 0; index < count; index += entryChargeCount) {
            long time = startTime + (long) ((double) index * intervalMillis / cardCount);
            ByteWriter entry = new ByteWriter(8192).writeLong(time);
            for (int charge = 0; charge < entryChargeCount; charge++) {
                if (keepsValues && !requests.getStream().featureSets().isEmpty()) {
                    CommandType.KEEP_VALUES.writeCommand(new byte[0], 0, 0, entry);
                }
                PreparedWrite write = state.prepareWrite(FrameType.APPEND, new ByteReader(drawCharge(time)));
                write.writeCommand(new byte[write.getRecordKeys().length][], time, entry);
            }
            applyNanos += measureEntry(entry);
            deliverDeltas(time);
            sweep();
            if (chargeCount % CHARGES_PER_CHECKPOINT == 0) {
                takeCheckpoint();
            }
        }
    }

    private byte[] drawCharge(long time) {
        int card = random.nextInt(cardCount);
        int merchantCount = cardCount / CARDS_PER_MERCHANT;
        // The ranks of the merchants have a Zipf distribution.
        double fraction = new SplittableRandom((long) card * MERCHANTS_PER_CARD + random.nextInt(MERCHANTS_PER_CARD))
                .nextDouble();
        int merchant = random.nextInt(20) == 0 ? 0 : (int) (8 * Math.pow(merchantCount / 8.0, fraction));
        boolean isOnline = random.nextBoolean();
        Map<String, Object> fields = new HashMap<>();
        fields.put("account", new UUID(1, card / 2 * 0x9E3779B97F4A7C15L).toString());
        fields.put("card", new UUID(2, card * 0x9E3779B97F4A7C15L).toString());
        fields.put("merchant", Long.toString(100_000_000_000_000L + merchant));
        fields.put("amount", (long) Math.exp(random.nextGaussian(8, 1.2)));
        fields.put("country", COUNTRIES.get(random.nextInt(50) == 0 ? random.nextInt(8) : card % 8));
        fields.put("channel", isOnline ? "online" : "pos");
        if (isOnline) {
            fields.put("device", new UUID(3, card * 0x9E3779B97F4A7C15L).toString());
        }
        String id = new UUID(4, chargeCount++).toString();
        String key = String.valueOf(
                fields.remove(requests.getStream().getPrimaryKey().field().name()));
        return hasGuard
                ? requests.encodeGuardedAppend(id, key, time, fields, "authorize", Map.of())
                : requests.encodeAppend(id, key, time, fields);
    }

    private void deliverDeltas(long time) {
        ByteWriter batch = new ByteWriter(8192);
        long lastSequence = state.writeDeltaBatch(0, state.getDeliveredSequence(0), Integer.MAX_VALUE, batch);
        ByteWriter entry = new ByteWriter(8192).writeLong(time);
        state.writeDeliverCommand(new ByteReader(batch.getArray(), 0, batch.getSize()), entry);
        state.writeTrimCommand(new long[] {lastSequence}, entry);
        deliveryNanos += measureEntry(entry);
    }

    private void sweep() {
        long startNanos = getCpuNanos();
        state.setReadTime(state.getLogTime());
        while (state.sweep()) {
            Thread.onSpinWait();
        }
        sweepNanos += getCpuNanos() - startNanos;
    }

    private long measureEntry(ByteWriter entry) {
        byte[] payload = entry.toByteArray();
        long startNanos = getCpuNanos();
        state.applyEntry(1, payload, 0, null);
        return getCpuNanos() - startNanos;
    }

    private void takeCheckpoint() {
        CheckpointCut cut = state.beginCheckpoint();
        for (WindowPart part : cut.windowParts()) {
            List<byte[]> chunks = List.copyOf(part.chunks());
            writtenBytes += chunks.stream().mapToLong(chunk -> chunk.length).sum();
            checkpoint.segments.add(new Segment(chunks, part.expiryTime()));
        }
        checkpoint.segments.removeIf(segment -> cut.logTime() >= segment.expiryTime);
        checkpoint.metadata = cut.encodeMetadata();
        state.completeCheckpoint();
    }

    private static long getCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }
}
