package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.checker.ExpectedToFail;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import org.junit.jupiter.api.Test;

/** See {@code journal/bugs/divergence/answers-before-a-comparison.md}. */
class UndetectedDivergenceTest {
    @Test
    @ExpectedToFail(message = "the answer of the diverged replica")
    void givesNoWrongAnswerBeforeTheNextComparison() {
        Scenario scenario = new Scenario();
        try (var _ = scenario.simulation) {
            scenario.append(scenario.createCharge(5));
            scenario.runForMillis(100);
            scenario.cluster.getNodes().forEach(SimulatedNode::requestCheckpoints);
            scenario.runForMillis(500);
            ReadAggregates read = new ReadAggregates(false, scenario.findKey(0), Bounds.LINEARIZABLE);
            assertThat(scenario.read(read, 2).values()).endsWith(1L, 5L);

            scenario.cluster.getDivergences().repeatWindowInputs(scenario.cluster.getNode(2), 0);

            if (scenario.sendOnce(read, 2) instanceof Aggregates answer) {
                assertThat(answer.values())
                        .as("the answer of the diverged replica")
                        .endsWith(1L, 5L);
            }
        }
    }
}
