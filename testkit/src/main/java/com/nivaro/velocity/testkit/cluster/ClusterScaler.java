package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.testkit.os.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Changes the nodes of a running cluster. In a local cluster it also starts and stops their processes. */
public final class ClusterScaler {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    private final VelocityClient client;
    private final @Nullable LocalCluster localCluster;
    private final Consumer<String> progress;

    public ClusterScaler(VelocityClient client, @Nullable LocalCluster localCluster, Consumer<String> progress) {
        this.client = client;
        this.localCluster = localCluster;
        this.progress = progress;
    }

    /**
     * Returns the zones for {@code nodeCount} more nodes: first those of local nodes whose addition was interrupted,
     * and for each other node a zone that has the fewest.
     */
    public List<String> chooseZones(int nodeCount) {
        ClusterLayout layout = client.getMetadata().layout();
        List<String> zones = new ArrayList<>(
                layout.getNodes().stream().map(NodeAddress::zone).toList());
        int existingCount = zones.size();
        if (localCluster != null) {
            localCluster.getMembership().listPendingNodes(layout).forEach(node -> zones.add(node.zone()));
        }
        while (zones.size() < existingCount + nodeCount) {
            zones.add(Collections.min(
                    layout.getZones(), Comparator.comparingInt(zone -> Collections.frequency(zones, zone))));
        }
        return zones.subList(existingCount, existingCount + nodeCount);
    }

    /** As {@link #startLocalNodes}, and waits until the new nodes serve. */
    public MetadataState addLocalNodes(List<String> zones, List<Integer> drainedNodeIds) {
        MetadataState state = startLocalNodes(zones, drainedNodeIds);
        List<LocalNode> nodes = Objects.requireNonNull(localCluster).getNodes();
        localCluster.waitUntilServing(nodes.subList(nodes.size() - zones.size(), nodes.size()));
        return state;
    }

    /** Starts a local node in each of {@code zones}, drains {@code drainedNodeIds}, and returns the state with the plan. */
    public MetadataState startLocalNodes(List<String> zones, List<Integer> drainedNodeIds) {
        if (localCluster == null) {
            throw new IllegalArgumentException("give --id and --address of the new node, or use --directory");
        }
        AtomicReference<MetadataState> state = new AtomicReference<>(client.getMetadata());
        localCluster
                .getMembership()
                .addNodes(
                        zones,
                        drainedNodeIds,
                        Objects.requireNonNull(state.get()),
                        nodes -> state.set(submitRebalance(nodes, drainedNodeIds)));
        return Objects.requireNonNull(state.get());
    }

    public MetadataState submitRebalance(List<NodeAddress> addedNodes, List<Integer> drainedNodeIds) {
        return client.submitMetadataCommand(new MetadataCommand.Rebalance(addedNodes, drainedNodeIds), false);
    }

    /** Removes drained nodes. */
    public MetadataState removeNodes(List<Integer> nodeIds) {
        return removeNodes(nodeIds, LocalNode::deleteData);
    }

    /** Removes drained nodes. {@code dataRemover} gets each local one after it has stopped. */
    public MetadataState removeNodes(List<Integer> nodeIds, Consumer<LocalNode> dataRemover) {
        MetadataState state = client.submitMetadataCommand(new MetadataCommand.RemoveNodes(nodeIds), false);
        if (localCluster != null) {
            localCluster.getMembership().deleteNodes(nodeIds, dataRemover);
        }
        return state;
    }

    /** Returns the state once no move remains, or after {@code timeout}. The moves do not depend on the caller. */
    public MetadataState waitForMoves(MetadataState planned, Duration timeout) {
        MoveWatcher watcher = new MoveWatcher(planned);
        Polling.waitUntil(timeout, watcher::pollCompletion);
        return watcher.state;
    }

    private final class MoveWatcher {
        private final int plannedCount;
        private MetadataState state;
        private int reportedCount;
        private long reportedNanos = System.nanoTime();

        MoveWatcher(MetadataState planned) {
            state = planned;
            plannedCount = planned.countRemainingMoves();
        }

        boolean pollCompletion() {
            try {
                MetadataState answer = client.getMetadata();
                state = answer.version() > state.version() ? answer : state;
                reportProgress();
            } catch (VelocityException exception) {
                if (!exception.isRetryable()) {
                    throw exception;
                }
                progress.accept("waiting: " + exception.getMessage());
            }
            return state.countRemainingMoves() == 0;
        }

        private void reportProgress() {
            int remainingCount = state.countRemainingMoves();
            if (remainingCount != reportedCount) {
                progress.accept("%s of %s moves done"
                        .formatted(Math.max(0, plannedCount - remainingCount), Math.max(plannedCount, remainingCount)));
            } else if (System.nanoTime() - reportedNanos >= PROGRESS_INTERVAL.toNanos()) {
                client.getStatus().problems().forEach(problem -> progress.accept("waiting: " + problem));
            } else {
                return;
            }
            reportedCount = remainingCount;
            reportedNanos = System.nanoTime();
        }
    }
}
