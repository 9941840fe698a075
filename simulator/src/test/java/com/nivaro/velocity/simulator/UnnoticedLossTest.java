package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.DeltaSubscriptionTest.createScenarioWithSourceOnNodes4To6;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.AcceptDataLoss;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Source partition 0 loses a delivered event while the merchant's nodes 1 to 3 are down, and is down when they return. See
 * {@code journal/bugs/data-loss/lost-token-of-a-missing-source.md}.
 */
class UnnoticedLossTest {
    private final Scenario scenario = createScenarioWithSourceOnNodes4To6();
    private final List<SimulatedNode> destinationNodes =
            scenario.cluster.getNodes().subList(0, 3);
    private final List<SimulatedNode> sourceNodes = scenario.cluster.getNodes().subList(3, 6);
    private Position lostToken;

    @BeforeEach
    void loseDeliveredEvent() {
        SimulatedNode survivor = sourceNodes.getLast();
        survivor.kill();
        lostToken = scenario.append(scenario.createCharge(5)).position();
        scenario.runForMillis(500);
        destinationNodes.forEach(SimulatedNode::kill);
        for (SimulatedNode node : sourceNodes.subList(0, 2)) {
            node.cutPower();
            node.getDisk().wipe();
        }
        sourceNodes.forEach(SimulatedNode::start);
        scenario.runForMillis(1_000);
        scenario.sendOnce(new AcceptDataLoss(scenario.findKey(0)), 4);
        scenario.runForMillis(1_000);
        assertThat(scenario.sendOnce(
                        new ReadAggregates(false, scenario.findKey(0), new Bounds(0, List.of(lostToken))), 4))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_TOKEN);
        sourceNodes.forEach(SimulatedNode::kill);
        destinationNodes.forEach(SimulatedNode::start);
        scenario.runForMillis(2_000);
    }

    /** The history is not audited, since it contains a lost write. */
    @AfterEach
    void closeSimulation() {
        scenario.simulation.close();
    }

    @Test
    void reflectsTheLostEventInAStaleAnswerUntilItsSourceReturns() {
        Aggregates answer = (Aggregates) readWithLostToken();
        assertThat(answer.values()).endsWith(1L, 5L);
        assertThat(answer.header().isStale()).isTrue();
        assertThat(answer.missingSources()).containsExactly(0);

        sourceNodes.forEach(SimulatedNode::start);
        scenario.runForMillis(2_000);
        assertThat(readWithLostToken()).hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_TOKEN);
    }

    private Response readWithLostToken() {
        return scenario.sendOnce(
                new ReadAggregates(true, scenario.findKey(1), new Bounds(0, List.of(lostToken), true)), 2);
    }
}
