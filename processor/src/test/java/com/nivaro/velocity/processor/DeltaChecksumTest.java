package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.aggregate.InexactTotals;
import com.nivaro.velocity.processor.delta.Inbox;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Two replicas of a source supply one destination. All three are states of a cluster's only partition. */
class DeltaChecksumTest {
    private static final long NOW = 1_700_000_000_000L;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              transactions:
                fields: {card: string, merchant: string}
                primary_key: card
                aggregates:
                  merchant: {count: {function: count, window: 5m}}
            """, "test.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica firstSource = createReplica();
    private final TestReplica secondSource = createReplica();
    private final TestReplica destination = createReplica();

    @AfterEach
    void closeReplicas() {
        List.of(firstSource, secondSource, destination).forEach(TestReplica::close);
    }

    @Test
    void labelsNothingWhenAnEqualReplicaContinuesAfterRestarts() {
        appendEvents(firstSource, "a");
        appendEvents(secondSource, "a");
        deliverDeltas(firstSource);
        restartFromCheckpoints();

        assertThat(contradictsDestination(secondSource)).isFalse();
        appendEvents(secondSource, "b");
        deliverDeltas(secondSource);

        assertThat(destination.getState().getDeliveredSequence(0)).isEqualTo(2);
        assertThat(contradictsDestination(firstSource))
                .as("a replica that lags")
                .isFalse();
        assertThat(hasInexactTotals()).isFalse();
    }

    @Test
    void labelsTheTotalsWhenTheNextRunFollowsOtherDeltas() {
        appendEvents(firstSource, "wrong", "b");
        appendEvents(secondSource, "a", "b");
        deliverDeltas(firstSource);
        restartFromCheckpoints();

        assertThat(contradictsDestination(secondSource)).isTrue();
        appendEvents(secondSource, "c");
        deliverDeltas(secondSource);

        assertThat(hasInexactTotals()).isTrue();
        assertThat(contradictsDestination(secondSource)).isFalse();
    }

    @Test
    void contradictsExtraDeltasUntilTheDestinationHasSkippedAsManyAndIsLabelled() {
        firstSource.getState().getOutbox().announceTimeline(1);
        appendEvents(firstSource, "a");
        appendEvents(secondSource, "a");
        deliverDeltas(firstSource);
        assertThat(contradictsDestination(secondSource)).isTrue();

        appendEvents(secondSource, "skipped");
        deliverDeltas(secondSource);
        assertThat(contradictsDestination(secondSource)).isTrue();

        appendEvents(secondSource, "b");
        deliverDeltas(secondSource);
        assertThat(hasInexactTotals()).isTrue();
        assertThat(contradictsDestination(secondSource)).isFalse();
    }

    private static TestReplica createReplica() {
        TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);
        ByteWriter entry = TestReplica.beginEntry(NOW);
        EvaluationRules.writeActivation(entry);
        replica.applyEntry(entry, null);
        return replica;
    }

    private void appendEvents(TestReplica source, String... merchants) {
        for (String merchant : merchants) {
            source.executeWrite(
                    FrameType.APPEND, requests.encodeAppend(merchant, "c", null, Map.of("merchant", merchant)), NOW);
        }
    }

    private void deliverDeltas(TestReplica source) {
        ByteWriter batch = new ByteWriter();
        source.getState().writeDeltaBatch(0, 0, Integer.MAX_VALUE, batch);
        ByteWriter entry = TestReplica.beginEntry(NOW);
        destination.getState().writeDeliverCommand(new ByteReader(batch.toByteArray()), entry);
        destination.applyEntry(entry, null);
    }

    private void restartFromCheckpoints() {
        for (TestReplica replica : List.of(secondSource, destination)) {
            replica.takeCheckpoint();
            replica.restartReplica(2);
        }
    }

    private boolean contradictsDestination(TestReplica source) {
        Inbox inbox = destination.getState().getInbox();
        return source.getState()
                .getOutbox()
                .contradictsDelivery(
                        0, inbox.getDeliveredSequence(0), inbox.getDeliveredOffset(0), inbox.getDeliveredChecksum(0));
    }

    private boolean hasInexactTotals() {
        return !new InexactTotals(
                        destination.getState().getTimeSteps().components().windows())
                .isEmpty();
    }
}
