package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadEvent;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The disk of node 1, which is the preferred owner of partition 0, is slow but does not fail. */
class SlowDiskTest {
    private static final long CLIENT_TIMEOUT_MILLIS = 2_000;
    private static final ClusterSettings SETTINGS = new ClusterSettings(
            2,
            1,
            Integer.MAX_VALUE,
            RaftOptions.DEFAULTS,
            EngineOptions.DEFAULTS.withCheckpointIntervalNanos(100 * MILLISECOND));

    @Test
    void answersAsManyReadsAsTheDiskCanServeWhenTwiceAsManyArrive() {
        try (Scenario scenario = new Scenario(SETTINGS, _ -> {})) {
            Append charge = storeCharges(scenario, 1).getFirst();
            scenario.cluster.getNode(1).getDisk().setLookupNanos(4 * MILLISECOND);
            List<Response> responses = new ArrayList<>();
            ReadEvent read = new ReadEvent(charge.id(), charge.card(), Bounds.LINEARIZABLE);
            for (int count = 0; count < 5_000; count++) {
                scenario.simulation.clients.sendAttempt(read, 1, CLIENT_TIMEOUT_MILLIS, responses::add);
                scenario.runForMillis(2);
            }
            scenario.cluster.getNode(1).getDisk().setLookupNanos(0);

            assertThat(responses.stream()
                            .filter(response -> !(response instanceof Refusal))
                            .count())
                    .as("answers within the timeout, of 2,500 possible lookups")
                    .isGreaterThan(2_400);
        }
    }

    @Test
    void answersWritesWithinTheTimeoutWhileTheOwnersLookupsAreSlow() {
        try (Scenario scenario = new Scenario(SETTINGS, _ -> {})) {
            List<Append> charges = storeCharges(scenario, 300);
            scenario.cluster.getNode(1).getDisk().setLookupNanos(20 * MILLISECOND);
            long startNanos = scenario.simulation.scheduler.getNowNanos();
            List<Response> responses = new ArrayList<>();
            charges.forEach(charge -> scenario.simulation.clients.executeWrite(charge, responses::add));
            scenario.simulation.waitUntil("every write is answered", () -> responses.size() == charges.size());
            assertThat((scenario.simulation.scheduler.getNowNanos() - startNanos) / MILLISECOND)
                    .isLessThan(CLIENT_TIMEOUT_MILLIS);
            scenario.cluster.getNode(1).getDisk().setLookupNanos(0);
        }
    }

    @Test
    void commitsWithoutTheOwnersSlowSyncsAndThenHandsOver() {
        try (Scenario scenario = new Scenario()) {
            scenario.cluster.getNode(1).getDisk().setExtraSyncNanos(2_000 * MILLISECOND);
            List<Response> responses = new ArrayList<>();
            for (int count = 0; count < 20; count++) {
                scenario.simulation.clients.sendAttempt(scenario.createCharge(1), 2, 20, responses::add);
                scenario.runForMillis(25);
                assertThat(responses).hasSize(count + 1).noneMatch(Refusal.class::isInstance);
            }

            assertThat(scenario.getOwnerId(0)).isNotEqualTo(1);
            scenario.cluster.getNode(1).getDisk().setExtraSyncNanos(0);
        }
    }

    @Test
    void keepsTheOwnerWhileAllDisksAreSlow() {
        try (Scenario scenario = new Scenario()) {
            scenario.cluster
                    .getNodes()
                    .forEach(node -> node.getDisk().setExtraSyncNanos((420 - 70 * (node.getId() / 2)) * MILLISECOND));
            for (int count = 0; count < 100; count++) {
                scenario.simulation.clients.executeWrite(scenario.createCharge(1), _ -> {});
                scenario.runForMillis(50);
                assertThat(scenario.getOwnerId(0)).isEqualTo(1);
            }
            scenario.cluster.getNodes().forEach(node -> node.getDisk().setExtraSyncNanos(0));
        }
    }

    /** Returns charges that a checkpoint has moved to the disks. */
    private static List<Append> storeCharges(Scenario scenario, int count) {
        List<Append> charges = new ArrayList<>();
        while (charges.size() < count) {
            charges.add(scenario.createCharge(1));
            scenario.append(charges.getLast());
        }
        scenario.runForMillis(1_000);
        return charges;
    }
}
