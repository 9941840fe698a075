package com.nivaro.velocity.engine.delta;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.FakeShardHost;
import com.nivaro.velocity.engine.host.TestStates;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.delta.DeltaBatchHeader;
import com.nivaro.velocity.processor.delta.DeltaRun;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@link DeltaReceiver} and {@link DeltaFetcher}, for the deltas from partition 0 on node 2 to partition 1. */
class DeltaStreamTest {
    private static final long MILLISECOND = 1_000_000;

    private final FakeShardHost host = new FakeShardHost();
    private final PartitionState source = TestStates.createState(0);
    private final PartitionState destination = TestStates.createState(1);
    private final SourceNodes sourceNodes = new SourceNodes(host.createContext());
    private final DeltaFetcher fetcher = new DeltaFetcher(host.createMessenger(), sourceNodes, host, 0);
    private final DeltaReceiver receiver = new DeltaReceiver(1, 3, destination, new AppliedLog(), () -> true, fetcher);
    private boolean isSteppingTime;

    /** Applies each command at once. */
    private final class AppliedLog implements CommandLog {
        @Override
        public void addInternalCommand(Consumer<ByteWriter> commandEncoder, long nowNanos) {
            TestStates.applyCommand(destination, commandEncoder);
        }

        @Override
        public boolean isSteppingTime() {
            return isSteppingTime;
        }
    }

    @AfterEach
    void closeStates() {
        source.close();
        destination.close();
    }

    @Test
    void asksForAnnouncedDeltasUntilItHasLoggedThem() {
        byte[] batch = createNextBatch();
        sourceNodes.recordSender(0, 2, 0);
        assertThat(countRequestsAt(1)).isZero();

        receiver.recordNotice(0, 1);
        assertThat(countRequestsAt(2)).isOne();
        assertThat(countRequestsAt(10)).isZero();
        assertThat(countRequestsAt(30)).isOne();
        receiver.receiveBatch(0, new ByteReader(batch), 0);
        assertThat(countRequestsAt(60)).isZero();
    }

    @Test
    void asksNoSilentNodeAndNothingAfterItsEpoch() {
        receiver.recordNotice(0, 1);
        sourceNodes.recordSender(0, 2, 0);
        assertThat(countRequestsAt(301)).isZero();

        sourceNodes.recordSender(0, 2, 310 * MILLISECOND);
        assertThat(countRequestsAt(330)).isOne();
        receiver.close();
        assertThat(countRequestsAt(360)).isZero();
    }

    @Test
    void asksTheOtherReplicasWhileTheSenderDoesNotAnswer() {
        byte[] batch = createNextBatch();
        receiver.recordNotice(0, 2);
        long millis = 0;
        do {
            millis += 20;
            assertThat(millis).as("the time until node 3 is asked").isLessThan(1_000);
            sourceNodes.recordSender(0, 2, millis * MILLISECOND);
            countRequestsAt(millis);
        } while (host.takeMessageTypes(3).isEmpty());

        receiver.receiveBatch(0, new ByteReader(batch), 0);
        countRequestsAt(millis + 1);
        assertThat(host.takeMessageTypes(3)).as("requests for the next batch").hasSize(1);
    }

    @Test
    void logsEachDeltaOnceAndInOrder() {
        byte[] first = createNextBatch();
        byte[] second = createNextBatch();

        receiver.receiveBatch(0, new ByteReader(second), 0);
        assertThat(destination.getOffset()).isZero();
        for (byte[] batch : List.of(first, first, second, first)) {
            receiver.receiveBatch(0, new ByteReader(batch), 0);
        }

        assertThat(destination.getOffset()).isEqualTo(2);
        assertThat(destination.getDeliveredSequence(0)).isEqualTo(2);
    }

    @Test
    void logsTheRunsOfOnePollAsOneCommand() {
        List<byte[]> batches = List.of(createNextBatch(), createNextBatch(), createNextBatch(), createNextBatch());
        for (int index : new int[] {1, 0, 0, 1, 3}) {
            ByteReader batch = new ByteReader(batches.get(index));
            receiver.receiveRun(new DeltaRun().read(skipHeader(batch)), 1, 0);
        }
        receiver.receiveRun(new DeltaRun().read(skipHeader(new ByteReader(batches.get(2)))), 2, 0);
        receiver.tryLogStagedRuns(0);

        assertThat(destination.getOffset()).isOne();
        assertThat(destination.getDeliveredSequence(0)).isEqualTo(2);
    }

    @Test
    void dropsABatchDuringAStepOfLogTime() {
        isSteppingTime = true;
        receiver.receiveBatch(0, new ByteReader(createNextBatch()), 0);

        assertThat(receiver.getLoggedSequence(0)).isZero();
    }

    @Test
    void skipsOnlyTrimmedDeltasThatItHasNotLogged() {
        byte[] batch = createNextBatch();
        receiver.receiveBatch(0, new ByteReader(batch), 0);
        receiver.receiveBatch(1, new ByteReader(batch), 0);
        assertThat(destination.getOffset()).isOne();

        receiver.receiveBatch(5, new ByteReader(batch), 0);
        assertThat(destination.getDeliveredSequence(0)).isEqualTo(5);
    }

    /** A mark covers only the aggregates that the destination has when it applies it. */
    @Test
    void marksAndSkipsTrimmedDeltasOnlyAtTheRevisionOfTheirSource() {
        Schema nextSchema = TestStates.SCHEMA.parseSuccessor(
                new SchemaSource(
                        TestStates.SCHEMA_TEXT.replace(
                                "merchant: {", "merchant: {count_1h: {function: count, window: 1h}, "),
                        false),
                "test");
        TestStates.applyCommand(source, entry -> source.writeSchemaCommand(nextSchema, entry));
        byte[] batch = createNextBatch();

        receiver.receiveBatch(2, new ByteReader(batch), 0);
        assertThat(destination.getOffset()).isZero();

        TestStates.applyCommand(destination, entry -> destination.writeSchemaCommand(nextSchema, entry));
        receiver.receiveBatch(2, new ByteReader(batch), 0);
        assertThat(destination.getOffset())
                .as("the schema, the mark and the skip")
                .isEqualTo(3);
        assertThat(destination.getDeliveredSequence(0)).isEqualTo(2);
    }

    private static ByteReader skipHeader(ByteReader batch) {
        DeltaBatchHeader.read(batch);
        return batch;
    }

    private int countRequestsAt(long millis) {
        fetcher.poll(millis * MILLISECOND);
        return host.takeMessageTypes(2).size();
    }

    private byte[] createNextBatch() {
        long previousSequence = source.getLastDeltaSequence(1);
        TestStates.appendCharge(source, 0, 1);
        ByteWriter batch = new ByteWriter();
        source.writeDeltaBatch(1, previousSequence, 1024, batch);
        return batch.toByteArray();
    }
}
