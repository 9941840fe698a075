package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.AcceptDataLoss;
import com.nivaro.velocity.simulator.history.Operation.ConfirmDisks;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Follows the runbook once all nodes are up: accepts data loss on one replica whose status keeps asking for it. It does
 * so only where a disk was really lost, so that any other wait fails the run. It confirms a disk only if that
 * was not restored, and only in a run that can have a silent voter or after a change of machines.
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
            if (confirmCurrentDisk(partition)) {
                waitingPartitions.remove(partition);
                continue;
            }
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

    /** Returns whether a replica asks for a confirmation that can be given. */
    private boolean confirmCurrentDisk(int partition) {
        if (cluster.getSettings().raftOptions().voterSilenceNanos() != Simulation.SHORT_VOTER_SILENCE_NANOS
                && cluster.listHolders(partition).stream()
                        .noneMatch(node -> node.getDisk().hasChangedMachines())) {
            return false;
        }
        for (SimulatedNode node : cluster.listHolders(partition)) {
            if (!node.getDisk().isAwaitingRepair(partition)
                    && hasProblem(node, partition, "`velocity node confirm-disks %s`".formatted(node.getId()))) {
                trace.accept("the disk is confirmed for partition=" + partition + " on node=" + node.getId());
                cluster.countEvent("confirmed_disks");
                clients.sendAttempt(
                        new ConfirmDisks(cluster.findKey("key-", partition)), node.getId(), TIMEOUT_MILLIS, _ -> {});
                return true;
            }
        }
        return false;
    }

    private Optional<SimulatedNode> findWaitingNode(int partition) {
        if (cluster.listHolders(partition).stream()
                .noneMatch(node -> node.getDisk().isAwaitingRepair())) {
            return Optional.empty();
        }
        return cluster.listHolders(partition).stream()
                .filter(node -> hasProblem(node, partition, "acknowledged writes may be lost")
                        || (hasProblem(node, partition, "if both disks were") && hasTwoRestoredDisks(partition)))
                .findFirst();
    }

    private boolean hasTwoRestoredDisks(int partition) {
        return cluster.listHolders(partition).stream()
                        .filter(node -> node.getDisk().isAwaitingRepair(partition))
                        .count()
                > 1;
    }

    private static boolean hasProblem(SimulatedNode node, int partition, String text) {
        return node.getReplicaStatuses().stream()
                .anyMatch(replica ->
                        replica.partition() == partition && replica.problem().contains(text));
    }
}
