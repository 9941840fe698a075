package com.nivaro.velocity.server.metadata;

import static com.nivaro.velocity.protocol.ClusterLayout.METADATA_PARTITION;
import static com.nivaro.velocity.protocol.ClusterLayout.ZONE_COUNT;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.NodeState;
import com.nivaro.velocity.protocol.PlannedMove;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Plans the moves that empty the draining nodes and balance the others: replicas within each zone, then ownership. It
 * starts from the target placement, and makes only moves that narrow a gap by a margin, so a second plan is empty. It
 * avoids dead nodes and full disks, unless a draining node has no other target. See
 * {@code journal/design/metadata.md}.
 */
final class PlacementPlanner {
    /** The weight of a partition with the median load. Half of it stands for its data, and half for its load. */
    private static final int NORMAL_WEIGHT = 4;
    /** More than the rounding of one weight, so that noise in the load cannot reverse a move. */
    private static final int MARGIN_WEIGHT = 2;
    /** Differences between loads below this are noise. */
    private static final double MIN_BYTES_PER_SECOND = 8192;

    private record Move(int partition, PlannedNode source, PlannedNode target) {}

    private final ClusterLayout layout;
    private final Observations observations;
    private final NodeSpace space;
    private final int[] weights;
    private final Map<Integer, PlannedNode> nodes = new TreeMap<>();
    /** By partition, then by zone. */
    private final List<List<PlannedNode>> replicas = new ArrayList<>();

    private final Map<List<PlannedNode>, Integer> partitionCountByReplicaSet = new HashMap<>();
    private final List<PlannedMove> plan = new ArrayList<>();

    private PlacementPlanner(ClusterLayout layout, Observations observations) {
        this.layout = layout;
        this.observations = observations;
        space = new NodeSpace(layout, observations);
        weights = computeWeights(layout, observations);
        // A node that has not started yet probably resembles the others.
        int defaultShardCount = layout.getNodes().stream()
                .mapToInt(node -> observations.getShardCount(node.id(), 1))
                .max()
                .orElseThrow();
        for (NodeAddress node : layout.getNodes()) {
            nodes.put(
                    node.id(),
                    new PlannedNode(
                            node.id(),
                            layout.getZoneIndex(node.id()),
                            layout.getNodeState(node.id()) == NodeState.DRAINING,
                            observations.getShardCount(node.id(), defaultShardCount)));
        }
        int[] activeCountByZone = new int[ZONE_COUNT];
        for (PlannedNode node : nodes.values()) {
            if (!node.isDraining) {
                node.rank = activeCountByZone[node.zoneIndex]++;
            }
        }
        for (int partition = 0; partition < weights.length; partition++) {
            List<PlannedNode> replicaSet = layout.getTargetReplicas(partition).stream()
                    .map(this::getNode)
                    .toList();
            for (PlannedNode node : replicaSet) {
                node.addReplica(partition, layout.getShardSlot(partition, node.id), weights[partition]);
            }
            replicas.add(replicaSet);
            partitionCountByReplicaSet.merge(replicaSet, 1, Integer::sum);
        }
    }

    /** Every zone of {@code layout} must have an active node. */
    static List<PlannedMove> computePlan(ClusterLayout layout, Observations observations) {
        PlacementPlanner planner = new PlacementPlanner(layout, observations);
        for (int zoneIndex = 0; zoneIndex < ZONE_COUNT; zoneIndex++) {
            planner.balanceZone(zoneIndex);
        }
        planner.balanceOwnership();
        // The zones of a partition move one after the other, so few partitions are between replica sets at a time.
        planner.plan.sort(Comparator.comparingInt(PlannedMove::partition));
        return planner.plan;
    }

    private static int[] computeWeights(ClusterLayout layout, Observations observations) {
        double[] loads = IntStream.range(0, layout.getPartitionCount())
                .mapToDouble(
                        partition -> Math.max(MIN_BYTES_PER_SECOND, observations.getBytesPerSecond(layout, partition)))
                .toArray();
        double medianLoad = Arrays.stream(loads).sorted().toArray()[loads.length / 2];
        return Arrays.stream(loads)
                .mapToInt(load -> (int) Math.round(NORMAL_WEIGHT * (1 + Math.min(load / medianLoad, loads.length)) / 2))
                .toArray();
    }

