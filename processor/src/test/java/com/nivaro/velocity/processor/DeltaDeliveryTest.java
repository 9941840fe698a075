package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.delta.DeltaBatchHeader;
import com.nivaro.velocity.processor.delta.RunEntry;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DeltaDeliveryTest {
    private static final long NOW = 1_700_000_000_000L;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              transactions:
                fields: {card: string, merchant: string, device: {type: string, optional: true}}
                primary_key: card
                aggregates:
                  merchant: {count: {function: count, window: 5m}}
                  device: {count: {function: count, window: 5m}}
            """, "test.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void skipsRepeatedDeltasAndIgnoresABatchAfterAGap() {
        appendEvents(3, Map.of("merchant", "m"));
        deliver(writeBatch(1, 1000));
        assertThat(readMerchantCount()).isZero();
        deliver(writeBatch(0, 1));
        deliver(writeBatch(0, 1));
        assertThat(readMerchantCount()).isEqualTo(1);
        deliver(writeBatch(0, 1000));
        deliver(writeBatch(3, 1000));
        assertThat(readMerchantCount()).isEqualTo(3);
        assertThat(replica.getState().getDeliveredSequence(0)).isEqualTo(3);
        assertThat(replica.getState().getDeliveredOffset(0)).isEqualTo(3);
    }

    @Test
    void neverSplitsTheDeltasOfOneCommand() {
        appendEvents(200, Map.of("merchant", "m", "device", "d"));
        // A batch takes every run whose outbox entry ends within maxBytes, and at least one.
        ByteReader entries = replica.getState().getOutbox().takeNewRuns(new ByteReader());
        List<Integer> entryEndOffsets = new ArrayList<>();
        while (entries.hasRemaining()) {
            new RunEntry().read(entries);
            entryEndOffsets.add(entries.getOffset());
        }
        assertThat(entryEndOffsets).hasSize(200);
        int runCount = 1;
        for (int maxBytes = 1; runCount < 200; maxBytes++) {
            runCount += entryEndOffsets.get(runCount) == maxBytes ? 1 : 0;
            byte[] batch = writeBatch(0, maxBytes);
            assertThat(DeltaBatchHeader.read(new ByteReader(batch)))
                    .isEqualTo(new DeltaBatchHeader(0, 0, 0, 2L * runCount, 1));
            assertThat(batch.length).isLessThanOrEqualTo(Math.max(maxBytes, entryEndOffsets.getFirst()));
        }
    }

    @Test
    void reusesTheBufferOfAnEmptiedQueueAtAnyIndex() {
        for (int sequence = 1; sequence <= 300; sequence++) {
            Map<String, ?> fields = Map.of("merchant", "m");
            replica.executeWrite(FrameType.APPEND, requests.encodeAppend("e" + sequence, "c", null, fields), NOW);
            deliver(writeBatch(sequence - 1, 1000));
            trim(sequence);
            assertThat(replica.getState().getOutboxBytes()).isZero();
        }
        assertThat(readMerchantCount()).isEqualTo(300);
    }

    @Test
    void keepsALargeBacklogThroughTrimsAndARestart() {
        appendEvents(3000, Map.of("merchant", "m"));
        deliver(writeBatch(0, 10_000));
        long deliveredSequence = replica.getState().getDeliveredSequence(0);
        trim(deliveredSequence);
        trim(1);
        replica.advanceCheckpoint();
        replica.advanceCheckpoint();
        byte[] backlog = writeBatch(0, Integer.MAX_VALUE);
        replica.restartReplica(2);
        assertThat(replica.getState().getTrimmedSequence(0)).isEqualTo(deliveredSequence);
        assertThat(writeBatch(deliveredSequence, Integer.MAX_VALUE)).isEqualTo(backlog);
        deliver(backlog);
        trim(3000);
        assertThat(readMerchantCount()).isEqualTo(3000);
        assertThat(replica.getState().getOutboxBytes()).isZero();
    }

    @Test
    void encodesTheOutboxAsOfTheCutAfterItsRunsAreTrimmedAndOthersAreAdded() {
        appendEvents(500, Map.of("merchant", "m"));
        trim(70);
        byte[] backlog = writeBatch(0, Integer.MAX_VALUE);
        CheckpointCut cut = replica.getState().beginCheckpoint();
        for (int index = 500; index < 2000; index++) {
            byte[] body = requests.encodeAppend("e" + index, "c", null, Map.of("merchant", "another"));
            replica.executeWrite(FrameType.APPEND, body, NOW);
            trim(index);
        }
        try (PartitionState restored = new PartitionState(SCHEMA, 0, 1, 1, cut.encodeMetadata())) {
            ByteWriter batch = new ByteWriter();
            assertThat(restored.writeDeltaBatch(0, 0, Integer.MAX_VALUE, batch)).isEqualTo(500);
            assertThat(batch.toByteArray()).isEqualTo(backlog);
        }
    }

    @Test
    void leavesTheEntryUnchangedOrAppliesWhenABatchIsMutated() {
        appendEvents(3, Map.of("merchant", "m", "device", "d"));
        byte[] valid = writeBatch(0, 1000);
        int refusalCount = 0;
        for (int index = 0; index < valid.length; index++) {
            for (int value : List.of(0, 1, 5, 0x7F, 0x80, 0xFF)) {
                byte[] batch = valid.clone();
                batch[index] = (byte) value;
                try (TestReplica destination = new TestReplica(SCHEMA, 0, 1, 1)) {
                    ByteWriter entry = TestReplica.beginEntry(NOW);
                    try {
                        destination.getState().writeDeliverCommand(new ByteReader(batch), entry);
                    } catch (MalformedDataException exception) {
                        assertThat(entry.toByteArray())
                                .isEqualTo(TestReplica.beginEntry(NOW).toByteArray());
                        refusalCount++;
                    }
                    destination.applyAsOwner(entry);
                }
            }
        }
        assertThat(refusalCount).isGreaterThan(valid.length);
    }

    private void appendEvents(int count, Map<String, ?> fields) {
        for (int index = 0; index < count; index++) {
            replica.executeWrite(FrameType.APPEND, requests.encodeAppend("e" + index, "c", null, fields), NOW);
        }
    }

    private byte[] writeBatch(long afterSequence, int maxBytes) {
        ByteWriter batch = new ByteWriter();
        replica.getState().writeDeltaBatch(0, afterSequence, maxBytes, batch);
        return batch.toByteArray();
    }

    private void deliver(byte[] batch) {
        ByteWriter entry = TestReplica.beginEntry(NOW);
        replica.getState().writeDeliverCommand(new ByteReader(batch), entry);
        assertThat(replica.applyAsOwner(entry)).hasSize(1);
    }

    private void trim(long sequence) {
        ByteWriter entry = TestReplica.beginEntry(NOW);
        replica.getState().writeTrimCommand(new long[] {sequence}, entry);
        assertThat(replica.applyAsOwner(entry)).hasSize(1);
    }

    private long readMerchantCount() {
        byte[] body = requests.encodeAggregatesRead(1, "m", false);
        return (Long) Answers.readAggregates(replica.executeRead(FrameType.READ_AGGREGATES, body, NOW))
                .getFirst();
    }
}
