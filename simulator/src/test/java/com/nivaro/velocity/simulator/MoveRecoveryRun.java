package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.metadata.DiskReport;
import com.nivaro.velocity.server.metadata.PlacementDriver;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.ClockTolerance;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Random commands, full disks and dead nodes under traffic, with the server's planner and scheduler. An operator then
 * follows {@code docs/operate/scaling.md}, and the cluster must become healthy with a correct history.
 */
final class MoveRecoveryRun implements AutoCloseable {
    /** The scheduler's clock runs this much faster than the nodes', so a node counts as dead after one second. */
    private static final int CLOCK_FACTOR = 10;

    private static final long ROUND_NANOS = 10 * MILLISECOND;
    private static final long FAULT_PERIOD_NANOS = 3000 * MILLISECOND;
    /** The three machines after these are kept for the operator, and have large disks. */
    private static final int FAULTY_NODE_COUNT = 9;

    private static final long PARTITION_BYTES = 100;
    private static final long RESERVE_BYTES = 20;

    private enum Step {
        ADD,
        DRAIN,
        REBALANCE,
        CANCEL,
        REMOVE,
        DESTROY,
        DESTROY_TARGET,
        RESTART,
        FILL_DISK,
        FILL_TARGET_DISK
    }

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final PlacementDriver driver;
    private final SplittableRandom random;
    private final Map<Integer, Long> capacityBytesByNode = new HashMap<>();
    private final Map<Integer, Long> reportedCapacityBytesByNode = new HashMap<>();
    private final List<String> trace = new ArrayList<>();
    private long nextDestructionNanos;

    MoveRecoveryRun(long seed) {
        random = new SplittableRandom(seed);
        ClusterSettings base = ClusterSettings.createRandom(random);
        int partitionCount = random.nextInt(2, 7);
        int initialCount = random.nextBoolean() ? 3 : 6;
        simulation = new Simulation(
                new ClusterSettings(
                                partitionCount, 1, base.retainedEntryCount(), base.raftOptions(), base.engineOptions())
                        .withNodeCounts(initialCount, FAULTY_NODE_COUNT + 3),
                random.split());
        cluster = simulation.cluster;
        driver = new PlacementDriver(cluster.getLayout());
        for (SimulatedNode node : cluster.getNodes()) {
            int minCount = node.getId() > FAULTY_NODE_COUNT
                    ? partitionCount
                    : listPartitions(node.getId()).size();
            int replicaCount = random.nextInt(minCount, partitionCount + 3);
            capacityBytesByNode.put(node.getId(), replicaCount * PARTITION_BYTES + 2 * RESERVE_BYTES);
        }
    }

    /** Returns the counts of the events that occurred. */
    Map<String, Long> runScenario() {
        try {
            cluster.getNodes().forEach(SimulatedNode::start);
            simulation.waitUntil("every node serves", cluster::isServing);
            runRound();
            simulation.workload.scheduleOperations(60, FAULT_PERIOD_NANOS);
            for (int count = random.nextInt(2, 10); count > 0; count--) {
                simulation.scheduler.schedule(random.nextLong(FAULT_PERIOD_NANOS), this::injectSteps);
            }
            simulation.scheduler.runFor(FAULT_PERIOD_NANOS + 950 * MILLISECOND);
            repairCluster();
            simulation.auditHistory(ClockTolerance.NONE);
            return cluster.getEventCounts();
        } catch (RuntimeException | AssertionError failure) {
            ClusterLayout layout = cluster.getLayout();
            layout.streamGroups()
                    .forEach(partition -> trace.add("partition=%s holders=%s targets=%s"
                            .formatted(partition, layout.getHolders(partition), layout.getTargetReplicas(partition))));
            cluster.getNodes().forEach(node -> trace.add(node.getId() + " " + node.getReplicaStatuses()));
            throw new AssertionError(
                    String.join("\n", trace) + "\nplan=" + driver.getState().plan(), failure);
        }
    }

    @Override
    public void close() {
        simulation.close();
    }