    private void balanceZone(int zoneIndex) {
        List<PlannedNode> zoneNodes = nodes.values().stream()
                .filter(node -> node.zoneIndex == zoneIndex)
                .toList();
        List<PlannedNode> activeNodes =
                zoneNodes.stream().filter(node -> !node.isDraining).toList();
        List<PlannedNode> targets = preferNodes(activeNodes, node -> !hasFailed(node));
        Map<Integer, PlannedMove> movesByPartition = new HashMap<>();
        for (Optional<Move> next = findReplicaMove(zoneNodes, targets);
                next.isPresent();
                next = findReplicaMove(zoneNodes, targets)) {
            Move move = next.get();
            int slot = moveReplica(move);
            movesByPartition.put(
                    move.partition, new PlannedMove(PlannedMove.Kind.REPLICA, move.partition, move.target.id, slot));
        }
        movesByPartition.values().stream()
                .filter(move -> layout.getTargetReplicas(move.partition())
                                .get(zoneIndex)
                                .id()
                        != move.nodeId())
                .forEach(plan::add);
        PlannedNode source =
                getNode(layout.getTargetReplicas(METADATA_PARTITION).get(zoneIndex));
        if (source.isDraining) {
            PlannedNode target = preferNodes(targets, node -> hasSpace(new Move(METADATA_PARTITION, source, node)))
                    .getFirst();
            plan.add(new PlannedMove(PlannedMove.Kind.REPLICA, METADATA_PARTITION, target.id, 0));
        }
    }

    /** Returns the nodes that meet {@code condition}, or all if none does. */
    private static List<PlannedNode> preferNodes(List<PlannedNode> candidates, Predicate<PlannedNode> condition) {
        List<PlannedNode> preferred = candidates.stream().filter(condition).toList();
        return preferred.isEmpty() ? candidates : preferred;
    }

    /** A node that has just been added is silent too, because it starts only once it is in the map. */
    private boolean hasFailed(PlannedNode node) {
        return observations.isDead(node.id)
                && (observations.hasReported(node.id)
                        || !layout.getPartitions(node.id, 0, 1).isEmpty());
    }

    private boolean hasSpace(Move move) {
        return space.hasSpace(move.partition, move.source.id, move.target.id);
    }

    /** A draining replica that fits nowhere is planned last, and waits for space. */
    private Optional<Move> findReplicaMove(List<PlannedNode> sources, List<PlannedNode> targets) {
        int[] targetWeights = targets.stream()
                .mapToInt(node -> node.replicaWeight)
                .distinct()
                .sorted()
                .toArray();
        for (int targetWeight : targetWeights) {
            Optional<Move> move = findReplicaMove(sources, targets, targetWeight, this::hasSpace);
            if (move.isPresent()) {
                return move;
            }
        }
        return findReplicaMove(sources, targets, targetWeights[0], move -> move.source.isDraining);
    }

    /** Returns the best move to a target of that weight, from a draining node or the most loaded one that has a move. */
    private Optional<Move> findReplicaMove(
            List<PlannedNode> sources, List<PlannedNode> targets, int targetWeight, Predicate<Move> isAllowed) {
        List<PlannedNode> candidates = targets.stream()
                .filter(node -> node.replicaWeight == targetWeight)
                .toList();
        Comparator<Move> preference = Comparator.<Move>comparingInt(
                        move -> -move.source.countShardReplicas(move.partition))
                .thenComparing(move -> !partitionCountByReplicaSet.containsKey(getReplicaSetAfter(move)))
                .thenComparingInt(move -> -countEqualRanks(move))
                .thenComparingInt(move -> -weights[move.partition])
                .thenComparingInt(move -> partitionCountByReplicaSet.getOrDefault(replicas.get(move.partition), 0));
        return sources.stream()
                .sorted(Comparator.comparingInt(node -> node.isDraining ? Integer.MIN_VALUE : -node.replicaWeight))
                .flatMap(source -> source.getPartitions().stream()
                        .filter(partition ->
                                source.isDraining || isWorthMoving(partition, source.replicaWeight - targetWeight))
                        .flatMap(partition -> candidates.stream().map(target -> new Move(partition, source, target)))
                        .filter(isAllowed)
                        .min(preference)
                        .stream())
                .findFirst();
    }

