package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Outcome;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Forks the history of partition 0 several times, by a rollback of two disks that no node can notice or by accepted data
 * loss. After each fork, exactly the lost tokens are refused, and a feed cursor neither skips nor repeats.
 */
final class ForkedHistoryRun implements AutoCloseable {
    private final SplittableRandom random;
    private final Scenario scenario;
    private final FeedConsumer consumer;
    private final Set<Outcome> consumed = new HashSet<>();
    private final List<Position> keptTokens = new ArrayList<>();

    ForkedHistoryRun(long seed) {
        random = new SplittableRandom(seed);
        scenario = new Scenario(ClusterSettings.DEFAULTS, seed, _ -> {});
        consumer = new FeedConsumer(scenario, true);
    }

    void runForks() {
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            for (int electionCount = random.nextInt(4); electionCount > 0; electionCount--) {
                keptTokens.addAll(addRefunds(pickNode()));
                restartNode(scenario.cluster.findOwner(0));
                waitUntilServing();
            }
            List<Position> lostTokens = forkHistory();
            keptTokens.addAll(addRefunds(pickNode()));
            // The refusal must not depend on the gap being the newest.
            if (random.nextBoolean()) {
                restartNode(scenario.cluster.findOwner(0));
                waitUntilServing();
            }
            Position last = scenario.append(scenario.createCharge(1)).position();
            keptTokens.add(last);
            waitUntilServing();
            for (Position token : lostTokens) {
                // The lost history can have skipped further, at a restart of its own.
                ErrorCode expectedCode =
                        token.offset() > last.offset() ? ErrorCode.POSITION_NOT_REACHED : ErrorCode.INVALID_TOKEN;
                assertThat(readWithToken(token))
                        .as("the reads with the lost %s", token)
                        .allMatch(read -> read instanceof Refusal refusal && refusal.code() == expectedCode);
            }
            keptTokens.forEach(token -> assertThat(readWithToken(token))
                    .as("the reads with the kept %s", token)
                    .hasOnlyElementsOfType(Aggregates.class));
            consumeOutcomes(Integer.MAX_VALUE, pickNode());
            assertThat(consumed)
                    .containsAll(new FeedConsumer(scenario, true)
                            .readToEnd(pickNode().getId()));
        }
    }

    /** The history has lost writes, so it is not audited. */
    @Override
    public void close() {
        scenario.simulation.close();
    }

    /** Cuts one node off, lets the others acknowledge writes, and takes those from their disks. Returns the tokens. */
    private List<Position> forkHistory() {
        SimulatedNode third = random.nextBoolean() ? scenario.cluster.findOwner(0) : pickNode();
        List<SimulatedNode> majority = new ArrayList<>(scenario.cluster.getNodes());
        majority.remove(third);
        List<Append> charges =
                Stream.generate(() -> scenario.createCharge(1)).limit(3).toList();
        charges.forEach(scenario::append);
        scenario.runForMillis(300);
        scenario.network.isolateNode(third.getId());
        charges.subList(0, random.nextInt(4))
                .forEach(charge -> scenario.simulation.clients.sendAttempt(
                        scenario.createRefund(charge), third.getId(), 100, _ -> {}));
        scenario.runForMillis(random.nextLong(10, 600));
        boolean restartsThird = random.nextBoolean();
        if (restartsThird) {
            third.cutPower();
        }
        majority.forEach(node -> node.getDisk().takeBackup());
        List<Position> lostTokens = new ArrayList<>();
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            lostTokens.add(scenario.append(scenario.createCharge(1)).position());
            lostTokens.addAll(addRefunds(majority.getFirst()));
            if (count > 1) {
                restartNode(majority.get(random.nextInt(2)));
            }
        }
        boolean isRollback = random.nextBoolean();
        for (SimulatedNode node : majority) {
            node.cutPower();
            if (isRollback) {
                node.getDisk().restoreBackup();
            } else {
                node.getDisk().wipe();
            }
        }
        scenario.runForMillis(500);
        scenario.simulation.clients.getHistory().forgetOwners();
        scenario.network.healAllNodes();
        scenario.cluster.getNodes().forEach(SimulatedNode::start);
        // The connections of a machine that has lost power end when it returns.
        majority.forEach(node -> node.resetConnection(third.getId()));
        DataLossOperator operator = new DataLossOperator(scenario.simulation.clients, _ -> {});
        waitUntilServing();
        operator.stopWatching();
        return lostTokens;
    }

    /** Decides up to three refunds, and consumes a part of the feed at {@code reader}. Returns their tokens. */
    private List<Position> addRefunds(SimulatedNode reader) {
        List<Position> tokens = new ArrayList<>();
        for (int count = random.nextInt(4); count > 0; count--) {
            Append charge = scenario.createCharge(1);
            scenario.append(charge);
            tokens.add(scenario.refund(scenario.createRefund(charge)).outcome().position());
        }
        if (random.nextInt(4) > 0) {
            consumeOutcomes(random.nextInt(8), reader);
        }
        return tokens;
    }

    private void consumeOutcomes(int limit, SimulatedNode reader) {
        consumer.readPage(limit, reader.getId())
                .forEach(outcome -> assertThat(consumed.add(outcome))
                        .as("%s is new", outcome)
                        .isTrue());
    }

    private List<Response> readWithToken(Position token) {
        Bounds bounds = new Bounds(0, List.of(token));
        return Stream.of(
                        new ReadAggregates(false, scenario.findKey(0), bounds),
                        new ReadAggregates(true, scenario.findKey(1), bounds))
                .map(read -> scenario.awaitResponse(callback ->
                        scenario.simulation.clients.sendAttempt(read, pickNode().getId(), 1_000, callback)))
                .toList();
    }

    private void restartNode(SimulatedNode node) {
        node.kill();
        scenario.runForMillis(random.nextLong(300));
        node.start();
    }

    private void waitUntilServing() {
        scenario.simulation.waitUntil("every node serves", scenario.cluster::isServing);
    }

    private SimulatedNode pickNode() {
        return scenario.cluster.getNodes().get(random.nextInt(3));
    }
}
