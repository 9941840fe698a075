package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Node 2 owns the merchant's partition 1, and so takes the deltas of partition 0 from its own replica. */
class SuspectDeltasTest {
    private static final long REPAIR_MILLIS = 9_000;

    private final Scenario scenario = new Scenario();

    /** The audit of {@link Scenario#close} expects complete totals. */
    @AfterEach
    void closeSimulation() {
        scenario.simulation.close();
    }

    @Test
    void labelsTheMerchantsTotalsOnceTheRecordsOfASourceHaveDiverged() {
        scenario.cluster.getDivergences().injectRecordDivergence(2, 0);
        scenario.append(scenario.createCharge(5));
        scenario.runForMillis(REPAIR_MILLIS);

        assertThat(isIncomplete(true, 1)).isTrue();
        assertThat(isIncomplete(false, 0)).isFalse();
    }

    @Test
    void repeatsTheReportAfterARestart() {
        scenario.cluster.getDivergences().injectRecordDivergence(2, 0);
        scenario.append(scenario.createCharge(5));
        scenario.simulation.waitUntil(
                "node 2 is outvoted",
                () -> scenario.cluster
                        .getNode(2)
                        .getReplicaStatuses()
                        .getFirst()
                        .problem()
                        .contains("both others"));
        scenario.cluster.getNodes().forEach(SimulatedNode::kill);
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        scenario.runForMillis(REPAIR_MILLIS);

        assertThat(isIncomplete(true, 1)).isTrue();
    }

    @Test
    void labelsTheTotalsOfADisputeThatARestartEnds() {
        scenario.cluster.getNode(3).kill();
        scenario.cluster.getDivergences().injectRecordDivergence(2, 0);
        scenario.append(scenario.createCharge(5));
        scenario.runForMillis(REPAIR_MILLIS);
        scenario.cluster.getNodes().subList(0, 2).forEach(SimulatedNode::kill);
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        scenario.runForMillis(REPAIR_MILLIS);

        assertThat(isIncomplete(true, 1)).isTrue();
    }

    @Test
    void labelsNothingIfThePeersConfirmTheRecords() {
        scenario.cluster.getDivergences().injectDivergence(2, 0);
        scenario.append(scenario.createCharge(5));
        scenario.runForMillis(REPAIR_MILLIS);

        assertThat(scenario.cluster.getEventCounts()).containsEntry("checkpoint_transfers", 1L);
        assertThat(isIncomplete(true, 1)).isFalse();
    }

    @Test
    void labelsTheTotalsOfAReplicaThatRestartsBeforeAComparison() {
        sendExtraDelta();
        scenario.cluster.getNode(2).kill();
        scenario.cluster.getNode(2).start();
        scenario.runForMillis(REPAIR_MILLIS);

        assertThat(isIncomplete(true, 1)).isTrue();
    }

    @Test
    void replacesAReplicaThatDiffersOnlyInItsDeltas() {
        sendExtraDelta();
        scenario.runForMillis(REPAIR_MILLIS);

        assertThat(scenario.cluster.getEventCounts()).containsEntry("checkpoint_transfers", 1L);
        assertThat(isIncomplete(true, 1)).isTrue();
    }

    private void sendExtraDelta() {
        scenario.append(scenario.createCharge(5));
        scenario.runForMillis(500);
        scenario.cluster.getDivergences().injectExtraDelta(2, 0);
        scenario.append(scenario.createCharge(5));
        scenario.runForMillis(200);
    }

    private boolean isIncomplete(boolean isMerchant, int partition) {
        return scenario.read(new ReadAggregates(isMerchant, scenario.findKey(partition), Bounds.LINEARIZABLE), 1)
                .aggregates()
                .isTimeUncertain();
    }
}
