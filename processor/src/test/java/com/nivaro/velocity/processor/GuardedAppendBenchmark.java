package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Measures the thread CPU time and the heap allocation of applying one guarded append of {@code
 * examples/fraud-rules.yaml}. The second half of the events is measured. The command is in {@code
 * journal/compiled-schema.md}.
 */
final class GuardedAppendBenchmark {
    private static final int ENTRY_COUNT = 10_000;
    private static final int APPENDS_PER_ENTRY = 100;
    private static final int CARD_COUNT = 100_000;
    private static final long START_TIME = 1_800_000_000_000L;

    private GuardedAppendBenchmark() {}

    public static void main(String[] arguments) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        Schema schema = Requests.loadSchema("fraud-rules.yaml");
        Requests requests = new Requests(schema, 0);
        SplittableRandom random = new SplittableRandom(1);
        long cpuNanos = 0;
        long heapBytes = 0;
        try (PartitionState state = new PartitionState(schema, 0, 1, 1, null)) {
            for (int index = 0; index < ENTRY_COUNT; index++) {
                if (index == ENTRY_COUNT / 2) {
                    cpuNanos = 0;
                    heapBytes = 0;
                }
                if (index % 500 == 0) {
                    state.beginCheckpoint();
                    state.completeCheckpoint();
                }
                NativeMemory.refillReserve(64L << 20);
                byte[] entry = createEntry(state, requests, random, START_TIME + index);
                heapBytes -= threads.getCurrentThreadAllocatedBytes();
                cpuNanos -= threads.getCurrentThreadCpuTime();
                state.applyEntry(1, entry, 0, null);
                cpuNanos += threads.getCurrentThreadCpuTime();
                heapBytes += threads.getCurrentThreadAllocatedBytes();
            }
        }
        long measuredCount = ENTRY_COUNT / 2L * APPENDS_PER_ENTRY;
        System.out.printf(
                Locale.ROOT,
                "%s ns and %s heap bytes per append%n",
                cpuNanos / measuredCount,
                heapBytes / measuredCount);
    }

    private static byte[] createEntry(PartitionState state, Requests requests, SplittableRandom random, long time) {
        ByteWriter entry = new ByteWriter().writeLong(time);
        for (int index = 0; index < APPENDS_PER_ENTRY; index++) {
            long card = (long) (Math.pow(random.nextDouble(), 2) * CARD_COUNT);
            Map<String, Object> fields = Map.of(
                    "merchant", "m" + random.nextInt(10_000),
                    "amount", (long) Math.exp(8 + random.nextGaussian()),
                    "country", "c" + card % 50,
                    "device", "d" + card);
            String id = new UUID(random.nextLong(), random.nextLong()).toString();
            byte[] body = requests.encodeGuardedAppend(
                    id, new UUID(card, card).toString(), time, fields, "authorize", Map.of());
            PreparedWrite write = state.prepareWrite(FrameType.APPEND, new ByteReader(body));
            write.writeCommand(new byte[write.getRecordKeys().length][], time, entry);
        }
        return entry.toByteArray();
    }
}
