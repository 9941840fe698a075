package com.nivaro.velocity.server.metadata;

import static com.nivaro.velocity.protocol.ClusterLayout.ZONE_COUNT;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeState;
import com.nivaro.velocity.protocol.PlannedMove;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Records completed moves and starts planned ones. It depends only on the state and the latest reports, so a new
 * leader continues where the previous one stopped.
 */
final class MoveScheduler {
    private static final int MAX_MOVES_PER_NODE = 2;
    /** Spreads the handovers of a large plan over several rounds. */
    private static final int MAX_OWNERSHIP_MOVES = 4;

    private final Observations observations;
    private final Map<Integer, Integer> moveCountByNode = new HashMap<>();
    private ClusterLayout layout;
    private int ownershipMoveCount;

    private MoveScheduler(ClusterLayout layout, Observations observations) {
        this.layout = layout;
        this.observations = observations;
    }

    /** Returns the next state, which equals {@code state} if nothing is due. */
    static MetadataState advanceMoves(MetadataState state, Observations observations) {
        MoveScheduler scheduler = new MoveScheduler(state.layout(), observations);
        state.layout().streamGroups().filter(state.layout()::isMoving).forEach(scheduler::completeOrCountMove);
        List<PlannedMove> remainingMoves = new ArrayList<>();
        Set<Integer> waitingPartitions = new HashSet<>();
        for (PlannedMove move : state.plan()) {
            boolean isStarted = move.kind() == PlannedMove.Kind.REPLICA
                    ? scheduler.startReplicaMove(move)
                    : !waitingPartitions.contains(move.partition()) && scheduler.moveOwnership(move);
            if (!isStarted) {
                remainingMoves.add(move);
                waitingPartitions.add(move.partition());
            }
        }
        return state.withPlacement(scheduler.layout, remainingMoves);
    }

    private void completeOrCountMove(int partition) {
        if (observations.isMoveComplete(layout, partition)) {
            layout = layout.withCompletedMove(partition);
        } else {
            countMove(partition);
        }
    }

    private void countMove(int partition) {
        for (int zoneIndex = 0; zoneIndex < ZONE_COUNT; zoneIndex++) {
            int sourceId = layout.getReplicas(partition).get(zoneIndex).id();
            int targetId = layout.getTargetReplicas(partition).get(zoneIndex).id();
            // A move to a node that is down transfers nothing, and must not block the others.
            if (sourceId != targetId && observations.isLive(targetId)) {
                moveCountByNode.merge(sourceId, 1, Integer::sum);
                moveCountByNode.merge(targetId, 1, Integer::sum);
            }
        }
    }

    /** One zone moves at a time, and only while the other two are up: they form a majority in every configuration. */
    private boolean startReplicaMove(PlannedMove move) {
        int partition = move.partition();
        int movingZoneIndex = layout.getZoneIndex(move.nodeId());
        for (int zoneIndex = 0; zoneIndex < ZONE_COUNT; zoneIndex++) {
            if (zoneIndex != movingZoneIndex
                    && !observations.isLive(
                            layout.getReplicas(partition).get(zoneIndex).id())) {
                return false;
            }
        }
        int sourceId = layout.getReplicas(partition).get(movingZoneIndex).id();
        int targetId = layout.getTargetReplicas(partition).get(movingZoneIndex).id();
        boolean replacesDeadTarget = targetId != sourceId
                && observations.isDead(targetId)
                && layout.getNodeState(targetId) == NodeState.DRAINING;
        if ((layout.isMoving(partition) && !replacesDeadTarget)
                || !observations.isLive(move.nodeId())
                || !hasCapacity(move.nodeId())
                || (observations.isLive(sourceId) && !hasCapacity(sourceId))) {
            return false;
        }
        layout = layout.withTargetReplica(partition, move.nodeId(), move.shardSlot());
        countMove(partition);
        return true;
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
}
