package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.AcceptDataLoss;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Operation.Refund;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Outcome;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is cut off, the other two acknowledge a write and lose their disks, and the operator accepts the loss. */
class UncommittedSuffixTest {
    private Scenario scenario = new Scenario();
    private FeedConsumer consumer = new FeedConsumer(scenario, true);

    @AfterEach
    void closeSimulation() {
        scenario.simulation.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureRange.SECOND_LEVEL, FeatureRange.THIRD_LEVEL})
    void refusesALostTokenIfTheSurvivorWasAFollower(int featureLevel) {
        restartScenario(featureLevel);
        assertLostTokenIsRefused(scenario.getOwnerId(0) % 3 + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureRange.SECOND_LEVEL, FeatureRange.THIRD_LEVEL})
    void refusesALostTokenIfTheSurvivorLoggedOtherWritesAsTheOwner(int featureLevel) {
        restartScenario(featureLevel);
        assertLostTokenIsRefused(scenario.getOwnerId(0));
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureRange.SECOND_LEVEL, FeatureRange.THIRD_LEVEL})
    void refusesALostTokenIfTheSurvivorHasRestarted(int featureLevel) {
        restartScenario(featureLevel);
        SimulatedNode survivor = scenario.cluster.findOwner(0);
        Position keptPosition = scenario.append(scenario.createCharge(1)).position();
        isolateAndSendCharges(survivor.getId());
        scenario.runForMillis(50);
        survivor.cutPower();
        Position lostPosition = scenario.append(scenario.createCharge(1)).position();
        survivor.start();
        loseOtherDisks(survivor.getId());

        assertTokenIsRefused(lostPosition, survivor.getId());
        assertTokenIsAccepted(keptPosition, survivor.getId());
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureRange.SECOND_LEVEL, FeatureRange.THIRD_LEVEL})
    void acceptsTheTokensOfRetriesOfTheUncommittedWrites(int featureLevel) {
        restartScenario(featureLevel);
        int survivorId = scenario.getOwnerId(0);
        Position keptPosition = scenario.append(scenario.createCharge(1)).position();
        List<Append> charges = isolateAndSendCharges(survivorId);
        scenario.runForMillis(1_000);
        scenario.append(scenario.createCharge(1));
        loseOtherDisks(survivorId);

        List<Position> positions = charges.stream()
                .map(charge -> scenario.append(charge).original())
                .toList();
        assertThat(positions).anyMatch(position -> position.epoch() == keptPosition.epoch());
        positions.forEach(position -> assertTokenIsAccepted(position, survivorId));
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureRange.SECOND_LEVEL, FeatureRange.THIRD_LEVEL})
    void resumesACursorAtTheForkIfTheSurvivorWasAFollower(int featureLevel) {
        restartScenario(featureLevel);
        assertCursorResumesAtTheFork(scenario.getOwnerId(0) % 3 + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureRange.SECOND_LEVEL, FeatureRange.THIRD_LEVEL})
    void resumesACursorAtTheForkIfTheSurvivorLoggedOtherOutcomesAsTheOwner(int featureLevel) {
        restartScenario(featureLevel);
        assertCursorResumesAtTheFork(scenario.getOwnerId(0));
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureRange.SECOND_LEVEL, FeatureRange.THIRD_LEVEL})
    void resumesACursorAtTheForkIfTheSurvivorRestartedAfterItSteppedDown(int featureLevel) {
        restartScenario(featureLevel);
        SimulatedNode survivor = scenario.cluster.findOwner(0);
        assertCursorResumesAtTheFork(survivor.getId(), () -> restartAfter(1_000, survivor));
    }

    @Test
    void resumesACursorAtTheForkIfTheSurvivorCrashedBeforeItSteppedDown() {
        SimulatedNode survivor = scenario.cluster.findOwner(0);
        assertCursorResumesAtTheFork(survivor.getId(), () -> restartAfter(50, survivor));
    }

    @Test
    void resumesACursorWithoutMarksAtTheOutcomesThatDigestsHaveProven() {
        consumer = new FeedConsumer(scenario, false);
        SimulatedNode survivor = scenario.cluster.findOwner(0);

        assertCursorResumesAtTheFork(survivor.getId(), 11_000, () -> restartAfter(50, survivor));
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureRange.SECOND_LEVEL, FeatureRange.THIRD_LEVEL})
    void acceptsATokenOfAnEntryThatCommittedWithoutTheSurvivorsKnowledge(int featureLevel) {
        restartScenario(featureLevel);
        int survivorId = scenario.getOwnerId(0);
        List<Outcome> consumed = commitWithoutAcknowledgement(survivorId);
        loseOtherDisks(survivorId);

        assertTokenIsAccepted(consumed.getFirst().position(), survivorId);
    }

    @Test
    void repeatsNoOutcomeThatCommittedWithoutTheSurvivorsKnowledge() {
        int survivorId = scenario.getOwnerId(0);
        List<Outcome> consumed = commitWithoutAcknowledgement(survivorId);
        loseOtherDisks(survivorId);

        assertCursorDeliversTheOtherOutcomes(consumed, survivorId);
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureRange.SECOND_LEVEL, FeatureRange.THIRD_LEVEL})
    void repeatsNoOutcomeThatAnOrdinaryElectionCommittedAfterAStepDown(int featureLevel) {
        restartScenario(featureLevel);
        int survivorId = scenario.getOwnerId(0);
        Refund refund = createRefunds(1).getFirst();
        scenario.cluster.getNodes().forEach(node -> scenario.network.isolateNode(node.getId()));
        scenario.simulation.clients.sendAttempt(refund, survivorId, 100, _ -> {});
        scenario.runForMillis(1_000);
        // The survivor has the longer log, and so wins the election.
        int peerId = survivorId % 3 + 1;
        scenario.network.healLink(survivorId, peerId);
        scenario.network.healLink(peerId, survivorId);
        scenario.runForMillis(1_000);
        List<Outcome> consumed = consumer.readToEnd(survivorId);
        assertThat(consumed).hasSize(1);
        loseOtherDisks(survivorId);

        assertCursorDeliversTheOtherOutcomes(consumed, survivorId);
    }

    /** Returns the feed after a refund that the owner cannot tell from one that its peers have never received. */
    private List<Outcome> commitWithoutAcknowledgement(int ownerId) {
        Refund refund = createRefunds(1).getFirst();
        scenario.cluster.getNodes().stream()
                .filter(node -> node.getId() != ownerId)
                .forEach(node -> scenario.network.cutLink(node.getId(), ownerId));
        scenario.simulation.clients.sendAttempt(refund, ownerId, 100, _ -> {});
        scenario.runForMillis(50);
        scenario.network.isolateNode(ownerId);
        scenario.runForMillis(1_000);
        List<Outcome> outcomes = consumer.readToEnd(ownerId % 3 + 1);
        assertThat(outcomes).hasSize(1);
        return outcomes;
    }

    private void restartAfter(long millis, SimulatedNode node) {
        scenario.runForMillis(millis);
        node.cutPower();
        node.start();
    }

    private void restartScenario(int featureLevel) {
        scenario.simulation.close();
        scenario = Scenario.startAtFeatureLevel(featureLevel);
        consumer = new FeedConsumer(scenario, true);
    }

    private void assertCursorResumesAtTheFork(int survivorId) {
        assertCursorResumesAtTheFork(survivorId, () -> {});
    }

    private void assertCursorResumesAtTheFork(int survivorId, Runnable faultDuringIsolation) {
        assertCursorResumesAtTheFork(survivorId, 50, faultDuringIsolation);
    }

    private void assertCursorResumesAtTheFork(int survivorId, long idleMillis, Runnable faultDuringIsolation) {
        List<Refund> refunds = createRefunds(8);
        scenario.refund(refunds.get(0));
        scenario.runForMillis(idleMillis);
        scenario.network.isolateNode(survivorId);
        refunds.subList(1, 6)
                .forEach(refund -> scenario.simulation.clients.sendAttempt(refund, survivorId, 100, _ -> {}));
        faultDuringIsolation.run();
        scenario.runForMillis(1_000);
        refunds.subList(6, 8).forEach(scenario::refund);
        List<Outcome> consumed = consumer.readToEnd(survivorId % 3 + 1);
        assertThat(consumed).hasSize(3);
        loseOtherDisks(survivorId);

        assertCursorDeliversTheOtherOutcomes(consumed, survivorId);
    }

    private void assertCursorDeliversTheOtherOutcomes(List<Outcome> consumed, int nodeId) {
        assertThat(consumer.readToEnd(nodeId))
                .as("the outcomes that the cursor delivers after the loss")
                .isEqualTo(new FeedConsumer(scenario, true)
                        .readToEnd(nodeId).stream()
                                .filter(outcome -> !consumed.contains(outcome))
                                .toList());
    }

    private List<Refund> createRefunds(int count) {
        List<Append> charges =
                Stream.generate(() -> scenario.createCharge(1)).limit(count).toList();
        charges.forEach(scenario::append);
        return charges.stream().map(scenario::createRefund).toList();
    }

    private void assertLostTokenIsRefused(int survivorId) {
        scenario.append(scenario.createCharge(1));
        isolateAndSendCharges(survivorId);
        scenario.runForMillis(1_000);
        Position lostPosition = scenario.append(scenario.createCharge(1)).position();
        loseOtherDisks(survivorId);

        assertTokenIsRefused(lostPosition, survivorId);
    }

    private List<Append> isolateAndSendCharges(int nodeId) {
        scenario.network.isolateNode(nodeId);
        List<Append> charges =
                Stream.generate(() -> scenario.createCharge(1)).limit(20).toList();
        charges.forEach(charge -> scenario.simulation.clients.sendAttempt(charge, nodeId, 100, _ -> {}));
        return charges;
    }

    private void loseOtherDisks(int survivorId) {
        List<SimulatedNode> lostNodes = scenario.cluster.getNodes().stream()
                .filter(node -> node.getId() != survivorId)
                .toList();
        for (SimulatedNode node : lostNodes) {
            node.cutPower();
            node.getDisk().wipe();
        }
        scenario.network.healAllNodes();
        lostNodes.forEach(SimulatedNode::start);
        scenario.runForMillis(300);
        acceptDataLoss(lostNodes.getFirst().getId());
        scenario.runForMillis(300);
        // A survivor that has restarted is unverified too.
        acceptDataLoss(survivorId);
        scenario.simulation.waitUntil("every node serves", scenario.cluster::isServing);
    }

    private void acceptDataLoss(int nodeId) {
        for (int partition = 0; partition < ClusterSettings.DEFAULTS.partitionCount(); partition++) {
            scenario.sendOnce(new AcceptDataLoss(scenario.findKey(partition)), nodeId);
        }
    }

    private void assertTokenIsRefused(Position position, int nodeId) {
        assertThat(readBothKeys(position, nodeId))
                .as("the answer to the token of a lost write")
                .allMatch(response -> response instanceof Refusal refusal && refusal.code() == ErrorCode.INVALID_TOKEN);
    }

    private void assertTokenIsAccepted(Position position, int nodeId) {
        assertThat(readBothKeys(position, nodeId)).hasOnlyElementsOfType(Aggregates.class);
    }

    /** Reads the primary key and the secondary key of the charges, with a token of {@code position}. */
    private List<Response> readBothKeys(Position position, int nodeId) {
        Bounds bounds = new Bounds(0, List.of(position));
        return List.of(
                scenario.sendOnce(new ReadAggregates(false, scenario.findKey(0), bounds), nodeId),
                scenario.sendOnce(new ReadAggregates(true, scenario.findKey(1), bounds), nodeId));
    }
}
