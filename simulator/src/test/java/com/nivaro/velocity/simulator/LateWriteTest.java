package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.history.Operation.Append;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write whose timeout of 100 ms passes while it waits is not logged. Node 1 owns the card's partition. */
class LateWriteTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2", "2, 1"})
    void logsNoWriteThatTimedOutInAPause(int receivingNodeId, int pausedNodeId) {
        try (Scenario scenario = new Scenario()) {
            scenario.runForMillis(200);
            scenario.cluster.getNode(pausedNodeId).setPaused(true);
            Append charge = sendCharge(scenario, receivingNodeId);
            scenario.runForMillis(200);
            scenario.cluster.getNode(pausedNodeId).setPaused(false);

            assertNotLogged(scenario, charge);
        }
    }

    @Test
    void logsNoWriteThatTimedOutOnTheLinkToTheOwner() {
        try (Scenario scenario = new Scenario()) {
            scenario.runForMillis(200);
            scenario.network.delayLink(2, 1, 400 * MILLISECOND);
            Append charge = sendCharge(scenario, 2);
            scenario.runForMillis(410);
            scenario.network.healLink(2, 1);

            assertNotLogged(scenario, charge);
        }
    }

    private static Append sendCharge(Scenario scenario, int nodeId) {
        Append charge = scenario.createCharge(5);
        scenario.simulation.clients.sendAttempt(charge, nodeId, Scenario.TIMEOUT_MILLIS, _ -> {});
        return charge;
    }

    private static void assertNotLogged(Scenario scenario, Append charge) {
        scenario.runForMillis(1_000);
        assertThat(scenario.append(charge).isDuplicate()).isFalse();
    }
}
