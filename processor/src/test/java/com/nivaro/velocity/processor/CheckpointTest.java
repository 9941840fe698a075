package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CheckpointTest {
    private static final long NOW = 1_700_000_000_000L;

    /** The filters give the card window inputs; {@link EventReplayTest} covers windows without. */
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              transactions:
                fields: {card: string, merchant: string, amount: int}
                primary_key: card
                aggregates:
                  card:
                    count_5m: {function: count, window: 5m, where: "event.amount > 0"}
                    spend_5m: {function: sum, field: amount, window: 5m, where: "event.amount > 0"}
                  merchant:
                    count_5m: {function: count, window: 5m}
            """, "s.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void cutsOnlyTheUnexpiredChangesSinceThePreviousCheckpoint() {
        PartitionState state = replica.getState();
        append(replica, "e1", NOW - 1000, 1);
        assertThat(state.getUncheckpointedBytes()).isPositive();
        assertThat(state.beginCheckpoint().windowExpiryTime()).isEqualTo(NOW + 299_000);
        assertThat(state.getUncheckpointedBytes()).isZero();
        assertThatThrownBy(state::beginCheckpoint).isInstanceOf(IllegalStateException.class);
        state.completeCheckpoint();
        append(replica, "e2", NOW - 300_000, 1);
        CheckpointCut cut = state.beginCheckpoint();
        assertThat(cut.records().getRecordCount()).isEqualTo(1);
        assertThat(cut.windowChunks()).isEmpty();
        assertThat(cut.logTime()).isEqualTo(NOW);
    }

    @Test
    void restoresWindowsFromSeveralChunks() {
        for (int index = 0; index < 25_000; index++) {
            append(replica, "e" + index, NOW - index, 2);
        }
        replica.advanceCheckpoint();
        replica.advanceCheckpoint();
        replica.restartReplica(2);
        assertThat(Answers.readAppend(append(replica, "last", NOW, 1)).aggregates())
                .containsExactly(25_001L, 50_001L);
        assertThat(replica.getState().getKeyCount()).isEqualTo(1);
    }

    @Test
    void restoresAnEventInTheLastMillisecondOfItsWindow() {
        append(replica, "e1", NOW - 299_999, 5);
        replica.advanceCheckpoint();
        replica.advanceCheckpoint();
        replica.restartReplica(2);
        assertThat(Answers.readAppend(append(replica, "e2", NOW, 1)).aggregates())
                .containsExactly(2L, 6L);
    }

    @Test
    void refusesACheckpointOfAnotherSchemaPartitionCountOrFormat() {
        byte[] metadata = replica.getState().beginCheckpoint().encodeMetadata();
        Schema other = Schema.parse("streams: {s: {fields: {k: string}, primary_key: k}}", "other.yaml");
        assertThatThrownBy(() -> new PartitionState(other, 0, 1, 1, metadata)).hasMessageContaining("another schema");
        assertThatThrownBy(() -> new PartitionState(SCHEMA, 0, 2, 1, metadata))
                .hasMessageContaining("expected partition 0 of 2");
        metadata[0] = 8;
        assertThatThrownBy(() -> new PartitionState(SCHEMA, 0, 1, 1, metadata))
                .hasMessageContaining("format version=" + metadata[0]);
    }

    @Test
    void detectsADivergedReplicaAtTheSecondDigestCommand() {
        try (TestReplica follower = new TestReplica(SCHEMA, 0, 1, 2)) {
            append(replica, "e1", NOW, 1);
            append(follower, "e1", NOW, 2);
            ByteWriter first = writeDigestEntry();
            replica.applyAsOwner(first);
            follower.applyEntry(first, null);
            follower.advanceCheckpoint();
            follower.advanceCheckpoint();
            follower.restartReplica(3);
            assertThat(follower.getState().getDigest().getSampleOffset()).isEqualTo(2);
            follower.getState().applyEntry(TestReplica.EPOCH, writeDigestEntry().toByteArray(), 1, null);
            assertThat(follower.getState().getDigest().getMismatchCount()).isEqualTo(1);
        }
    }

    @Test
    void acceptsADigestCommandProposedWhileAnotherWasInFlight() {
        append(replica, "e1", NOW, 1);
        ByteWriter first = writeDigestEntry();
        ByteWriter second = writeDigestEntry();
        replica.applyAsOwner(first);
        replica.applyAsOwner(second);
        assertThat(replica.getState().getOffset()).isEqualTo(3);
    }

    private ByteWriter writeDigestEntry() {
        ByteWriter entry = TestReplica.beginEntry(NOW);
        replica.getState().writeDigestCommand(entry);
        return entry;
    }

    private ByteReader append(TestReplica target, String id, long time, long amount) {
        byte[] body = requests.encodeAppend(id, "c1", time, Map.of("merchant", "m1", "amount", amount));
        return target.executeWrite(FrameType.APPEND, body, NOW);
    }
}
