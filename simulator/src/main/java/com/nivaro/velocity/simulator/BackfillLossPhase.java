package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Exchange;
import com.nivaro.velocity.simulator.history.Invariant;
import com.nivaro.velocity.simulator.history.Operation.AcceptDataLoss;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Ends a run with a schema change during which two zones lose their disks, while the third is behind in some partitions.
 * No event is lost, because the traffic has ended. Every key's lifetime sum of refunds, which the change backfills, must
 * therefore keep its value or be marked as incomplete, and must become complete without an operator.
 */
final class BackfillLossPhase {
    private static final long READ_INTERVAL_NANOS = 40 * MILLISECOND;
    private static final long TIMEOUT_MILLIS = 100;
    private static final int MIN_ROUND_COUNT = 40;
    private static final int MAX_ROUND_COUNT = 250;

    private final SimulatedClients clients;
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SplittableRandom random;

    /** By a default read of each key: the complete value from before the change. */
    private final Map<ReadAggregates, Optional<?>> expectedSums = new LinkedHashMap<>();

    /** The reads that have not been answered with a complete value since the schema settled. */
    private final Set<ReadAggregates> unconfirmedReads = new HashSet<>();

    BackfillLossPhase(SimulatedClients clients, SplittableRandom random) {
        this.clients = clients;
        this.random = random;
        cluster = clients.getCluster();
        scheduler = cluster.getScheduler();
    }

    /** The history must have been audited, which reads every key, and its last answers must be complete. */
    void runPhase() {
        for (Exchange exchange : clients.getHistory().getExchanges()) {
            if (exchange.operation() instanceof ReadAggregates read
                    && read.bounds().equals(Bounds.LINEARIZABLE)
                    && exchange.response() instanceof Response.Aggregates answer) {
                expectedSums.put(read, getRefundedSum(answer));
            }
        }
        cluster.getSchemas().commitVersion(random.nextBoolean());
        loseDisks();
        for (int round = 0; round < MIN_ROUND_COUNT || !unconfirmedReads.isEmpty(); round++) {
            Invariant.LIVENESS.check(
                    round < MAX_ROUND_COUNT, "aggregates stay incomplete after data loss: " + unconfirmedReads);
            if (!cluster.isServing()) {
                acceptDataLoss();
            }
            if (round < MIN_ROUND_COUNT || !cluster.getSchemas().isSettled()) {
                unconfirmedReads.addAll(expectedSums.keySet());
            }
            expectedSums.forEach(this::checkSum);
            scheduler.runFor(READ_INTERVAL_NANOS);
        }
    }

    private void loseDisks() {
        int laggingZone = random.nextInt(ClusterLayout.ZONE_COUNT);
        Map<Boolean, List<SimulatedNode>> nodesBySurvival = cluster.listMembers().stream()
                .collect(Collectors.partitioningBy(node -> SimulatedCluster.getZoneIndex(node.getId()) == laggingZone));
        List<SimulatedNode> lostNodes = Objects.requireNonNull(nodesBySurvival.get(false));
        scheduler.runFor(random.nextLong(100 * MILLISECOND, 600 * MILLISECOND));
        int cutNodeId = lostNodes.get(random.nextInt(lostNodes.size())).getId();
        Objects.requireNonNull(nodesBySurvival.get(true))
                .forEach(node -> cluster.getNetwork().cutLink(cutNodeId, node.getId()));
        scheduler.runFor(random.nextLong(600 * MILLISECOND));
        for (SimulatedNode node : lostNodes) {
            node.cutPower();
            node.getDisk().wipe();
        }
        cluster.getNetwork().healAllNodes();
        lostNodes.forEach(SimulatedNode::start);
        scheduler.runFor(300 * MILLISECOND);
        cluster.countEvent("backfill_data_losses");
    }

    private void acceptDataLoss() {
        for (int partition = 0; partition < cluster.getLayout().getPartitionCount(); partition++) {
            AcceptDataLoss command = new AcceptDataLoss(findKey(partition));
            cluster.listHolders(partition)
                    .forEach(node -> clients.sendAttempt(command, node.getId(), TIMEOUT_MILLIS, _ -> {}));
        }
    }

    private String findKey(int partition) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "key-" + index)
                .filter(key -> cluster.getLayout().findPartition(key) == partition)
                .findFirst()
                .orElseThrow();
    }

    private void checkSum(ReadAggregates read, Optional<?> expected) {
        clients.sendAttempt(read, clients.pickNodeId(read), TIMEOUT_MILLIS, response -> {
            if (response instanceof Response.Aggregates answer) {
                Optional<?> sum = getRefundedSum(answer);
                boolean isExpected = sum.orElseThrow() instanceof AggregateValues.Incomplete(Long partialSum)
                        ? partialSum <= (Long) expected.orElseThrow()
                        : sum.equals(expected);
                Invariant.P3_EXACT_MERCHANT_VALUES.check(
                        isExpected, "a backfill miscounts after data loss", read, sum, expected);
                if (answer.aggregates().isComplete()) {
                    unconfirmedReads.remove(read);
                }
            }
        });
    }

    private static Optional<?> getRefundedSum(Response.Aggregates answer) {
        return answer.aggregates().functionValues().getFirst();
    }
}
