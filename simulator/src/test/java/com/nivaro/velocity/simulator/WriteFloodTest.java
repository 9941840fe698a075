package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.ClockTolerance;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WriteFloodTest {
    @Test
    void countsTheDeltasOfAWriteAgainstThePendingLimit() {
        ClusterSettings settings =
                new ClusterSettings(1, 1, 0, RaftOptions.DEFAULTS, EngineOptions.DEFAULTS.withMaxPendingRequests(20));
        try (Scenario scenario = new Scenario(settings, _ -> {})) {
            scenario.cluster.getNodes().forEach(node -> node.getDisk().setExtraSyncNanos(10_000_000));
            List<Response> responses = new ArrayList<>();
            for (int index = 0; index < 100; index++) {
                // The request has less than 1 KiB, and more than that with its delta.
                scenario.simulation.clients.sendAttempt(
                        scenario.simulation.workload.createCharge("z".repeat(256), "z".repeat(256), 1),
                        1,
                        1000,
                        responses::add);
            }
            scenario.simulation.waitUntil("every write is answered", () -> responses.size() == 100);

            assertThat(responses).filteredOn(Appended.class::isInstance).hasSize(10);
        }
    }

    @Test
    void refusesWritesBeyondThePendingLimitBeforeAnyIsCommittedAndWithoutEffect() {
        ClusterSettings settings =
                new ClusterSettings(1, 1, 0, RaftOptions.DEFAULTS, EngineOptions.DEFAULTS.withMaxPendingRequests(20));
        try (Simulation simulation = new Simulation(settings, new SplittableRandom(1))) {
            simulation.cluster.getNodes().forEach(SimulatedNode::start);
            simulation.waitUntil("every node serves", simulation.cluster::isServing);
            simulation.cluster.getNodes().forEach(node -> node.getDisk().setExtraSyncNanos(10_000_000));
            List<Response> responses = new ArrayList<>();
            for (int index = 0; index < 100; index++) {
                simulation.clients.sendAttempt(
                        simulation.workload.createCharge("card", "merchant", 1), 1, 1000, responses::add);
            }
            simulation.waitUntil("every write is answered", () -> responses.size() == 100);

            assertThat(responses.subList(0, 80))
                    .allMatch(
                            response -> response instanceof Refusal refusal && refusal.code() == ErrorCode.OVERLOADED);
            assertThat(responses.subList(80, 100)).hasOnlyElementsOfType(Appended.class);
            simulation.auditHistory(ClockTolerance.NONE);
        }
    }
}
