package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.BackupStep;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Three partitions complete each step of a backup at different instants, while they exchange deltas and bindings. */
class BackupEntriesTest {
    private static final int PARTITION_COUNT = 3;
    private static final long TIME = 100_000;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              transactions:
                fields: {card: string, merchant: string}
                primary_key: card
                aggregates:
                  merchant: {count: {function: count, window: 5m}}
                decisions:
                  refund: {target: event, require: [{condition: "true", reason: never}]}
            """, "backup.yaml");
    private static final Requests REQUESTS = new Requests(SCHEMA, 0);

    private final class Partition {
        final TestReplica live;

        /** Follows {@link #live} up to the checkpoint, and then gets the recorded entries. */
        final TestReplica restored;

        final BackupEntries entries = new BackupEntries();
        BackupStep completedStep = BackupStep.PREPARE;

        /** What an archive gets in place of {@link #entries}, and the last index at each of its barriers. */
        final ByteWriter archivedEntries = new ByteWriter();

        final List<Long> barrierIndexes = new ArrayList<>();
        long lastIndex;

        Partition(int partition) {
            live = new TestReplica(SCHEMA, partition, PARTITION_COUNT, 1);
            restored = new TestReplica(SCHEMA, partition, PARTITION_COUNT, 2);
        }

        void commitCommand(Consumer<ByteWriter> commandEncoder) {
            ByteWriter entry = TestReplica.beginEntry(TIME);
            commandEncoder.accept(entry);
            live.applyEntry(entry, null);
            lastIndex++;
            if (isArchive) {
                archivedEntries.writeVarLong(lastIndex).writeVarLong(TestReplica.EPOCH);
                archivedEntries.writeSizedBytes(Arrays.copyOfRange(entry.getArray(), 1, entry.getSize()));
            } else if (completedStep == BackupStep.PREPARE) {
                restored.applyEntry(entry, null);
            } else if (completedStep != BackupStep.END_BINDINGS) {
                entries.addEntry(completedStep, lastIndex, TestReplica.EPOCH, entry.toByteArray(), 1);
            }
        }

        void commitWrite(FrameType type, byte[] body) {
            commitCommand(
                    entry -> live.writeCommand(live.getState().prepareWrite(type, new ByteReader(body)), TIME, entry));
        }

        void replayEntries() {
            var bounds = new BackupEntries.Bounds(
                    barrierIndexes.get(1), barrierIndexes.get(2), barrierIndexes.get(3), barrierIndexes.get(4));
            var replay = new BackupEntries.Replay(restored.getState(), 0, isArchive ? bounds : null);
            entries.listChunks().forEach(replay::replayChunk);
            if (isArchive) {
                replay.replayArchivedEntries(archivedEntries.toByteArray());
            }
        }

        boolean hasRestoredRecord(byte[] key) {
            return restored.getState().findRecentRecord(key) != null;
        }
    }

    private final List<Partition> partitions = new ArrayList<>();
    private final List<String> idempotencyKeys = new ArrayList<>();
    private final Random random = new Random();
    private boolean isArchive;

    @Property(tries = 20, seed = "20270107", shrinking = ShrinkingMode.OFF)
    void restoresNoDeliveryWithoutItsEventAndNoOutcomeWithoutItsBinding(@ForAll long seed) {
        new BackupEntriesTest().runScenario(seed);
    }

    @Property(tries = 20, seed = "20270110", shrinking = ShrinkingMode.OFF)
    void restoresAConsistentCutFromFourBarriersOfAnArchive(@ForAll long seed) {
        var scenario = new BackupEntriesTest();
        scenario.isArchive = true;
        scenario.runScenario(seed);
    }

    private void runScenario(long seed) {
        random.setSeed(seed);
        IntStream.range(0, PARTITION_COUNT).mapToObj(Partition::new).forEach(partitions::add);
        for (BackupStep step : BackupStep.values()) {
            List<Partition> order = new ArrayList<>(partitions);
            Collections.shuffle(order, random);
            for (Partition partition : order) {
                IntStream.range(0, random.nextInt(30)).forEach(_ -> commitRandomCommand());
                partition.completedStep = step;
                partition.barrierIndexes.add(partition.lastIndex);
            }
        }
        partitions.forEach(Partition::replayEntries);
        assertConsistentCut();
        for (Partition partition : partitions) {
            partition.live.close();
            partition.restored.close();
        }
    }

    private void assertConsistentCut() {
        for (int source = 0; source < PARTITION_COUNT; source++) {
            PartitionState state = partitions.get(source).restored.getState();
            for (int destination = 0; destination < PARTITION_COUNT; destination++) {
                assertThat(partitions.get(destination).restored.getState().getDeliveredSequence(source))
                        .isBetween(state.getTrimmedSequence(destination), state.getLastDeltaSequence(destination));
            }
        }
        for (String key : idempotencyKeys) {
            byte[] text = Requests.encodeText(key);
            if (findPartition("card-" + key).hasRestoredRecord(RecordKeys.createOutcomeKey(text, 0, text.length))) {
                assertThat(findPartition(key).hasRestoredRecord(RecordKeys.createBindingKey(text, 0, text.length)))
                        .isTrue();
            }
        }
    }

    private void commitRandomCommand() {
        String id = Long.toString(random.nextLong());
        String card = "card-" + id;
        int sourceIndex = random.nextInt(PARTITION_COUNT);
        PartitionState source = partitions.get(sourceIndex).live.getState();
        switch (random.nextInt(5)) {
            case 0 ->
                findPartition(card)
                        .commitWrite(FrameType.APPEND, REQUESTS.encodeAppend(id, card, null, Map.of("merchant", id)));
            case 1 -> {
                byte[] body = REQUESTS.encodeDecision("refund", id, card, id, Map.of());
                findPartition(id).commitWrite(FrameType.BIND, body);
                findPartition(card).commitWrite(FrameType.DECIDE, body);
                idempotencyKeys.add(id);
            }
            case 2 -> {
                long[] sequences = partitions.stream()
                        .mapToLong(destination -> destination.live.getState().getDeliveredSequence(sourceIndex))
                        .toArray();
                partitions.get(sourceIndex).commitCommand(entry -> source.writeTrimCommand(sequences, entry));
            }
            case 3 -> partitions.get(sourceIndex).commitCommand(source::writeDigestCommand);
            default -> {
                int destinationIndex = random.nextInt(PARTITION_COUNT);
                Partition destination = partitions.get(destinationIndex);
                ByteWriter batch = new ByteWriter();
                source.writeDeltaBatch(destinationIndex, 0, Integer.MAX_VALUE, batch);
                destination.commitCommand(entry ->
                        destination.live.getState().writeDeliverCommand(new ByteReader(batch.toByteArray()), entry));
            }
        }
    }

    private Partition findPartition(String key) {
        byte[] text = Requests.encodeText(key);
        return partitions.get(ClusterLayout.findPartition(text, 0, text.length, PARTITION_COUNT));
    }
}
