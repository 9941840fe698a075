package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Operation.Refund;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import com.nivaro.velocity.simulator.history.Response.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erases cards while their charges are in flight. The simulated cluster fails the run if replicas diverge. */
class ErasureRaceTest {
    private static final int ROUND_COUNT = 6;
    private static final int CHARGE_COUNT = 40;
    private static final ClusterSettings SETTINGS = new ClusterSettings(
                    3, 1, 5, RaftOptions.DEFAULTS, EngineOptions.DEFAULTS.withCheckpointIntervalNanos(50 * MILLISECOND))
            .withNodeCounts(3, 4);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void logsNoWriteAfterAnErasureThroughKillsAndAMove(long seed) {
        Scenario scenario = new Scenario(seed % 2 == 0 ? SETTINGS.withRealStore() : SETTINGS, seed, _ -> {});
        SplittableRandom random = new SplittableRandom(seed);
        try (Simulation simulation = scenario.simulation) {
            List<Refund> refunds = new ArrayList<>();
            for (int round = 0; round < ROUND_COUNT; round++) {
                Append charge = simulation.workload.createCharge(scenario.findKey(0, round), scenario.findKey(1), 100);
                scenario.append(charge);
                refunds.add(scenario.createRefund(charge));
                assertThat(scenario.refund(refunds.getLast()).outcome().isApproved())
                        .isTrue();
                eraseDuringCharges(scenario, charge, round % 2 == 1, random);
            }
            scenario.moveReplica(0, 4);
            scenario.runForMillis(12_000);

            for (Refund refund : refunds) {
                assertErased(scenario.awaitResponse(callback -> simulation.clients.executeRefund(refund, callback)));
                var read = new ReadAggregates(false, refund.card(), Bounds.LINEARIZABLE);
                for (SimulatedNode node : simulation.clients.listHolders(read)) {
                    assertErased(scenario.awaitResponse(
                            callback -> simulation.clients.execute(read, node.getId(), callback)));
                }
            }
        }
    }

    private static void eraseDuringCharges(
            Scenario scenario, Append first, boolean killsOwner, SplittableRandom random) {
        Simulation simulation = scenario.simulation;
        List<Response> responses = new ArrayList<>();
        for (int index = 0; index < CHARGE_COUNT; index++) {
            Append charge = simulation.workload.createCharge(first.card(), first.merchant(), 1);
            simulation.scheduler.schedule(
                    random.nextLong(10 * MILLISECOND), () -> simulation.clients.executeWrite(charge, responses::add));
        }
        scenario.runForMillis(4);
        List<Response> erasures = new ArrayList<>();
        simulation.clients.executeWrite(new Operation.Erase(first.card()), erasures::add);
        if (killsOwner) {
            scenario.runForMillis(random.nextInt(5));
            SimulatedNode owner = scenario.cluster.findOwner(0);
            owner.kill();
            scenario.runForMillis(50);
            owner.start();
        }
        simulation.waitUntil("every write is answered", () -> responses.size() == CHARGE_COUNT && !erasures.isEmpty());
        simulation.waitUntil("every node serves", scenario.cluster::isServing);

        long erasureOffset = ((Stored) erasures.getFirst()).position().offset();
        for (Response response : responses) {
            if (response instanceof Appended appended) {
                assertThat(appended.position().offset()).isLessThan(erasureOffset);
            } else {
                assertErased(response);
            }
        }
    }

    private static void assertErased(Response response) {
        assertThat(response)
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.ERASED));
    }
}
