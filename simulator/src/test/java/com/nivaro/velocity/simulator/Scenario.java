package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.Network;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.ClockTolerance;
import com.nivaro.velocity.simulator.history.Operation;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Operation.Refund;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Decided;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A running cluster with production limits, and blocking calls for tests. Closing it checks the whole history. */
final class Scenario implements AutoCloseable {
    static final long TIMEOUT_MILLIS = 100;

    final Simulation simulation;
    final SimulatedCluster cluster;
    final Network network;

    Scenario() {
        this(_ -> {});
    }

    /** Runs {@code preparation} before the nodes start. */
    Scenario(Consumer<SimulatedCluster> preparation) {
        this(ClusterSettings.DEFAULTS, preparation);
    }

    Scenario(ClusterSettings settings, Consumer<SimulatedCluster> preparation) {
        this(settings, 1, preparation);
    }

    Scenario(ClusterSettings settings, long seed, Consumer<SimulatedCluster> preparation) {
        simulation = new Simulation(settings, new SplittableRandom(seed));
        cluster = simulation.cluster;
        network = cluster.getNetwork();
        preparation.accept(cluster);
        cluster.getNodes().forEach(SimulatedNode::start);
        simulation.waitUntil("every node serves", cluster::isServing);
    }

    static Scenario startAtFeatureLevel(int featureLevel) {
        return new Scenario(cluster -> cluster.getFeatureActivation().holdAtLevel(featureLevel));
    }

    /** Returns a key of {@code partition}, whose preferred owner is node {@code partition + 1}. */
    String findKey(int partition) {
        return findKey(partition, 0);
    }

    String findKey(int partition, int skipCount) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "key-" + index)
                .filter(key -> cluster.getLayout().findPartition(key) == partition)
                .skip(skipCount)
                .findFirst()
                .orElseThrow();
    }

    /** Returns a charge on a card of partition 0 at a merchant of partition 1. */
    Append createCharge(long amount) {
        return simulation.workload.createCharge(findKey(0), findKey(1), amount);
    }

    Refund createRefund(Append charge) {
        return simulation.workload.createRefund(charge, charge.amount());
    }

    Appended append(Append charge) {
        return (Appended) awaitResponse(callback -> simulation.clients.executeWrite(charge, callback));
    }

    Decided refund(Refund refund) {
        return (Decided) awaitResponse(callback -> simulation.clients.executeRefund(refund, callback));
    }

    /** Reads from {@code nodeId}, retrying until it answers. */
    Aggregates read(ReadAggregates read, int nodeId) {
        Response response = awaitResponse(callback -> simulation.clients.execute(read, nodeId, callback));
        assertThat(response).isInstanceOf(Aggregates.class);
        return (Aggregates) response;
    }

    Response sendOnce(Operation operation, int nodeId) {
        return awaitResponse(callback -> simulation.clients.sendAttempt(operation, nodeId, TIMEOUT_MILLIS, callback));
    }

    Response awaitResponse(Consumer<Consumer<Response>> call) {
        List<Response> responses = new ArrayList<>();
        call.accept(responses::add);
        simulation.waitUntil("the response arrives", () -> !responses.isEmpty());
        return responses.getFirst();
    }

    void moveReplica(int partition, int nodeId) {
        cluster.getMetadata().moveReplica(partition, nodeId);
        simulation.waitUntil("the move is complete", cluster.getMetadata()::isSettled);
    }

    void runForMillis(long millis) {
        simulation.scheduler.runFor(millis * MILLISECOND);
    }

    int getOwnerId(int partition) {
        return cluster.findOwner(partition).getId();
    }

    /** Returns the sum of the partitions' highest epochs. */
    long sumEpochs() {
        return IntStream.range(0, cluster.getLayout().getPartitionCount())
                .mapToLong(partition -> cluster.getNodes().stream()
                        .flatMap(node -> node.getReplicaStatuses().stream())
                        .filter(replica -> replica.partition() == partition)
                        .mapToLong(replica -> replica.epoch())
                        .max()
                        .orElseThrow())
                .sum();
    }

    @Override
    public void close() {
        try (simulation) {
            simulation.auditHistory(ClockTolerance.NONE);
        }
    }
}
