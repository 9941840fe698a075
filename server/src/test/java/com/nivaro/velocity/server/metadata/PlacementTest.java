package com.nivaro.velocity.server.metadata;

import static com.nivaro.velocity.protocol.ClusterLayout.METADATA_PARTITION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.admin.MoveProblems;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.NodeState;
import com.nivaro.velocity.protocol.PlannedMove;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Commands, planner and scheduler together, with nodes that complete every move by their next report. */
class PlacementTest {
    private static final int PARTITION_COUNT = 48;
    private static final int SHARD_COUNT = 4;
    private static final long PARTITION_BYTES = 100L << 20;
    private static final long RESERVE_BYTES = 20L << 20;

    private final Observations observations = new Observations(0);
    private final Set<Integer> deadNodeIds = new HashSet<>();
    private final Map<Integer, Long> capacityBytesByNode = new HashMap<>();
    private final long[] appliedBytes = new long[PARTITION_COUNT];
    private IntToLongFunction bytesPerSecond = partition -> 0;
    private MetadataState state =
            MetadataState.createInitial(new ClusterLayout(new UUID(1, 2), PARTITION_COUNT, createNodes(1, 3)), "");
    private long nowNanos;
    private long memoryBudgetBytes = 1L << 40;
    /** A live node to which no move completes. */
    private int oversizedPartition = -1;

    private int stalledNodeId;

    @Test
    void growsAndShrinksWithTheFewestMovesAndEvenShards() {
        assertThat(rebalance(createNodes(4, 6), List.of())).isEqualTo(3 * 24);
        assertBalanced(2);
        assertThat(rebalance(createNodes(7, 12), List.of())).isEqualTo(3 * 24);
        assertBalanced(4);
        List<Integer> oldIds = IntStream.rangeClosed(1, 9).boxed().toList();
        assertThat(rebalance(List.of(), oldIds)).isEqualTo(3 * 36 + 3);
        submitCommand(new MetadataCommand.RemoveNodes(oldIds));
        assertBalanced(1);
        assertThat(state.layout().getReplicas(METADATA_PARTITION)).isEqualTo(createNodes(10, 12));
    }

    @Test
    void usesOneReplicaSetPerThreeNodesWhenManyAreAddedAtOnce() {
        assertThat(rebalance(createNodes(4, 12), List.of())).isEqualTo(3 * 36);
        assertBalanced(4);
    }

    @Test
    void alignsReplicaSetsWhenNodesAreAddedOneByOne() {
        for (NodeAddress node : createNodes(4, 6)) {
            assertThat(rebalance(List.of(node), List.of())).isEqualTo(24);
        }
        assertBalanced(2);
    }

    @Test
    void relievesTheNodesOfAHotPartitionAndThenIgnoresNoise() {
        rebalance(createNodes(4, 6), List.of());
        Random random = new Random(1);
        bytesPerSecond = partition -> (partition == 0 ? 13_000_000 : 1_000_000) * (90L + random.nextInt(21)) / 100;
        IntStream.range(0, 30).forEach(second -> sendReports());
        assertThat(rebalance(List.of(), List.of())).isEqualTo(3 * 3);
        int hotOwnerId = state.layout().getPreferredOwner(0).id();
        assertThat(state.layout().getPartitions(hotOwnerId, 0, 1)).hasSize(21);
        assertThat(countOwned(hotOwnerId)).isLessThan(5);
        for (int round = 0; round < 20; round++) {
            sendReports();
            assertThat(PlacementPlanner.computePlan(state.layout(), observations))
                    .isEmpty();
        }
    }

    @Test
    void replacesANodeThatDiesWhileReplicasMoveToIt() {
        submitCommand(new MetadataCommand.Rebalance(createNodes(4, 4), List.of()));
        sendReports();
        state = MoveScheduler.advanceMoves(state, observations);
        assertThat(state.layout().getPartitions(4, 0, 1)).hasSize(2);
        deadNodeIds.add(4);
        rebalance(createNodes(7, 7), List.of(4));
        submitCommand(new MetadataCommand.RemoveNodes(List.of(4)));
        assertThat(state.layout().getPartitions(7, 0, 1)).hasSize(24);
    }

    @Test
    void startsNoMoveWhileAnotherZoneOfThePartitionIsDown() {
        deadNodeIds.add(2);
        submitCommand(new MetadataCommand.Rebalance(createNodes(4, 4), List.of()));
        sendReports();
        assertThat(MoveScheduler.advanceMoves(state, observations).layout().getPartitions(4, 0, 1))
                .isEmpty();
    }

