package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.BackupSchedules;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.NodeState;
import com.nivaro.velocity.protocol.PlannedMove;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Validates and evaluates commands. Only the leader does, one at a time, and it replicates the resulting state. */
final class MetadataCommands {
    private static final int MAX_NODE_COUNT = 1024;
    private static final int MAX_PORT = 65_535;
    private static final int MAX_HOST_LENGTH = 255;

    private MetadataCommands() {}

    /** Returns the state after {@code command}, or throws {@link VelocityException} with the cause of its refusal. */
    static MetadataState evaluateCommand(
            MetadataState state, MetadataCommand command, Observations observations, Supplier<SchemaCommands> schemas) {
        return switch (command) {
            case MetadataCommand.Rebalance rebalance -> rebalanceNodes(state, rebalance, observations);
            case MetadataCommand.FinalizeUpgrade upgrade ->
                DecisionIdRules.endOldRules(
                        UpgradeFinalizer.advanceLevels(state, upgrade.level(), observations),
                        upgrade.allowsNewDecisionIds());
            case MetadataCommand.CancelMoves _ -> MoveScheduler.cancelMoves(state, observations);
            case MetadataCommand.RecordBackup record -> recordBackup(state, record, observations);
            case MetadataCommand.RegisterSource source -> SourceRegistry.registerSource(state, source);
            case MetadataCommand.RemoveNodes removal -> removeNodes(state, removal.nodeIds(), observations);
            case MetadataCommand.ApplySchema change -> schemas.get().addVersion(state, change);
        };
    }

    private static MetadataState recordBackup(
            MetadataState state, MetadataCommand.RecordBackup command, Observations observations) {
        long nowMillis = observations.getWallClockMillis();
        MetadataState next = state.withLastBackup(command.backup().mergeRecord(state.lastBackup(), nowMillis));
        return command.target().isEmpty() || !state.featureLevels().isActive(Feature.BACKUP_SCHEDULES)
                ? next
                : next.withSection(
                        BackupSchedules.SECTION,
                        state.getSection(BackupSchedules.SECTION).recordBackup(command, nowMillis));
    }

    private static MetadataState rebalanceNodes(
            MetadataState state, MetadataCommand.Rebalance command, Observations observations) {
        ClusterLayout layout = state.layout();
        Set<NodeAddress> formerAddresses = new LinkedHashSet<>(state.formerAddresses());
        for (NodeAddress node : command.addedNodes()) {
            requireValidNode(layout, state.removedNodeIds(), node);
            if (layout.findNode(node.id()) != null) {
                requireOwnAddress(layout, node, observations);
                formerAddresses.add(layout.getNode(node.id()));
                formerAddresses.add(layout.overrideAddresses(observations.getConfiguredNodes())
                        .getNode(node.id()));
                formerAddresses.remove(node);
            }
            layout = layout.withNode(node, NodeState.ACTIVE);
        }
        for (int nodeId : command.drainedNodeIds()) {
            layout = markDraining(layout, nodeId);
        }
        List<PlannedMove> plan = PlacementPlanner.computePlan(layout, observations);
        requireSpace(layout, plan, command.drainedNodeIds(), observations);
        return state.withPlacement(layout, plan).withFormerAddresses(List.copyOf(formerAddresses));
    }

    /** With wrong addresses for two members, the group would lose the majority that a correction needs. */
    private static void requireOwnAddress(ClusterLayout layout, NodeAddress node, Observations observations) {
        NodeAddress own = observations.findOwnAddress(node.id());
        if (own != null && !own.equals(node) && !layout.getNode(node.id()).equals(node)) {
            throw createRefusal(("node %s runs with address=%s:%s, not %s:%s; set the new address in its own"
                            + " configuration and restart it first")
                    .formatted(node.id(), own.host(), own.port(), node.host(), node.port()));
        }
    }

