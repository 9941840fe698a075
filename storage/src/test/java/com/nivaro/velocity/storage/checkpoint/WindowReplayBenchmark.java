package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.apply.EventReplay;
import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Measures the thread CPU time with which a start restores a full window of cards, from stored events or from window
 * inputs. The command is in {@code journal/apply-path.md}.
 *
 * <p>Arguments: an empty directory, {@code events} or {@code inputs}, and the event count.
 */
final class WindowReplayBenchmark {
    private static final long START_TIME = 1_800_000_000_000L;
    private static final long WINDOW_MILLIS = 300_000;
    private static final int APPENDS_PER_ENTRY = 100;
    private static final int ENTRIES_PER_CHECKPOINT = 5000;
    private static final int CARD_COUNT = 40_000_000 / 12;
    private static final int MERCHANT_COUNT = 2_000_000;

    /** A retention that is shorter than the window makes the card write inputs. */
    private static final String TEMPLATE = """
            streams:
              transactions:
                retention: RETENTION
                fields: {card: string, merchant: string, amount: int}
                primary_key: card
                aggregates:
                  card:
                    count_5m: {function: count, window: 5m}
                    spend_5m: {function: sum, field: amount, window: 5m}
            """;

    private WindowReplayBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Schema schema = Schema.parse(
                TEMPLATE.replace("RETENTION", arguments[1].equals("events") ? "90d" : "299s"), "benchmark");
        int eventCount = Integer.parseInt(arguments[2]);
        try (StoreFixture fixture = new StoreFixture(Path.of(arguments[0]), 0)) {
            writeEvents(schema, eventCount / APPENDS_PER_ENTRY, fixture.store);
            for (int round = 0; round < 3; round++) {
                fixture.reopenStore();
                NativeMemory.refillReserve(512L << 20);
                long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                byte[] metadata =
                        Objects.requireNonNull(fixture.store.getCheckpoint()).metadata();
                try (PartitionState state = new PartitionState(schema, 0, 1, round, metadata)) {
                    for (EventReplay replay : state.listEventReplays()) {
                        fixture.store.scanRecords(replay);
                        replay.completeReplay();
                    }
                    fixture.store.replayWindowChunks(state::replayWindowChunk);
                    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
                    System.out.printf(
                            "%s: %s ns per event, %s keys%n", arguments[1], nanos / eventCount, state.getKeyCount());
                }
            }
        }
    }

    private static void writeEvents(Schema schema, int entryCount, PartitionStore store) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        try (PartitionState state = new PartitionState(schema, 0, 1, 1, null)) {
            for (int index = 1; index <= entryCount; index++) {
                long time = START_TIME + index * (WINDOW_MILLIS - 1000) / entryCount;
                ByteWriter entry = new ByteWriter().writeLong(time);
                for (int count = 0; count < APPENDS_PER_ENTRY; count++) {
                    state.prepareWrite(FrameType.APPEND, new ByteReader(createRequest(random, time)))
                            .writeCommand(new byte[1][], time, entry);
                }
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
        PackedText.write(request, "m" + (long) (Math.pow(random.nextDouble(), 3) * MERCHANT_COUNT));
        return request.writeVarLong(4)
                .writeSignedVarLong((long) Math.exp(8 + random.nextGaussian()))
                .toByteArray();
    }
}
