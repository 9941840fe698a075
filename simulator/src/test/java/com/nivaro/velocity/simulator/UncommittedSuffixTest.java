package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.checker.ExpectedToFail;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.AcceptDataLoss;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A node is cut off, the other two acknowledge a write and lose their disks, and the operator accepts the loss. */
class UncommittedSuffixTest {
    private final Scenario scenario = Scenario.startAtFeatureLevel(FeatureRange.SECOND_LEVEL);

    @AfterEach
    void closeSimulation() {
        scenario.simulation.close();
    }

    @Test
    void refusesALostTokenIfTheSurvivorWasAFollower() {
        assertLostTokenIsRefused(scenario.getOwnerId(0) % 3 + 1);
    }

    @Test
    @ExpectedToFail(message = "the answer to the token of a lost write")
    void refusesALostTokenIfTheSurvivorLoggedOtherWritesAsTheOwner() {
        assertLostTokenIsRefused(scenario.getOwnerId(0));
    }

    private void assertLostTokenIsRefused(int survivorId) {
        List<SimulatedNode> lostNodes = scenario.cluster.getNodes().stream()
                .filter(node -> node.getId() != survivorId)
                .toList();
        scenario.append(scenario.createCharge(1));
        scenario.network.isolateNode(survivorId);
        for (int index = 0; index < 20; index++) {
            scenario.simulation.clients.sendAttempt(scenario.createCharge(1), survivorId, 100, _ -> {});
        }
        scenario.runForMillis(1_000);
        Position lostPosition = scenario.append(scenario.createCharge(1)).position();

        for (SimulatedNode node : lostNodes) {
            node.cutPower();
            node.getDisk().wipe();
        }
        scenario.network.healNode(survivorId);
        lostNodes.forEach(SimulatedNode::start);
        scenario.runForMillis(300);
        for (int partition = 0; partition < ClusterSettings.DEFAULTS.partitionCount(); partition++) {
            scenario.sendOnce(
                    new AcceptDataLoss(scenario.findKey(partition)),
                    lostNodes.getFirst().getId());
        }
        scenario.simulation.waitUntil("every node serves", scenario.cluster::isServing);

        var read = new ReadAggregates(false, scenario.findKey(0), new Bounds(0, List.of(lostPosition)));
        assertThat(scenario.sendOnce(read, survivorId))
                .as("the answer to the token of a lost write")
                .matches(response -> response instanceof Refusal refusal && refusal.code() == ErrorCode.INVALID_TOKEN);
    }
}