    /** A dead node is drained as far as its replicas fit, and so is a target, which thus cancels its moves. */
    private static void requireSpace(
            ClusterLayout layout, List<PlannedMove> plan, List<Integer> drainedNodeIds, Observations observations) {
        NodeSpace space = new NodeSpace(layout, observations);
        for (PlannedMove move : plan) {
            int partition = move.partition();
            int zoneIndex = layout.getZoneIndex(move.nodeId());
            int sourceId = layout.getReplicas(partition).get(zoneIndex).id();
            if (move.kind() != PlannedMove.Kind.REPLICA || move.nodeId() == sourceId) {
                continue;
            }
            if (drainedNodeIds.contains(sourceId)
                    && observations.isLive(sourceId)
                    && !space.hasSpace(partition, sourceId, move.nodeId())) {
                throw createRefusal(("the replicas of node %s do not fit on the other nodes of zone %s: %s; "
                                + "enlarge its disk or its memory_budget, or add a node to that zone first")
                        .formatted(
                                sourceId,
                                layout.getZones().get(zoneIndex),
                                new NodeSpace(layout, observations).describeSpace(move.nodeId())));
            }
            space.addReplica(partition, move.nodeId());
        }
    }

    private static MetadataState removeNodes(MetadataState state, List<Integer> nodeIds, Observations observations) {
        ClusterLayout layout = state.layout();
        List<Integer> removedNodeIds = new ArrayList<>(state.removedNodeIds());
        for (int nodeId : nodeIds) {
            if (removedNodeIds.contains(nodeId)) {
                continue;
            }
            ClusterLayout draining = markDraining(layout, nodeId);
            long replicaCount = draining.streamGroups()
                    .filter(partition -> draining.hasReplica(partition, nodeId))
                    .count();
            if (replicaCount > 0) {
                throw createRefusal("node %s holds %s replicas; move them with `velocity node drain %s` first"
                        .formatted(nodeId, replicaCount, nodeId));
            }
            layout = layout.withoutNode(nodeId);
            removedNodeIds.add(nodeId);
        }
        boolean isPlanAffected = state.plan().stream().anyMatch(move -> nodeIds.contains(move.nodeId()));
        return state.withRemovedNodeIds(removedNodeIds)
                .withFormerAddresses(state.formerAddresses().stream()
                        .filter(node -> !nodeIds.contains(node.id()))
                        .toList())
                .withPlacement(
                        layout, isPlanAffected ? PlacementPlanner.computePlan(layout, observations) : state.plan());
    }

    private static ClusterLayout markDraining(ClusterLayout layout, int nodeId) {
        NodeAddress node = layout.findNode(nodeId);
        if (node == null) {
            throw createRefusal("node id=%s is not in the cluster".formatted(nodeId));
        }
        if (layout.getNodes().stream()
                .noneMatch(other -> other.id() != nodeId
                        && other.zone().equals(node.zone())
                        && layout.getNodeState(other.id()) == NodeState.ACTIVE)) {
            throw createRefusal(("node %s is the last active node of zone %s, and every partition needs a replica "
                            + "there; add a node to that zone first, or use `velocity node replace %s`")
                    .formatted(nodeId, node.zone(), nodeId));
        }
        return layout.withNode(node, NodeState.DRAINING);
    }

    private static void requireValidNode(ClusterLayout layout, List<Integer> removedNodeIds, NodeAddress node) {
        if (node.id() <= NodeAddress.NO_NODE) {
            throw createRefusal("node id=%s must be positive".formatted(node.id()));
        }
        if (removedNodeIds.contains(node.id())) {
            throw createRefusal("node id=%s was removed, and ids are not reused".formatted(node.id()));
        }
        if (!layout.getZones().contains(node.zone())) {
            throw createRefusal("zone '%s' is not one of %s".formatted(node.zone(), layout.getZones()));
        }
        if (node.host().isBlank()
                || node.host().length() > MAX_HOST_LENGTH
                || node.port() < 1
                || node.port() > MAX_PORT) {
            throw createRefusal("the address of node %s needs a host of 1 to %s characters and a port from 1 to %s"
                    .formatted(node.id(), MAX_HOST_LENGTH, MAX_PORT));
        }
        for (NodeAddress other : layout.getNodes()) {
            if (other.id() == node.id() && !other.zone().equals(node.zone())) {
                throw createRefusal("node id=%s is already in zone %s".formatted(node.id(), other.zone()));
            }
            if (other.id() != node.id() && other.host().equals(node.host()) && other.port() == node.port()) {
                throw createRefusal("address %s:%s is used by node %s".formatted(node.host(), node.port(), other.id()));
            }
        }
        if (layout.findNode(node.id()) == null && layout.getNodes().size() >= MAX_NODE_COUNT) {
            throw createRefusal("the cluster has its limit of %s nodes".formatted(MAX_NODE_COUNT));
        }
    }

    private static VelocityException createRefusal(String message) {
        return new VelocityException(ErrorCode.INVALID_INPUT, message);
    }
}
