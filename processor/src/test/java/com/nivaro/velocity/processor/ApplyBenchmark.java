package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.packing.EntryPacker;
import com.nivaro.velocity.processor.packing.EntryUnpacker;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Measures the cost per event of one shard: three partitions of {@code examples/payments.yaml} on one thread, with
 * random UUID ids, skewed cards and a merchant with 5% of the traffic. The first half of the events fills the window
 * and the second half is measured. The command is in {@code journal/design/secondary-keys.md}.
 *
 * <p>Arguments: {@code owner} or {@code follower}, the event count, the number of appends per entry, and
 * optionally {@code fraud-rules} for that example, with a country and a device per card.
 */
final class ApplyBenchmark implements AnswerSink {
    private static final int PARTITION_COUNT = 3;
    private static final int CARD_COUNT = 40_000_000 / 6;
    private static final int MERCHANT_COUNT = 2_000_000 / 6;
    private static final int CHECKPOINT_INTERVAL_EVENTS = 600_000;
    private static final long FIRST_MERCHANT_ID = 4_000_000_000_000_000L;
    private static final long START_TIME = 1_700_000_000_000L;
    private static final long WINDOW_MILLIS = 300_000;

    private enum Phase {
        PREPARE,
        LOOKUP,
        WRITE_COMMAND,
        FORWARD_DELTAS,
        PACK,
        UNPACK,
        APPLY,
        SWEEP
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final PartitionState[] states = new PartitionState[PARTITION_COUNT];
    private final Map<Phase, Long> nanosByPhase = new EnumMap<>(Phase.class);
    private final ByteWriter requests = new ByteWriter();
    private final ByteWriter entry = new ByteWriter();
    private final ByteWriter batch = new ByteWriter();
    private final ByteWriter answers = new ByteWriter();
    private final EntryPacker packer = new EntryPacker();
    private final EntryUnpacker unpacker = new EntryUnpacker();
    private final ByteReader reader = new ByteReader();
    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final boolean hasFraudRules;
    private long phaseStartNanos;
    private long applyHeapBytes;
    private long entryBytes;

    private ApplyBenchmark(boolean hasFraudRules) {
        this.hasFraudRules = hasFraudRules;
    }

    public static void main(String[] arguments) {
        new ApplyBenchmark(arguments.length > 3 && arguments[3].equals("fraud-rules"))
                .runBenchmark(
                        arguments[0].equals("owner"), Long.parseLong(arguments[1]), Integer.parseInt(arguments[2]));
    }

    @Override
    public ByteWriter beginAnswer() {
        return answers;
    }

    @Override
    public void endAnswer() {}

    @Override
    public void refuse(ErrorCode code, String message) {
        throw new IllegalStateException(message);
    }

    private void runBenchmark(boolean isOwner, long eventCount, int appendsPerEntry) {
        Schema schema = hasFraudRules ? Requests.loadSchema("fraud-rules.yaml") : Requests.loadExampleSchema();
        Arrays.setAll(states, partition -> new PartitionState(schema, partition, PARTITION_COUNT, partition, null));
        long halfEntryCount = eventCount / appendsPerEntry / 2;
        for (long index = 0; index < 2 * halfEntryCount; index++) {
            if (index == halfEntryCount) {
                nanosByPhase.clear();
                applyHeapBytes = 0;
                entryBytes = 0;
            }
            if (index % 256 == 0) {
                NativeMemory.refillReserve(64L << 20);
            }
            if (index % (CHECKPOINT_INTERVAL_EVENTS / appendsPerEntry) == 0) {
                for (PartitionState state : states) {
                    state.beginCheckpoint();
                    state.completeCheckpoint();
                }
            }
            processEntry(
                    (int) (index % PARTITION_COUNT),
                    START_TIME + index * WINDOW_MILLIS / halfEntryCount,
                    appendsPerEntry,
                    isOwner);
        }
        double measuredCount = (double) halfEntryCount * appendsPerEntry;
        for (Phase phase : Phase.values()) {
            System.out.printf(
                    "%s %.0f ns, ", phase.name().toLowerCase(Locale.ROOT), nanosByPhase.get(phase) / measuredCount);
        }
        System.out.printf(
                "heap in apply %.1f B, log %.1f B per event%n",
                applyHeapBytes / measuredCount, entryBytes / measuredCount);
    }

