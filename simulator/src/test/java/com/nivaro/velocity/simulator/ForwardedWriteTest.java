package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 owns the card's partition, and the clients are in the zone of node 2. */
class ForwardedWriteTest {
    private final List<Response> responses = new ArrayList<>();

    @Test
    void answersAfterOneRoundTripToTheOwner() {
        try (Scenario scenario = new Scenario()) {
            scenario.network.delayLink(2, 1, 10 * MILLISECOND);
            scenario.network.delayLink(3, 1, 10 * MILLISECOND);
            sendToFollower(scenario, scenario.createCharge(100));
            scenario.runForMillis(19);

            assertThat(responses)
                    .singleElement()
                    .isInstanceOfSatisfying(
                            Appended.class,
                            appended -> assertThat(appended.values()).endsWith(1L, 100L));
        }
    }

    @Test
    void answersEachOfManyConcurrentWritesOnceDespiteReplayedFrames() {
        try (Scenario scenario = new Scenario()) {
            for (int amount = 1; amount <= 300; amount++) {
                scenario.simulation.clients.sendAttempt(
                        scenario.createCharge(amount), 1 + amount % 3, 1_000, responses::add);
                if (amount % 100 == 0) {
                    scenario.runForMillis(2);
                    scenario.network.replayOldFrames(2);
                }
            }
            scenario.runForMillis(100);

            assertThat(responses)
                    .hasSize(300)
                    .allMatch(response -> response instanceof Appended appended && !appended.isDuplicate());
        }
    }

    @Test
    void passesOnTheOwnersRefusalOfAnOverload() {
        try (Scenario scenario = new Scenario()) {
            scenario.cluster.getNodes().forEach(node -> node.setFullDisk(true));
            sendToFollower(scenario, scenario.createCharge(100));
            scenario.runForMillis(20);

            assertRefusal(ErrorCode.OVERLOADED);
            scenario.cluster.getNodes().forEach(node -> node.setFullDisk(false));
        }
    }

    @Test
    void redirectsToTheOwnerWhileTheFollowerLags() {
        try (Scenario scenario = new Scenario()) {
            scenario.network.delayLink(1, 2, 100 * MILLISECOND);
            scenario.runForMillis(60);
            sendToFollower(scenario, scenario.createCharge(100));
            scenario.runForMillis(5);

            assertRefusal(ErrorCode.NOT_OWNER);
            scenario.network.healNode(2);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void passesAWriteToTheNextOwnerAfterAKill(int followerId) {
        try (Scenario scenario = new Scenario()) {
            killOwnerWithUnansweredWrite(scenario, scenario.createCharge(100), followerId);
            scenario.runForMillis(20);

            assertThat(responses)
                    .singleElement()
                    .isInstanceOfSatisfying(
                            Appended.class,
                            appended -> assertThat(appended.values()).endsWith(1L, 100L));
            scenario.cluster.getNode(1).start();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void reportsAnUnknownOutcomeIfTheNextOwnerRefusesTheWrite(int followerId) {
        try (Scenario scenario = new Scenario()) {
            scenario.cluster.getNodes().forEach(node -> node.setFullDisk(true));
            killOwnerWithUnansweredWrite(scenario, scenario.createCharge(100), followerId);
            scenario.runForMillis(20);

            assertRefusal(ErrorCode.OUTCOME_UNKNOWN);
            scenario.cluster.getNodes().forEach(node -> node.setFullDisk(false));
            scenario.cluster.getNode(1).start();
        }
    }

    @Test
    void reportsAnUnknownOutcomeSoonAfterTheOwnerIsKilledWithoutASuccessor() {
        try (Scenario scenario = new Scenario()) {
            scenario.cluster.getNode(3).kill();
            killOwnerWithUnansweredWrite(scenario, scenario.createCharge(100), 2);
            scenario.runForMillis(100);

            assertRefusal(ErrorCode.OUTCOME_UNKNOWN);
            scenario.cluster.getNodes().forEach(SimulatedNode::start);
        }
    }

    @Test
    void reportsAnUnknownOutcomeInsteadOfADuplicateOfItsOwnAttempt() {
        try (Scenario scenario = new Scenario()) {
            scenario.runForMillis(100);
            scenario.network.delayLink(1, 2, 1_000 * MILLISECOND);
            sendToFollower(scenario, scenario.createCharge(100));
            scenario.runForMillis(10);
            scenario.cluster.getNode(1).kill();
            scenario.runForMillis(30);

            assertRefusal(ErrorCode.OUTCOME_UNKNOWN);
            scenario.network.healAllNodes();
            scenario.cluster.getNode(1).start();
        }
    }

    private void killOwnerWithUnansweredWrite(Scenario scenario, Operation write, int followerId) {
        scenario.runForMillis(100);
        scenario.cluster.getNode(1).setPaused(true);
        scenario.simulation.clients.sendAttempt(write, followerId, 5_000, responses::add);
        scenario.runForMillis(5);
        scenario.cluster.getNode(1).kill();
    }

    private void sendToFollower(Scenario scenario, Append charge) {
        scenario.simulation.clients.sendAttempt(charge, 2, 5_000, responses::add);
    }

    private void assertRefusal(ErrorCode expectedCode) {
        assertThat(responses)
                .singleElement()
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(expectedCode));
    }
}
