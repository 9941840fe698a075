package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.AcceptDataLoss;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Follows the runbook once all nodes are up: accepts data loss on one replica whose status keeps asking for it. It does
 * so only where a disk was really lost, so that any other wait fails the run.
 */
final class DataLossOperator {
    private static final long CHECK_INTERVAL_NANOS = 400 * MILLISECOND;
    private static final long TIMEOUT_MILLIS = 100;

    private final SimulatedClients clients;
    private final SimulatedCluster cluster;
    private final Consumer<String> trace;
    private final Set<Integer> waitingPartitions = new HashSet<>();
    private boolean isStopped;

    /** Starts to watch the status. */
    DataLossOperator(SimulatedClients clients, Consumer<String> trace) {
        this.clients = clients;
        this.trace = trace;
        cluster = clients.getCluster();
        cluster.getScheduler().schedule(CHECK_INTERVAL_NANOS, this::checkPartitions);
    }

    void stopWatching() {
        isStopped = true;
    }

    private void checkPartitions() {
        if (isStopped) {
            return;
        }
        for (int partition = 0; partition < cluster.getLayout().getPartitionCount(); partition++) {
            Optional<SimulatedNode> node = findWaitingNode(partition);
            if (node.isEmpty()) {
                waitingPartitions.remove(partition);
            } else if (!waitingPartitions.add(partition)) {
                waitingPartitions.remove(partition);
                int nodeId = node.orElseThrow().getId();
                trace.accept("data loss is accepted for partition=" + partition + " on node=" + nodeId);
                cluster.countEvent("accepted_data_losses");
                clients.sendAttempt(
                        new AcceptDataLoss(cluster.findKey("key-", partition)), nodeId, TIMEOUT_MILLIS, _ -> {});
            }
        }
        cluster.getScheduler().schedule(CHECK_INTERVAL_NANOS, this::checkPartitions);
    }

    private Optional<SimulatedNode> findWaitingNode(int partition) {
        if (cluster.listHolders(partition).stream()
                .noneMatch(node -> node.getDisk().isAwaitingRepair())) {
            return Optional.empty();
        }
        return cluster.listHolders(partition).stream()
                .filter(node -> node.getReplicaStatuses().stream()
                        .anyMatch(replica -> replica.partition() == partition && asksForOperator(replica)))
                .findFirst();
    }

    private static boolean asksForOperator(ShardStatus.Replica replica) {
        return replica.problem().contains("acknowledged writes may be lost");
    }
}