    private void processEntry(int partition, long time, int appendCount, boolean isOwner) {
        PartitionState state = states[partition];
        int[] offsets = new int[appendCount + 1];
        requests.clear();
        for (int index = 0; index < appendCount; index++) {
            writeRequest(partition, time);
            offsets[index + 1] = requests.getSize();
        }
        PreparedWrite[] writes = new PreparedWrite[appendCount];
        byte[][][] stored = new byte[appendCount][1][];
        entry.clear();
        entry.writeLong(time);
        phaseStartNanos = System.nanoTime();
        for (int index = 0; index < appendCount; index++) {
            reader.wrap(requests.getArray(), offsets[index], offsets[index + 1] - offsets[index]);
            writes[index] = state.prepareWrite(FrameType.APPEND, reader);
        }
        endPhase(Phase.PREPARE);
        List<byte[]> keys = new ArrayList<>(appendCount);
        for (PreparedWrite write : writes) {
            keys.add(write.getRecordKeys()[0]);
        }
        state.findRecentRecords(
                keys, keys.stream().mapToLong(state::hashRecordKey).toArray(), new byte[appendCount][]);
        endPhase(Phase.LOOKUP);
        for (int index = 0; index < appendCount; index++) {
            writes[index].writeCommand(stored[index], time, entry);
        }
        endPhase(Phase.WRITE_COMMAND);
        forwardDeltas(partition);
        endPhase(Phase.FORWARD_DELTAS);
        byte[] payload = packer.packEntry(entry, 0);
        endPhase(Phase.PACK);
        entryBytes += payload.length;
        int offset = 0;
        if (EntryUnpacker.isPacked(payload, 0)) {
            offset = unpacker.unpackEntry(payload, 0);
            payload = unpacker.getArray();
        }
        endPhase(Phase.UNPACK);
        answers.clear();
        applyHeapBytes -= threads.getCurrentThreadAllocatedBytes();
        phaseStartNanos = System.nanoTime();
        state.applyEntry(1, payload, offset, isOwner ? this : null);
        applyHeapBytes += threads.getCurrentThreadAllocatedBytes();
        endPhase(Phase.APPLY);
        while (state.sweep()) {
            Thread.onSpinWait();
        }
        endPhase(Phase.SWEEP);
    }

    private void forwardDeltas(int partition) {
        PartitionState state = states[partition];
        long[] deliveredByDestination = new long[PARTITION_COUNT];
        for (int other = 0; other < PARTITION_COUNT; other++) {
            batch.clear();
            states[other].writeDeltaBatch(partition, state.getDeliveredSequence(other), 1 << 16, batch);
            state.writeDeliverCommand(reader.wrap(batch.getArray(), 0, batch.getSize()), entry);
            deliveredByDestination[other] = states[other].getDeliveredSequence(partition);
        }
        state.writeTrimCommand(deliveredByDestination, entry);
    }

    private void writeRequest(int partition, long time) {
        requests.writeVarLong(0).writeBoolean(true);
        PackedText.write(requests, new UUID(random.nextLong(), random.nextLong()).toString());
        int cardOffset = requests.getSize();
        long card;
        do {
            requests.truncate(cardOffset);
            // A sensitive value reaches a node as a hash in the form of a UUID.
            card = drawSkewedRank(CARD_COUNT);
            PackedText.write(requests, new UUID(card, card * 0x9E3779B97F4A7C15L).toString());
        } while (ClusterLayout.findPartition(
                        requests.getArray(), cardOffset, requests.getSize() - cardOffset, PARTITION_COUNT)
                != partition);
        requests.writeVarLong(time - random.nextInt(300));
        PackedText.write(
                requests.writeVarLong(3),
                Long.toString(FIRST_MERCHANT_ID + (random.nextInt(20) == 0 ? 0 : drawSkewedRank(MERCHANT_COUNT))));
        requests.writeVarLong(4).writeSignedVarLong((long) Math.exp(8 + random.nextGaussian()));
        if (hasFraudRules) {
            PackedText.write(requests.writeVarLong(7), "c" + card % 50);
            PackedText.write(requests.writeVarLong(9), "d" + card);
        }
    }

    /** Approximates a Zipf distribution with exponent 0.5. */
    private long drawSkewedRank(int count) {
        double uniform = random.nextDouble();
        return (long) (uniform * uniform * count);
    }

    private void endPhase(Phase phase) {
        long nowNanos = System.nanoTime();
        nanosByPhase.merge(phase, nowNanos - phaseStartNanos, Long::sum);
        phaseStartNanos = nowNanos;
    }
}