    @Test
    void refusesADrainThatDoesNotFit() {
        rebalance(createNodes(4, 4), List.of());
        setCapacity(1, 47);
        sendReports();

        assertRefused(List.of(), List.of(4), "node 1 can take 2300 MiB on disk");
        setCapacity(1, 48);
        assertThat(rebalance(List.of(), List.of(4))).isEqualTo(24);
    }

    @Test
    void refusesADrainBeyondTheMemoryBudgetUnlessTheNodeIsDead() {
        rebalance(createNodes(4, 4), List.of());
        memoryBudgetBytes = 47 * PARTITION_BYTES;
        sendReports();

        assertRefused(List.of(), List.of(4), "2300 MiB in memory");
        deadNodeIds.add(4);
        runRounds(10);
        assertThat(rebalance(List.of(), List.of(4))).isEqualTo(24);
    }

    @Test
    void stopsAtTheCapacityOfANewNodeAndPlansAroundIt() {
        setCapacity(4, 5);
        submitCommand(new MetadataCommand.Rebalance(createNodes(4, 4), List.of()));
        runRounds(30);

        assertThat(state.layout().getPartitions(4, 0, 1)).hasSize(5);
        assertThat(MoveScheduler.findBlockedMoves(state, observations).getCounters())
                .isEqualTo(Map.of(MoveProblems.BLOCKED_COUNT, 19L, MoveProblems.FULL_NODE_ID, 4L));
        assertThat(rebalance(List.of(), List.of())).isZero();
        rebalance(createNodes(7, 7), List.of(1));
        assertThat(state.layout().getPartitions(7, 0, 1)).hasSize(43);
    }

    @Test
    void takesBackAMoveWhoseTargetRunsOutOfSpaceAndRepeatsItLater() {
        startMovesToNode4();
        setCapacity(4, 0);
        stalledNodeId = 4;
        runRounds(5);
        assertThat(state.layout().getPartitions(4, 0, 1)).isEmpty();

        setCapacity(4, 24);
        stalledNodeId = 0;
        runRounds(40);
        assertThat(state.layout().getPartitions(4, 0, 1)).hasSize(24);
    }

    @Test
    void takesBackAMoveThatExceedsTheTargetsMemoryAndRepeatsItOnlyWithALargerBudget() {
        memoryBudgetBytes = 100 * PARTITION_BYTES;
        startMovesToNode4();
        oversizedPartition = state.layout().getPartitions(4, 0, 1).getFirst();
        int startCount = 0;
        for (int round = 0; round < 80; round++) {
            boolean wasOnTarget = state.layout().hasReplica(oversizedPartition, 4);
            stalledNodeId = wasOnTarget ? 4 : 0;
            runRounds(1);
            startCount += !wasOnTarget && state.layout().hasReplica(oversizedPartition, 4) ? 1 : 0;
        }
        assertThat(state.layout().getPartitions(4, 0, 1)).hasSize(23).doesNotContain(oversizedPartition);
        assertThat(startCount).isLessThanOrEqualTo(2);
        assertThat(MoveScheduler.findBlockedMoves(state, observations).getCounters())
                .containsEntry(MoveProblems.FULL_NODE_ID, 4L);

        memoryBudgetBytes = 300 * PARTITION_BYTES;
        runRounds(10);
        assertThat(state.layout().getPartitions(4, 0, 1)).hasSize(24);
    }

    @Test
    void cancelsRunningAndPlannedMovesAndTheDrain() {
        startMovesToNode4();
        stalledNodeId = 4;
        submitCommand(new MetadataCommand.Rebalance(List.of(), List.of(1)));
        submitCommand(new MetadataCommand.CancelMoves());
        runRounds(1);

        assertThat(state.countRemainingMoves()).isZero();
        assertThat(state.layout().getPartitions(4, 0, 1)).isEmpty();
        assertThat(state.layout().getNodeState(1)).isEqualTo(NodeState.ACTIVE);
    }

    @Test
    void replacesADeadVoterWhileMovesWaitForADeadTargetInAnotherZone() {
        startMovesToNode4();
        deadNodeIds.addAll(List.of(2, 4));
        submitCommand(new MetadataCommand.Rebalance(createNodes(5, 5), List.of(2)));
        runRounds(60);

        submitCommand(new MetadataCommand.RemoveNodes(List.of(2)));
        assertThat(state.layout().getPartitions(5, 0, 1)).hasSize(PARTITION_COUNT);
        assertThat(MoveScheduler.findBlockedMoves(state, observations).getCounters())
                .containsEntry(MoveProblems.DEAD_NODE_ID, 4L);
        submitCommand(new MetadataCommand.RemoveNodes(List.of(4)));
        runRounds(20);
        assertThat(state.countRemainingMoves()).isZero();
    }

