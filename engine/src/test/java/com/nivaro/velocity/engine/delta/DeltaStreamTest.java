package com.nivaro.velocity.engine.delta;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.context.LayoutHolder;
import com.nivaro.velocity.engine.host.FakeShardHost;
import com.nivaro.velocity.engine.host.TestStates;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@link DeltaSender} and {@link DeltaReceiver}, each alone, for the deltas from partition 0 to partition 1. */
class DeltaStreamTest {
    private static final long MILLISECOND = 1_000_000;

    private final FakeShardHost host = new FakeShardHost();
    private final PartitionState source = TestStates.createState(0);
    private final PartitionState destination = TestStates.createState(1);
    private final DeltaSender sender = new DeltaSender(host.createMessenger(), 3, 0);
    private final DeltaReceiver receiver = new DeltaReceiver(
            3,
            new SourceProofRounds(
                    FakeShardHost.CONFIG, new LayoutHolder(FakeShardHost.LAYOUT), host.createMessenger(), 0, 0),
            destination,
            new AppliedLog());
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
    void sendsABatchAgainOnlyAfterARenewalReportsNoProgress() {
        TestStates.appendCharge(source, 0, 1);
        assertThat(countBatchesAt(0)).isZero();

        sender.renewSubscription(1, 2, 0, MILLISECOND);
        assertThat(countBatchesAt(1)).isOne();
        sender.renewSubscription(1, 2, 0, 10 * MILLISECOND);
        assertThat(countBatchesAt(10)).isZero();
        sender.renewSubscription(1, 2, 0, 30 * MILLISECOND);
        assertThat(countBatchesAt(30)).isOne();
        sender.renewSubscription(1, 2, 1, 60 * MILLISECOND);
        assertThat(countBatchesAt(60)).isZero();
    }

    @Test
    void endsASubscriptionThatExpiresButNotOneThatAnotherNodeCancels() {
        sender.renewSubscription(1, 2, 0, 0);
        sender.cancelSubscription(1, 3);
        TestStates.appendCharge(source, 0, 1);
        assertThat(countBatchesAt(299)).isOne();

        TestStates.appendCharge(source, 0, 1);
        assertThat(countBatchesAt(301)).isZero();
    }

    @Test
    void logsEachDeltaOnceAndInOrder() {
        byte[] first = createNextBatch();
        byte[] second = createNextBatch();

        receiver.receiveBatch(new ByteReader(second), 0);
        assertThat(destination.getOffset()).isZero();
        for (byte[] batch : List.of(first, first, second, first)) {
            receiver.receiveBatch(new ByteReader(batch), 0);
        }

        assertThat(destination.getOffset()).isEqualTo(2);
        assertThat(destination.getDeliveredSequence(0)).isEqualTo(2);
    }

    @Test
    void dropsABatchDuringAStepOfLogTime() {
        isSteppingTime = true;
        receiver.receiveBatch(new ByteReader(createNextBatch()), 0);

        assertThat(receiver.reportLoggedSequence(0)).isZero();
    }

    @Test
    void skipsOnlyTrimmedDeltasThatItHasNotLogged() {
        receiver.receiveBatch(new ByteReader(createNextBatch()), 0);
        receiver.skipLostDeltas(0, 1, 0);
        assertThat(destination.getOffset()).isOne();

        receiver.skipLostDeltas(0, 5, 0);
        assertThat(destination.getDeliveredSequence(0)).isEqualTo(5);
    }

    private int countBatchesAt(long millis) {
        sender.poll(source, millis * MILLISECOND);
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
