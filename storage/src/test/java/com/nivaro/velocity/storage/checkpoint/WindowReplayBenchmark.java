package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.apply.EventReplay;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.history.HistoryOptions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures how long a start takes to restore full windows of cards and merchants. The command is in {@code
 * journal/design/restart.md}.
 *
 * <p>{@code write DIRECTORY EVENTS_PER_WINDOW WINDOW_COUNT} writes one of 12 partitions. {@code restore THREAD_COUNT
 * DIRECTORY...} restores one copy of it from each directory.
 */
final class WindowReplayBenchmark {
    private static final long START_TIME = 1_800_000_000_000L;
    private static final long WINDOW_MILLIS = 300_000;
    private static final int APPENDS_PER_ENTRY = 100;
    private static final int ENTRIES_PER_CHECKPOINT = 5000;
    private static final int PARTITION_COUNT = 12;
    private static final int CARD_COUNT = 40_000_000 / PARTITION_COUNT;
    private static final int MERCHANT_COUNT = 2_000_000;

    /** A partition stores all merchants, but aggregates only its share, which {@code own_merchant} stands for. */
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              transactions:
                fields: {card: string, merchant: string, amount: int, own_merchant: string}
                primary_key: card
                aggregates:
                  card:
                    count_5m: {function: count, window: 5m}
                    spend_5m: {function: sum, field: amount, window: 5m}
                  own_merchant:
                    count_5m: {function: count, window: 5m}
                    spend_5m: {function: sum, field: amount, window: 5m}
            """, "benchmark");

    private static final CheckpointOptions OPTIONS =
            new CheckpointOptions(1, HistoryOptions.createDefault(192L << 20), Long.MAX_VALUE, Long.MAX_VALUE);
    private static final LongAdder CARD_NANOS = new LongAdder();
    private static final LongAdder MERCHANT_NANOS = new LongAdder();

    private WindowReplayBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        if (arguments[0].equals("write")) {
            try (CheckpointStorage storage = new CheckpointStorage(Path.of(arguments[1]), OPTIONS)) {
                writeEvents(
                        Integer.parseInt(arguments[2]) / APPENDS_PER_ENTRY,
                        Integer.parseInt(arguments[3]),
                        storage.openPartition(0));
            }
            return;
        }
        List<Callable<Long>> tasks = Arrays.stream(arguments)
                .skip(2)
                .<Callable<Long>>map(directory -> () -> restoreWindows(Path.of(directory)))
                .toList();
        long startNanos = System.nanoTime();
        long keyCount = 0;
        try (ExecutorService pool = Executors.newFixedThreadPool(Integer.parseInt(arguments[1]))) {
            for (Future<Long> task : pool.invokeAll(tasks)) {
                keyCount += task.get();
            }
        }
        System.out.printf(
                "%s ms; CPU: %s ms for cards, %s ms for merchants; %s keys%n",
                (System.nanoTime() - startNanos) / 1_000_000,
                CARD_NANOS.sum() / 1_000_000,
                MERCHANT_NANOS.sum() / 1_000_000,
                keyCount);
    }

    /** Returns the key count. The state stays open, so that no other partition reuses its memory. */
    private static long restoreWindows(Path directory) throws IOException {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        PartitionStore store = new CheckpointStorage(directory, OPTIONS).openPartition(0);
        long startNanos = threads.getCurrentThreadCpuTime();
        PartitionState state = new PartitionState(
                SCHEMA, 0, 1, 2, Objects.requireNonNull(store.getCheckpoint()).metadata());
        for (EventReplay replay : state.listEventReplays()) {
            store.scanRecords(replay);
            replay.completeReplay();
        }
        long middleNanos = threads.getCurrentThreadCpuTime();
        store.replayWindowChunks(state::replayWindowChunk);
        CARD_NANOS.add(middleNanos - startNanos);
        MERCHANT_NANOS.add(threads.getCurrentThreadCpuTime() - middleNanos);
        return state.getKeyCount();
    }

    private static void writeEvents(int entriesPerWindow, int windowCount, PartitionStore store) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        int entryCount = entriesPerWindow * windowCount;
        try (PartitionState state = new PartitionState(SCHEMA, 0, 1, 1, null)) {
            for (int index = 1; index <= entryCount; index++) {
                long time = START_TIME + index * WINDOW_MILLIS / entriesPerWindow;
                ByteWriter entry = new ByteWriter().writeLong(time);
                for (int count = 0; count < APPENDS_PER_ENTRY; count++) {
                    state.prepareWrite(FrameType.APPEND, new ByteReader(createRequest(random, time)))
                            .writeCommand(new byte[1][], time, entry);
                }
                ByteWriter deltas = new ByteWriter();
                state.writeDeltaBatch(0, state.getDeliveredSequence(0), 1 << 16, deltas);
                state.writeDeliverCommand(new ByteReader(deltas.toByteArray()), entry);
                state.writeTrimCommand(new long[] {state.getDeliveredSequence(0)}, entry);
                state.applyEntry(1, entry.toByteArray(), 0, null);
                if (index % ENTRIES_PER_CHECKPOINT == 0 || index == entryCount) {
                    store.writeCheckpoint(new RecoveryPoint(index, 1, new byte[0]), state.beginCheckpoint());
                    state.completeCheckpoint();
                }
            }
        }
    }

    private static byte[] createRequest(SplittableRandom random, long time) {
        ByteWriter request = new ByteWriter().writeVarLong(0).writeByte(RequestFlags.HAS_TIME);
        long card = (long) (Math.pow(random.nextDouble(), 3) * CARD_COUNT);
        PackedText.write(request, new UUID(random.nextLong(), random.nextLong()).toString());
        PackedText.write(request, new UUID(card, card * 0x9E3779B97F4A7C15L).toString());
        request.writeVarLong(time - random.nextInt(300)).writeVarLong(3);
        long merchant = (long) (Math.pow(random.nextDouble(), 3) * MERCHANT_COUNT);
        PackedText.write(request, "m" + merchant);
        request.writeVarLong(4).writeSignedVarLong((long) Math.exp(8 + random.nextGaussian()));
        PackedText.write(request.writeVarLong(7), "m" + merchant / PARTITION_COUNT);
        return request.toByteArray();
    }
}
