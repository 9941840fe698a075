package com.nivaro.velocity.server.metadata;

import static com.nivaro.velocity.protocol.ClusterLayout.ZONE_COUNT;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.NodeState;
import com.nivaro.velocity.protocol.PlannedMove;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Records completed moves, takes back those that cannot complete, and starts planned ones. It depends only on the state
 * and the latest reports, so a new leader continues where the previous one stopped.
 */
final class MoveScheduler {
    private static final int MAX_MOVES_PER_NODE = 2;
    /** Spreads the handovers of a large plan over several rounds. */
    private static final int MAX_OWNERSHIP_MOVES = 4;

    private final MetadataState state;
    private final Observations observations;
    private final NodeSpace space;
    private final List<PlannedMove> plan;
    private final Map<Integer, Integer> moveCountByNode = new HashMap<>();
    private final BlockedMoves blockedMoves = new BlockedMoves();
    private ClusterLayout layout;
    private int ownershipMoveCount;

    private MoveScheduler(MetadataState state, Observations observations) {
        this.state = state;
        this.observations = observations;
        layout = state.layout();
        plan = new ArrayList<>(state.plan());
        space = new NodeSpace(layout, observations);
        for (int partition : listMovingPartitions()) {
            if (observations.isMoveComplete(layout, partition)) {
                layout = layout.withCompletedMove(partition);
            }
        }
    }

    /** Returns the next state, which equals {@code state} if nothing is due. */
    static MetadataState advanceMoves(MetadataState state, Observations observations) {
        return new MoveScheduler(state, observations).scheduleMoves();
    }

    static BlockedMoves findBlockedMoves(MetadataState state, Observations observations) {
        MoveScheduler scheduler = new MoveScheduler(state, observations);
        scheduler.scheduleMoves();
        return scheduler.blockedMoves;
    }

    /** Returns the state without a plan, in which every replica stays where it is, and its node is active. */
    static MetadataState cancelMoves(MetadataState state, Observations observations) {
        MoveScheduler scheduler = new MoveScheduler(state, observations);
        scheduler.layout.streamGroups().forEach(scheduler::keepReplicas);
        return state.withPlacement(scheduler.layout, List.of());
    }

    private MetadataState scheduleMoves() {
        for (int partition : listMovingPartitions()) {
            IntStream.range(0, ZONE_COUNT).forEach(zoneIndex -> reviewMove(partition, zoneIndex));
            countMoves(partition);
        }
        List<PlannedMove> remainingMoves = new ArrayList<>();
        Set<Integer> waitingPartitions = new HashSet<>();
        for (PlannedMove move : plan) {
            boolean isStarted = move.kind() == PlannedMove.Kind.REPLICA
                    ? startReplicaMove(move)
                    : !waitingPartitions.contains(move.partition()) && moveOwnership(move);
            if (!isStarted) {
                remainingMoves.add(move);
                waitingPartitions.add(move.partition());
            }
        }
        return state.withPlacement(layout, remainingMoves);
    }

    private void keepReplicas(int partition) {
        for (int zoneIndex = 0; zoneIndex < ZONE_COUNT; zoneIndex++) {
            revertMove(partition, zoneIndex);
            NodeAddress node = layout.getReplicas(partition).get(zoneIndex);
            if (layout.getNodeState(node.id()) == NodeState.DRAINING) {
                layout = layout.withNode(node, NodeState.ACTIVE);
            }
        }
    }

    /** A move that cannot complete would block every other change of its partition, so it returns to the plan. */
    private void reviewMove(int partition, int zoneIndex) {
        int targetId = getTargetId(partition, zoneIndex);
        if (targetId == getSourceId(partition, zoneIndex)) {
            return;
        }
        if (observations.isDead(targetId)
                || space.isOverfull(targetId)
                || (observations.getMemoryReport(targetId).isOverBudget()
                        && !observations.isDead(getSourceId(partition, zoneIndex)))
                || layout.getNodeState(targetId) == NodeState.DRAINING) {
            if (plan.stream().noneMatch(move -> isReplicaMove(move, partition, zoneIndex))) {
                int shardSlot = layout.getShardSlot(partition, targetId);
                plan.addFirst(new PlannedMove(PlannedMove.Kind.REPLICA, partition, targetId, shardSlot));
            }
            revertMove(partition, zoneIndex);
        }
    }

    /** The partition stays moving until its group confirms, because the target may already be a voter. */
    private void revertMove(int partition, int zoneIndex) {
        int sourceId = getSourceId(partition, zoneIndex);
        if (getTargetId(partition, zoneIndex) != sourceId) {
            setTarget(partition, sourceId, layout.getShardSlot(partition, sourceId));
        }
    }