    /** Adds a node to each zone, drains and removes the dead nodes, and does the same to full ones or enlarges them. */
    private void repairCluster() {
        for (SimulatedNode node : cluster.getNodes()) {
            node.start();
            if (random.nextBoolean()) {
                long usedBytes = listPartitions(node.getId()).size() * PARTITION_BYTES;
                capacityBytesByNode.merge(node.getId(), usedBytes + RESERVE_BYTES, Math::max);
            }
        }
        if (random.nextInt(3) == 0) {
            submitCommand(new MetadataCommand.CancelMoves());
        }
        List<Integer> drainedIds =
                listMemberIds(node -> node.isDestroyed() || capacityBytesByNode.get(node.getId()) == 0);
        List<NodeAddress> newNodes = IntStream.rangeClosed(FAULTY_NODE_COUNT + 1, FAULTY_NODE_COUNT + 3)
                .mapToObj(SimulatedCluster::createAddress)
                .toList();
        // The nodes count as dead by the time that an operator has reacted.
        simulation.scheduler.runFor(1100 * MILLISECOND);
        submitCommand(new MetadataCommand.Rebalance(newNodes, drainedIds));
        assertThat(waitForMoves()).as("every move is complete").isTrue();
        submitCommand(new MetadataCommand.RemoveNodes(drainedIds));
    }

    private boolean waitForMoves() {
        return simulation.scheduler.runUntil(() -> driver.getState().countRemainingMoves() == 0, 3000 * MILLISECOND);
    }

    /** The second step comes while the moves of the first are running, and the third before a dead node is noticed. */
    private void injectSteps() {
        injectStep(random.nextBoolean() ? Step.ADD : pickElement(List.of(Step.values())));
        for (long maxDelayMillis : List.of(100, 900)) {
            simulation.scheduler.schedule(
                    random.nextLong(maxDelayMillis * MILLISECOND),
                    () -> injectStep(pickElement(List.of(Step.values()))));
        }
    }

    private void injectStep(Step step) {
        List<Integer> targetIds = listMemberIds(this::isTarget);
        boolean prefersTarget = step == Step.DESTROY_TARGET || step == Step.FILL_TARGET_DISK;
        int nodeId = pickElement(prefersTarget && !targetIds.isEmpty() ? targetIds : listMemberIds(_ -> true));
        SimulatedNode node = cluster.getNode(nodeId);
        try {
            switch (step) {
                case ADD ->
                    submitCommand(new MetadataCommand.Rebalance(
                            List.of(SimulatedCluster.createAddress(1 + random.nextInt(FAULTY_NODE_COUNT))), List.of()));
                case DRAIN -> submitCommand(new MetadataCommand.Rebalance(List.of(), List.of(nodeId)));
                case REBALANCE -> submitCommand(new MetadataCommand.Rebalance(List.of(), List.of()));
                case CANCEL -> submitCommand(new MetadataCommand.CancelMoves());
                case REMOVE -> submitCommand(new MetadataCommand.RemoveNodes(List.of(nodeId)));
                case DESTROY, DESTROY_TARGET -> destroyNode(node);
                case RESTART -> {
                    addTrace("node=%s restarts".formatted(nodeId));
                    node.kill();
                    simulation.scheduler.schedule(random.nextLong(1500 * MILLISECOND), node::start);
                }
                case FILL_DISK, FILL_TARGET_DISK -> {
                    addTrace("node=%s has a full disk".formatted(nodeId));
                    cluster.countEvent(isTarget(node) ? "full_targets" : "full_disks");
                    capacityBytesByNode.put(nodeId, 0L);
                }
            }
        } catch (VelocityException refusal) {
            addTrace("refused: " + refusal.getMessage());
            cluster.countEvent(String.valueOf(refusal.getMessage()).contains("disk") ? "refused_drains" : "refusals");
        }
    }

    private void destroyNode(SimulatedNode node) {
        long nowNanos = simulation.scheduler.getNowNanos();
        boolean keepsQuorums = cluster.getLayout().streamGroups().allMatch(partition -> keepsQuorum(partition, node));
        if (keepsQuorums && !node.isDestroyed() && nowNanos >= nextDestructionNanos) {
            addTrace("node=%s is destroyed".formatted(node.getId()));
            cluster.countEvent(isTarget(node) ? "destroyed_targets" : "destroyed_nodes");
            node.setDestroyed(true);
            nextDestructionNanos = nowNanos + 200 * MILLISECOND;
        }
    }

