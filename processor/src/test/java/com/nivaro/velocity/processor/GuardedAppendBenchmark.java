package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Measures the thread CPU time and the heap allocation of applying one guarded append of {@code
 * examples/fraud-rules.yaml}, and one refund, on a replica that does not answer. The second half of the events is
 * measured. The optional argument is the number of cards. The command is in {@code journal/design/compiled-schema.md}.
 */
final class GuardedAppendBenchmark {
    private static final int ENTRY_COUNT = 20_000;
    private static final int APPENDS_PER_ENTRY = 100;
    private static final int REFUNDS_PER_ENTRY = 4;
    private static final long START_TIME = 1_800_000_000_000L;
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private static final class Cost {
        long cpuNanos;
        long heapBytes;

        void applyEntry(PartitionState state, byte[] entry, boolean isMeasured) {
            long startBytes = THREADS.getCurrentThreadAllocatedBytes();
            long startNanos = THREADS.getCurrentThreadCpuTime();
            state.applyEntry(1, entry, 0, null);
            if (isMeasured) {
                cpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
                heapBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
            }
        }

        String formatCost(int countPerEntry) {
            long count = ENTRY_COUNT / 2L * countPerEntry;
            return "%s ns and %s heap bytes".formatted(cpuNanos / count, heapBytes / count);
        }
    }

    private GuardedAppendBenchmark() {}

    public static void main(String[] arguments) {
        int cardCount = arguments.length > 0 ? Integer.parseInt(arguments[0]) : 100_000;
        Requests requests = new Requests(Requests.loadSchema("fraud-rules.yaml"), 0);
        SplittableRandom random = new SplittableRandom(1);
        Cost appendCost = new Cost();
        Cost refundCost = new Cost();
        try (PartitionState state = new PartitionState(requests.schema(), 0, 1, 1, null)) {
            for (int index = 0; index < ENTRY_COUNT; index++) {
                if (index % 500 == 0) {
                    state.beginCheckpoint();
                    state.completeCheckpoint();
                }
                NativeMemory.refillReserve(64L << 20);
                long time = START_TIME + index;
                List<byte[]> appends = new ArrayList<>();
                List<byte[]> refunds = new ArrayList<>();
                for (int count = 0; count < APPENDS_PER_ENTRY; count++) {
                    long rank = (long) (Math.pow(random.nextDouble(), 2) * cardCount);
                    String card = new UUID(rank, rank).toString();
                    String id = new UUID(random.nextLong(), random.nextLong()).toString();
                    Map<String, Object> fields = Map.of(
                            "merchant", "m" + random.nextInt(10_000),
                            "amount", (long) Math.exp(8 + random.nextGaussian()),
                            "country", "c" + rank % 50,
                            "device", "d" + rank);
                    appends.add(requests.encodeGuardedAppend(id, card, time, fields, "authorize", Map.of()));
                    if (count < REFUNDS_PER_ENTRY) {
                        refunds.add(requests.encodeDecision("refund", id, card, id, Map.of("amount", 1)));
                    }
                }
                boolean isMeasured = index >= ENTRY_COUNT / 2;
                appendCost.applyEntry(state, createEntry(state, FrameType.APPEND, appends, time), isMeasured);
                refundCost.applyEntry(state, createEntry(state, FrameType.DECIDE, refunds, time), isMeasured);
            }
        }
        System.out.printf(
                "%s per append, %s per refund%n",
                appendCost.formatCost(APPENDS_PER_ENTRY), refundCost.formatCost(REFUNDS_PER_ENTRY));
    }

    private static byte[] createEntry(PartitionState state, FrameType type, List<byte[]> bodies, long time) {
        ByteWriter entry = new ByteWriter().writeLong(time);
        for (byte[] body : bodies) {
            PreparedWrite write = state.prepareWrite(type, new ByteReader(body));
            write.writeCommand(
                    Arrays.stream(write.getRecordKeys())
                            .map(state::findRecentRecord)
                            .toArray(byte[][]::new),
                    time,
                    entry);
        }
        return entry.toByteArray();
    }
}