    /** Counts no move of a partition with a target that is down: it may transfer nothing, and must not block others. */
    private void countMoves(int partition) {
        if (layout.getTargetReplicas(partition).stream().allMatch(node -> observations.isLive(node.id()))) {
            IntStream.range(0, ZONE_COUNT).forEach(zoneIndex -> countMove(partition, zoneIndex));
        }
    }

    private void countMove(int partition, int zoneIndex) {
        int sourceId = getSourceId(partition, zoneIndex);
        int targetId = getTargetId(partition, zoneIndex);
        if (sourceId != targetId) {
            moveCountByNode.merge(sourceId, 1, Integer::sum);
            moveCountByNode.merge(targetId, 1, Integer::sum);
        }
    }

    /** One zone moves at a time, except that the repair of a dead replica does not wait. Returns whether it is done. */
    private boolean startReplicaMove(PlannedMove move) {
        int partition = move.partition();
        int zoneIndex = layout.getZoneIndex(move.nodeId());
        int sourceId = getSourceId(partition, zoneIndex);
        int targetId = getTargetId(partition, zoneIndex);
        if (move.nodeId() == targetId) {
            return true;
        }
        if (move.nodeId() == sourceId && observations.isLive(sourceId)) {
            revertMove(partition, zoneIndex);
            return true;
        }
        if (!isPossible(move, targetId)
                || (layout.isMoving(partition) && !observations.isDead(targetId))
                || !hasCapacity(move.nodeId())
                || (observations.isLive(sourceId) && !hasCapacity(sourceId))) {
            return false;
        }
        setTarget(partition, move.nodeId(), move.shardSlot());
        countMove(partition, zoneIndex);
        return true;
    }

    /** The other two zones must be up: they form a majority in every configuration. */
    private boolean isPossible(PlannedMove move, int replacedId) {
        int movingZoneIndex = layout.getZoneIndex(move.nodeId());
        for (int zoneIndex = 0; zoneIndex < ZONE_COUNT; zoneIndex++) {
            boolean isMovingZone = zoneIndex == movingZoneIndex;
            if (isMovingZone ? !observations.isLive(move.nodeId()) : !hasLiveHolder(move.partition(), zoneIndex)) {
                int nodeId = isMovingZone ? move.nodeId() : getSourceId(move.partition(), zoneIndex);
                if (observations.isDead(nodeId)) {
                    blockedMoves.addDeadNode(nodeId);
                }
                return false;
            }
        }
        boolean hasSpace = space.hasSpace(move.partition(), replacedId, move.nodeId());
        if (!hasSpace) {
            blockedMoves.addFullNode(move.nodeId());
        }
        return hasSpace;
    }

    /** While a partition moves, the map does not tell which of a zone's holders votes. */
    private boolean hasLiveHolder(int partition, int zoneIndex) {
        return layout.getHolders(partition).stream()
                .anyMatch(node -> layout.getZoneIndex(node.id()) == zoneIndex && observations.isLive(node.id()));
    }

    private void setTarget(int partition, int nodeId, int shardSlot) {
        space.removeReplica(partition, getTargetId(partition, layout.getZoneIndex(nodeId)));
        space.addReplica(partition, nodeId);
        layout = layout.withTargetReplica(partition, nodeId, shardSlot);
    }

    private boolean moveOwnership(PlannedMove move) {
        if (layout.isMoving(move.partition()) || ownershipMoveCount == MAX_OWNERSHIP_MOVES) {
            return false;
        }
        ownershipMoveCount++;
        layout = layout.withPreferredZone(move.partition(), layout.getZoneIndex(move.nodeId()));
        return true;
    }

    private boolean hasCapacity(int nodeId) {
        return moveCountByNode.getOrDefault(nodeId, 0) < MAX_MOVES_PER_NODE;
    }

    private boolean isReplicaMove(PlannedMove move, int partition, int zoneIndex) {
        return move.kind() == PlannedMove.Kind.REPLICA
                && move.partition() == partition
                && layout.getZoneIndex(move.nodeId()) == zoneIndex;
    }

    private int[] listMovingPartitions() {
        return layout.streamGroups().filter(layout::isMoving).toArray();
    }

    private int getSourceId(int partition, int zoneIndex) {
        return layout.getReplicas(partition).get(zoneIndex).id();
    }

    private int getTargetId(int partition, int zoneIndex) {
        return layout.getTargetReplicas(partition).get(zoneIndex).id();
    }
}