    /** Returns whether two voters survive in each half of every configuration that a replica has or may append next. */
    private boolean keepsQuorum(int partition, SimulatedNode victim) {
        ClusterLayout layout = cluster.getLayout();
        IntPredicate survives =
                nodeId -> nodeId != victim.getId() && !cluster.getNode(nodeId).isDestroyed();
        List<Integer> replicaIds =
                layout.getReplicas(partition).stream().map(NodeAddress::id).toList();
        long lostZoneCount = layout.getHolders(partition).stream()
                .filter(node -> !survives.test(node.id()))
                .map(NodeAddress::zone)
                .distinct()
                .count();
        boolean mayJoin = layout.hasReplica(partition, victim.getId()) && !replicaIds.contains(victim.getId());
        if (replicaIds.stream().filter(survives::test).count() < 2 || (mayJoin && lostZoneCount > 1)) {
            return false;
        }
        return partition == ClusterLayout.METADATA_PARTITION
                || cluster.listHolders(partition).stream()
                        .filter(node -> !node.isDestroyed())
                        .flatMap(node -> node.getDisk().findConfiguration(partition).stream())
                        .allMatch(configuration -> configuration.isMajority(configuration.getVoterIds().stream()
                                .filter(survives::test)
                                .mapToInt(configuration::getMask)
                                .sum()));
    }

    private void runRound() {
        for (SimulatedNode node : cluster.getNodes()) {
            if (node.isRunning() && cluster.getLayout().findNode(node.getId()) != null) {
                DiskReport disk = measureDisk(node);
                reportedCapacityBytesByNode.put(node.getId(), capacityBytesByNode.get(node.getId()));
                node.setFullDisk(disk.freeBytes() < RESERVE_BYTES);
                driver.addReport(node.getId(), node.getReplicaReports(), disk);
            }
        }
        ClusterLayout before = cluster.getLayout();
        driver.advanceMoves(CLOCK_FACTOR * simulation.scheduler.getNowNanos());
        cluster.getMetadata().replaceLayout(driver.getState().layout());
        for (SimulatedNode node : cluster.listMembers()) {
            if (listPartitions(node.getId()).stream().anyMatch(each -> !before.hasReplica(each, node.getId()))) {
                cluster.countEvent("started_moves");
                long targetCount = listPartitions(node.getId()).stream()
                        .filter(each -> cluster.getLayout()
                                .getTargetReplicas(each)
                                .contains(SimulatedCluster.createAddress(node.getId())))
                        .count();
                assertThat(targetCount * PARTITION_BYTES + RESERVE_BYTES)
                        .as("the replicas of node %s fit", node.getId())
                        .isLessThanOrEqualTo(reportedCapacityBytesByNode.get(node.getId()));
            }
        }
        simulation.scheduler.schedule(ROUND_NANOS, this::runRound);
    }

    /** A replica takes space once it has applied an entry. */
    private DiskReport measureDisk(SimulatedNode node) {
        Map<Integer, Long> bytesByPartition = new HashMap<>();
        node.getReplicaStatuses().stream()
                .filter(replica -> replica.offset() > 0
                        || cluster.getLayout()
                                .getReplicas(replica.partition())
                                .contains(SimulatedCluster.createAddress(node.getId())))
                .forEach(replica -> bytesByPartition.put(replica.partition(), PARTITION_BYTES));
        long freeBytes = capacityBytesByNode.get(node.getId()) - bytesByPartition.size() * PARTITION_BYTES;
        return new DiskReport(Math.max(0, freeBytes), RESERVE_BYTES, 0, 0, bytesByPartition);
    }

    private void submitCommand(MetadataCommand command) {
        addTrace(command.toString());
        driver.submitCommand(command);
        cluster.getMetadata().replaceLayout(driver.getState().layout());
    }

    private boolean isTarget(SimulatedNode node) {
        return listPartitions(node.getId()).stream()
                .anyMatch(each ->
                        !cluster.getLayout().getReplicas(each).contains(SimulatedCluster.createAddress(node.getId())));
    }

    private List<Integer> listPartitions(int nodeId) {
        return cluster.getLayout().getPartitions(nodeId, 0, 1);
    }

    private List<Integer> listMemberIds(Predicate<SimulatedNode> condition) {
        return cluster.listMembers().stream()
                .filter(condition)
                .map(SimulatedNode::getId)
                .toList();
    }

    private void addTrace(String line) {
        trace.add(simulation.scheduler.getNowNanos() / MILLISECOND + " ms: " + line);
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