    /** Returns the replica's slot on its new node. */
    private int moveReplica(Move move) {
        List<PlannedNode> oldSet = replicas.get(move.partition);
        List<PlannedNode> newSet = getReplicaSetAfter(move);
        int slot = move.target.chooseSlot(oldSet.stream()
                .filter(node -> node.zoneIndex < move.target.zoneIndex)
                .mapToInt(node -> node.getSlot(move.partition)));
        move.source.removeReplica(move.partition, weights[move.partition]);
        move.target.addReplica(move.partition, slot, weights[move.partition]);
        space.removeReplica(move.partition, move.source.id);
        space.addReplica(move.partition, move.target.id);
        replicas.set(move.partition, newSet);
        partitionCountByReplicaSet.computeIfPresent(oldSet, (set, count) -> count == 1 ? null : count - 1);
        partitionCountByReplicaSet.merge(newSet, 1, Integer::sum);
        return slot;
    }

    private void balanceOwnership() {
        int[] ownerZones = IntStream.range(0, weights.length)
                .map(this::getPreferredZoneIndex)
                .toArray();
        for (int partition = 0; partition < weights.length; partition++) {
            replicas.get(partition).get(ownerZones[partition]).addOwnership(partition, weights[partition]);
        }
        for (Optional<Move> next = findOwnershipMove(ownerZones);
                next.isPresent();
                next = findOwnershipMove(ownerZones)) {
            Move move = next.get();
            move.source.addOwnership(move.partition, -weights[move.partition]);
            move.target.addOwnership(move.partition, weights[move.partition]);
            ownerZones[move.partition] = move.target.zoneIndex;
        }
        for (int partition = 0; partition < weights.length; partition++) {
            if (ownerZones[partition] != getPreferredZoneIndex(partition)) {
                int ownerId = replicas.get(partition).get(ownerZones[partition]).id;
                plan.add(new PlannedMove(PlannedMove.Kind.OWNERSHIP, partition, ownerId, 0));
            }
        }
    }

    private Optional<Move> findOwnershipMove(int[] ownerZones) {
        return IntStream.range(0, weights.length)
                .boxed()
                .flatMap(partition -> replicas.get(partition).stream()
                        .map(target ->
                                new Move(partition, replicas.get(partition).get(ownerZones[partition]), target)))
                .filter(move -> isWorthMoving(move.partition, move.source.ownedWeight - move.target.ownedWeight))
                .min(Comparator.<Move>comparingInt(move -> move.target.ownedWeight - move.source.ownedWeight)
                        .thenComparingInt(move -> move.target.countShardOwnerships(move.partition)
                                - move.source.countShardOwnerships(move.partition)));
    }

    /** Returns how many more of the partition's other replicas have the target's rank than the source's. */
    private int countEqualRanks(Move move) {
        int count = 0;
        for (PlannedNode node : replicas.get(move.partition)) {
            if (node.zoneIndex != move.source.zoneIndex) {
                count += node.rank == move.target.rank ? 1 : node.rank == move.source.rank ? -1 : 0;
            }
        }
        return count;
    }

    private boolean isWorthMoving(int partition, int weightGap) {
        return weights[partition] + MARGIN_WEIGHT <= weightGap;
    }

    private List<PlannedNode> getReplicaSetAfter(Move move) {
        List<PlannedNode> replicaSet = new ArrayList<>(replicas.get(move.partition));
        replicaSet.set(move.target.zoneIndex, move.target);
        return replicaSet;
    }

    private int getPreferredZoneIndex(int partition) {
        return getNode(layout.getPreferredOwner(partition)).zoneIndex;
    }

    private PlannedNode getNode(NodeAddress node) {
        return Objects.requireNonNull(nodes.get(node.id()));
    }
}