    @Test
    void prefersTheAddressOfTheLatestCommandToAnOutdatedConfiguration() {
        List<NodeAddress> configuredNodes = createNodes(1, 3);
        NodeAddress relocated = new NodeAddress(3, "c", "other", 3);
        for (NodeAddress node : List.of(relocated, configuredNodes.getLast(), relocated)) {
            submitCommand(new MetadataCommand.Rebalance(List.of(node), List.of()));
            ByteWriter writer = new ByteWriter();
            state.write(writer);
            MetadataState decoded = MetadataState.read(new ByteReader(writer.toByteArray()));

            assertThat(decoded.resolveLayout(configuredNodes).getNode(3)).isEqualTo(node);
        }
        NodeAddress reconfigured = new NodeAddress(3, "c", "third", 3);
        assertThat(state.resolveLayout(List.of(reconfigured)).getNode(3)).isEqualTo(reconfigured);
    }

    @Test
    void refusesDangerousAndInvalidCommandsWithTheCause() {
        assertRefused(List.of(), List.of(1), "node 1 is the last active node of zone a");
        assertRefused(List.of(), List.of(9), "id=9 is not in the cluster");
        assertRefused(List.of(new NodeAddress(4, "d", "h", 4)), List.of(), "zone 'd' is not one of");
        assertRefused(List.of(new NodeAddress(4, "a", "h", 2)), List.of(), "h:2 is used by node 2");
        assertRefused(List.of(new NodeAddress(1, "b", "h", 1)), List.of(), "already in zone a");
        assertRefused(createNodes(4, 4), List.of(1, 4), "node 4 is the last active node");
        rebalance(createNodes(4, 4), List.of());
        assertThatThrownBy(() -> submitCommand(new MetadataCommand.RemoveNodes(List.of(4))))
                .hasMessageContaining("node 4 holds 24 replicas");
        rebalance(List.of(), List.of(4));
        submitCommand(new MetadataCommand.RemoveNodes(List.of(4)));
        submitCommand(new MetadataCommand.RemoveNodes(List.of(4)));
        assertRefused(createNodes(4, 4), List.of(), "ids are not reused");
    }

    private static List<NodeAddress> createNodes(int firstId, int lastId) {
        return IntStream.rangeClosed(firstId, lastId)
                .mapToObj(id -> new NodeAddress(id, List.of("a", "b", "c").get((id - 1) % 3), "h", id))
                .toList();
    }

    private void assertRefused(List<NodeAddress> addedNodes, List<Integer> drainedIds, String message) {
        assertThatThrownBy(() -> submitCommand(new MetadataCommand.Rebalance(addedNodes, drainedIds)))
                .hasMessageContaining(message);
    }

    private void submitCommand(MetadataCommand command) {
        state = MetadataCommands.evaluateCommand(state, command, observations, () -> {
            throw new AssertionError("the test has no schema");
        });
    }

    /** Runs the plan to its end, and returns its number of replica moves. */
    private long rebalance(List<NodeAddress> addedNodes, List<Integer> drainedIds) {
        sendReports();
        submitCommand(new MetadataCommand.Rebalance(addedNodes, drainedIds));
        long moveCount = state.plan().stream()
                .filter(move -> move.kind() == PlannedMove.Kind.REPLICA)
                .count();
        for (int round = 0; state.countRemainingMoves() > 0; round++) {
            assertThat(round).isLessThan(200);
            sendReports();
            state = MoveScheduler.advanceMoves(state, observations);
            assertPaced(state.layout());
        }
        return moveCount;
    }

    private void startMovesToNode4() {
        submitCommand(new MetadataCommand.Rebalance(createNodes(4, 4), List.of()));
        runRounds(1);
        assertThat(state.layout().getPartitions(4, 0, 1)).hasSize(2);
    }

