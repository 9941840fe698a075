package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.FenceDecisions;
import com.nivaro.velocity.simulator.history.Operation.ReadEvent;
import com.nivaro.velocity.simulator.history.Operation.Refund;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Decided;
import com.nivaro.velocity.simulator.history.Response.EventLookup;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The owner has logged a refund, which no disk has synced, when another partition accepts the loss of its binding. */
class DecisionAcrossLossTest {
    private final Scenario scenario = new Scenario();
    private final Append charge = scenario.createCharge(5);
    private final Refund refund = scenario.createRefund(charge);
    private final ReadEvent read = new ReadEvent(charge.id(), charge.card(), Bounds.LINEARIZABLE);
    private final List<Response> responses = new ArrayList<>();
    private final List<Response> fenceResponses = new ArrayList<>();

    @BeforeEach
    void logRefund() {
        scenario.append(charge);
        scenario.runForMillis(200);
        scenario.cluster.getNodes().forEach(node -> node.getDisk().setExtraSyncNanos(TimeUnit.SECONDS.toNanos(4)));
        sendRefund();
        scenario.cluster.getNodes().forEach(node -> node.getDisk().setExtraSyncNanos(0));
    }

    @AfterEach
    void closeSimulation() {
        scenario.simulation.close();
    }

    @Test
    void refusesADecisionThatWaitedAtTheOwner() {
        // It waits for the latch of the first.
        sendRefund();
        recordLoss();
        scenario.simulation.waitUntil("both are answered", () -> responses.size() == 2);

        assertThat(responses.getLast())
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.message()).contains("data loss was accepted"));
        assertThat(scenario.refund(refund).isReplayed()).isTrue();
    }

    @Test
    void answersNoReadBeforeTheLoggedDecisionCommits() {
        recordLoss();
        assertNoReadMissesRefund();
    }

    /** See {@code journal/bugs/idempotency/decisions-across-a-data-loss.md}. */
    @Test
    void answersNoFenceBeforeTheLoggedDecisionCommitsIfTheMetadataIsLate() {
        sendFence();
        scenario.runForMillis(2_100);
        assertThat(responses).isEmpty();
        assertThat(fenceResponses).as("a fence before the refund commits").isEmpty();
        awaitFence();

        // The search for kept outcomes begins only now.
        assertThat(scenario.cluster.getNodes())
                .map(node -> scenario.sendOnce(read, node.getId()))
                .allMatch(response -> response instanceof EventLookup lookup
                        && lookup.event() != null
                        && lookup.event().refunded() == charge.amount());
        assertThat(responses.getFirst()).isInstanceOf(Decided.class);
    }

    @Test
    void refusesADecisionBehindAnUncommittedFence() {
        sendFence();
        Refund delayed = scenario.createRefund(charge);

        scenario.cluster.getNodes().forEach(node -> assertRefusal(delayed, node.getId()));
    }

    @Test
    void refusesAnUncheckedDecisionAtTheNextOwnerAndAfterARestart() {
        sendFence();
        awaitFence();
        Refund delayed = scenario.createRefund(charge);
        scenario.cluster.findOwner(0).kill();
        scenario.runForMillis(5_000);
        assertRefusal(delayed, scenario.getOwnerId(0));

        scenario.cluster.getNodes().forEach(SimulatedNode::requestCheckpoints);
        scenario.runForMillis(1_000);
        scenario.cluster.getNodes().forEach(SimulatedNode::kill);
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        scenario.simulation.waitUntil("every node serves", scenario.cluster::isServing);
        assertRefusal(delayed, scenario.getOwnerId(0));
    }

    private void assertRefusal(Refund delayed, int nodeId) {
        assertThat(scenario.sendOnce(delayed, nodeId))
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.message()).contains("data loss was accepted"));
    }

    private void sendFence() {
        scenario.simulation.clients.sendAttempt(
                new FenceDecisions(charge.card()), scenario.getOwnerId(0), 60_000, fenceResponses::add);
        scenario.runForMillis(50);
    }

    private void awaitFence() {
        scenario.simulation.waitUntil("the fence is answered", () -> !fenceResponses.isEmpty());
        assertThat(fenceResponses).containsExactly(new Response.Done());
    }

    private void assertNoReadMissesRefund() {
        // The search for kept outcomes begins after this time.
        scenario.runForMillis(2_100);
        List<Response> reads = scenario.cluster.getNodes().stream()
                .map(node -> scenario.sendOnce(read, node.getId()))
                .toList();
        assertThat(responses).isEmpty();
        scenario.simulation.waitUntil("the refund is answered", () -> !responses.isEmpty());

        assertThat(responses.getFirst()).isInstanceOf(Decided.class);
        assertThat(reads).as("a read before the refund commits").allMatch(Refusal.class::isInstance);
        scenario.runForMillis(2_000);
        assertThat(scenario.sendOnce(read, 1)).isInstanceOf(EventLookup.class);
    }

    private void sendRefund() {
        scenario.simulation.clients.sendAttempt(refund, scenario.getOwnerId(0), 60_000, responses::add);
        scenario.runForMillis(50);
    }

    private void recordLoss() {
        scenario.cluster.getNodes().forEach(node -> node.recordReachedEpoch(Timelines.EPOCHS_PER_TIMELINE));
    }
}