    private void runRounds(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            sendReports();
            state = MoveScheduler.advanceMoves(state, observations);
        }
    }

    private void setCapacity(int nodeId, int replicaCount) {
        capacityBytesByNode.put(nodeId, replicaCount * PARTITION_BYTES + 2 * RESERVE_BYTES);
    }

    private MemoryReport measureMemory(int nodeId) {
        boolean holdsOversized =
                nodeId == 4 && oversizedPartition >= 0 && state.layout().hasReplica(oversizedPartition, 4);
        return new MemoryReport(
                (measureDisk(nodeId).bytesByPartition().size() + (holdsOversized ? 101 : 0)) * PARTITION_BYTES,
                memoryBudgetBytes);
    }

    /** A replica takes its space when its move is complete. */
    private DiskReport measureDisk(int nodeId) {
        Map<Integer, Long> bytesByPartition = state.layout().getPartitions(nodeId, 0, 1).stream()
                .filter(partition -> state.layout()
                        .getReplicas(partition)
                        .contains(state.layout().getNode(nodeId)))
                .collect(Collectors.toMap(partition -> partition, _ -> PARTITION_BYTES));
        long freeBytes = capacityBytesByNode.getOrDefault(nodeId, 1L << 40) - bytesByPartition.size() * PARTITION_BYTES;
        return new DiskReport(freeBytes, RESERVE_BYTES, 0, 0, bytesByPartition);
    }

    private void sendReports() {
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        observations.advanceTime(nowNanos);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            appliedBytes[partition] += bytesPerSecond.applyAsLong(partition);
        }
        ClusterLayout layout = state.layout();
        for (NodeAddress node : layout.getNodes()) {
            List<ReplicaReport> reports = layout.streamGroups()
                    .filter(partition -> layout.hasReplica(partition, node.id()))
                    .mapToObj(partition -> new ReplicaReport(
                            partition,
                            layout.getTargetReplicas(partition).stream()
                                            .filter(target -> !layout.getReplicas(partition)
                                                    .contains(target))
                                            .anyMatch(target ->
                                                    deadNodeIds.contains(target.id()) || target.id() == stalledNodeId)
                                    ? layout.getCompletedTargetVersion(partition)
                                    : layout.getTargetVersion(partition),
                            appliedBytes[partition % PARTITION_COUNT]))
                    .toList();
            if (!deadNodeIds.contains(node.id())) {
                observations.addReport(
                        node.id(),
                        new NodeReport(
                                SHARD_COUNT,
                                reports,
                                FeatureRange.CURRENT_BUILD,
                                FeatureLevels.FIRST,
                                measureDisk(node.id()),
                                measureMemory(node.id()),
                                state.version(),
                                null));
            }
        }
    }

    private static void assertPaced(ClusterLayout layout) {
        List<NodeAddress> targets = layout.streamGroups()
                .boxed()
                .flatMap(partition -> {
                    List<NodeAddress> incoming = layout.getTargetReplicas(partition).stream()
                            .filter(node -> !layout.getReplicas(partition).contains(node))
                            .toList();
                    assertThat(incoming).hasSizeLessThanOrEqualTo(1);
                    return incoming.stream();
                })
                .toList();
        assertThat(targets).allMatch(node -> Collections.frequency(targets, node) <= 2);
    }

    private void assertBalanced(int replicaSetCount) {
        ClusterLayout layout = state.layout();
        for (NodeAddress node : layout.getNodes()) {
            IntSummaryStatistics shardSizes = IntStream.range(0, SHARD_COUNT)
                    .map(shard ->
                            layout.getPartitions(node.id(), shard, SHARD_COUNT).size())
                    .summaryStatistics();
            assertThat(shardSizes.getSum()).isEqualTo(PARTITION_COUNT / replicaSetCount);
            assertThat(shardSizes.getMax()).isEqualTo(shardSizes.getMin());
            assertThat(countOwned(node.id()))
                    .isEqualTo(PARTITION_COUNT / layout.getNodes().size());
        }
        assertThat(IntStream.range(0, PARTITION_COUNT)
                        .mapToObj(layout::getReplicas)
                        .distinct())
                .hasSize(replicaSetCount);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            Set<Integer> shards = new HashSet<>();
            for (NodeAddress node : layout.getReplicas(partition)) {
                shards.add(layout.getShardIndex(partition, node.id(), SHARD_COUNT));
            }
            assertThat(shards).as("shards of partition %s", partition).hasSize(1);
        }
        assertThat(PlacementPlanner.computePlan(layout, observations)).isEmpty();
    }

    private long countOwned(int nodeId) {
        return IntStream.range(0, PARTITION_COUNT)
                .filter(partition -> state.layout().getPreferredOwner(partition).id() == nodeId)
                .count();
    }
}
