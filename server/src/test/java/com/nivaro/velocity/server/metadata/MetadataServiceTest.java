package com.nivaro.velocity.server.metadata;

import static com.nivaro.velocity.protocol.ClusterLayout.METADATA_PARTITION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six metadata services on a seeded network that loses messages, with crashes and pauses. */
class MetadataServiceTest {
    private static final int SEED_COUNT = Integer.getInteger("metadata.seeds", 10);
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int MAX_STEP_COUNT = 100_000;
    private static final List<NodeAddress> NODES = IntStream.rangeClosed(1, 6)
            .mapToObj(id -> new NodeAddress(id, "zone" + id % 3, "host", id))
            .toList();

    @Test
    void agreesOnEveryVersionAndFinishesItsOwnMovesUnderFaults() {
        int installedSnapshotCount = 0;
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            Group group = new Group(seed);
            group.injectsFaults = true;
            for (int round = 0; round < 3; round++) {
                List<NodeAddress> kept = round % 2 == 0 ? NODES.subList(3, 6) : NODES.subList(0, 3);
                MetadataState planned = group.commitCommand(
                        new MetadataCommand.Rebalance(kept, round % 2 == 0 ? List.of(1, 2, 3) : List.of(4, 5, 6)));
                group.runUntil(() -> group.nodes.stream()
                        .map(node -> node.snapshot.state())
                        .allMatch(state -> state.version() >= planned.version() && state.countRemainingMoves() == 0));
                assertThat(group.nodes.getFirst().snapshot.state().layout().getReplicas(METADATA_PARTITION))
                        .as("seed %s", seed)
                        .containsExactlyInAnyOrderElementsOf(kept);
            }
            installedSnapshotCount += group.nodes.stream()
                    .mapToInt(node -> node.installedSnapshotCount)
                    .sum();
        }
        assertThat(installedSnapshotCount).isPositive();
    }

    @Test
    void learnsTheStateFromAnyNodeWhileTheGroupIsDown() {
        Group group = new Group(1);
        group.resumeSteps[5] = Integer.MAX_VALUE;
        long version = group.commitCommand(new MetadataCommand.Rebalance(List.of(), List.of()))
                .version();
        group.runUntil(() -> group.nodes.get(4).snapshot.state().version() == version);
        IntStream.range(0, 3).forEach(index -> group.resumeSteps[index] = Integer.MAX_VALUE);
        assertThat(group.nodes.get(5).snapshot.state().version()).isLessThan(version);
        group.resumeSteps[5] = 0;
        group.runUntil(() -> group.nodes.get(5).snapshot.state().version() == version);
    }

    @Test
    void sendsTheStateToANodeThatKnowsNoCurrentAddress() {
        Group group = new Group(1);
        group.mutedNodeId = 6;
        long version = group.commitCommand(new MetadataCommand.Rebalance(List.of(), List.of()))
                .version();
        group.nodes.get(5).snapshot = group.initialSnapshot;
        group.resumeSteps[5] = Integer.MAX_VALUE;
        group.runUntil(() -> group.nodes.stream()
                .limit(5)
                .allMatch(node -> node.snapshot.state().version() >= version));
        group.nodes.get(5).start(1, group.step * STEP_NANOS);
        group.resumeSteps[5] = 0;
        group.runUntil(() -> group.nodes.get(5).snapshot.state().version() >= version);
    }

    @Test
    void changesTheAddressOfALiveMemberOnlyToTheOneInItsConfiguration() {
        Group group = new Group(1);
        NodeAddress moved = new NodeAddress(6, NODES.get(5).zone(), "other", 6);
        group.nodes.get(5).configuredNodes = List.of(moved);
        group.commitCommand(new MetadataCommand.Rebalance(List.of(), List.of()));
        int endStep = group.step + 50;
        group.runUntil(() -> group.step > endStep);

        var mistyped = new MetadataCommand.Rebalance(List.of(new NodeAddress(6, moved.zone(), "other", 66)), List.of());
        List<CompletableFuture<MetadataState>> results = group.nodes.stream()
                .map(node -> node.service.submitCommand(mistyped, false, Long.MAX_VALUE))
                .toList();
        group.runUntil(() -> results.stream().allMatch(CompletableFuture::isDone));
        assertThat(results)
                .allMatch(CompletableFuture::isCompletedExceptionally)
                .anySatisfy(result -> assertThat(result.exceptionNow()).hasMessageContaining("other:6"));

        assertThat(group.commitCommand(new MetadataCommand.Rebalance(List.of(moved), List.of()))
                        .layout()
                        .getNode(6))
                .isEqualTo(moved);
    }

    @Test
    void activatesAFeatureLevelOnlyAfterEveryNodeHasStoredItUnderFaults() {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            Group group = new Group(seed);
            group.injectsFaults = true;
            group.nodes.forEach(node -> node.supportedLevels = new FeatureRange(2, 3));
            MetadataCommand command = new MetadataCommand.FinalizeUpgrade(3);
            assertThat(group.commitCommand(command).featureLevels().requiredLevel())
                    .isEqualTo(3);
            group.runUntil(() -> group.commitCommand(command).featureLevels().activeLevel() == 3);
        }
    }

    @Test
    void neverActivatesAFeatureLevelAfterANodeWasRolledBackDuringFinalization() {
        Group group = new Group(1);
        group.nodes.forEach(node -> node.supportedLevels = new FeatureRange(2, 3));
        group.commitCommand(new MetadataCommand.Rebalance(List.of(), List.of()));
        SimulatedMetadataNode rolledBack = group.nodes.get(5);
        rolledBack.supportedLevels = new FeatureRange(2, 2);
        group.resumeSteps[5] = Integer.MAX_VALUE;

        // Its last report is still recent, and claims support for level 3.
        MetadataCommand command = new MetadataCommand.FinalizeUpgrade(3);
        assertThat(group.commitCommand(command).featureLevels()).isEqualTo(new FeatureLevels(2, 3));
        assertThat(group.commitCommand(command).featureLevels()).isEqualTo(new FeatureLevels(2, 3));
        group.resumeSteps[5] = 0;
        assertThatThrownBy(() -> group.runUntil(() -> false))
                .hasMessageStartingWith("the cluster requires feature level 3, but node 6 supports 2");
        assertThat(rolledBack.snapshot.state().featureLevels()).isEqualTo(FeatureLevels.createFinalized(2));

        rolledBack.supportedLevels = new FeatureRange(2, 3);
        group.runUntil(() -> group.commitCommand(command).featureLevels().activeLevel() == 3);
    }

    @Test
    void repairsItselfAfterTheTargetOfItsMoveAndThenAVoterOfAnotherZoneHaveDied() {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            Group group = new Group(seed);
            Supplier<MetadataState> state = () -> group.nodes.get(2).snapshot.state();
            group.commitCommand(new MetadataCommand.Rebalance(List.of(), List.of(1)));
            group.runUntil(() -> state.get().layout().isMoving(METADATA_PARTITION));
            group.resumeSteps[3] = Integer.MAX_VALUE;
            group.resumeSteps[1] = Integer.MAX_VALUE;

            long version = group.commitCommand(new MetadataCommand.Rebalance(NODES.subList(0, 1), List.of(2, 4)))
                    .version();
            group.runUntil(() ->
                    state.get().version() >= version && !state.get().layout().hasReplica(METADATA_PARTITION, 2));

            assertThat(state.get().layout().getHolders(METADATA_PARTITION))
                    .extracting(NodeAddress::id)
                    .as("seed %s", seed)
                    .containsExactlyInAnyOrder(1, 3, 5);
        }
    }

    private static final class Group {
        final List<SimulatedMetadataNode> nodes = new ArrayList<>();
        /** By node index: the step from which it runs again. */
        final int[] resumeSteps = new int[NODES.size()];

        boolean injectsFaults;

        /** The node whose messages reach nobody, or 0. */
        int mutedNodeId;

        final MetadataSnapshot initialSnapshot;

        private final int seed;
        private final Random random;
        private final Map<Long, byte[]> encodingsByVersion = new HashMap<>();
        private int step;

        Group(int seed) {
            this.seed = seed;
            random = new Random(seed);
            MetadataState state = MetadataState.createInitial(new ClusterLayout(new UUID(1, 2), 6, NODES), "")
                    .withFeatureLevels(FeatureLevels.createFinalized(2));
            initialSnapshot = new MetadataSnapshot(RecoveryPoint.EMPTY, state);
            for (NodeAddress node : NODES) {
                nodes.add(new SimulatedMetadataNode(node.id(), initialSnapshot, this::recordCommittedState));
                nodes.getLast().start(random.nextLong(), 0);
            }
        }

        /** Tries the nodes at random, as a client does, until one acknowledges. */
        MetadataState commitCommand(MetadataCommand command) {
            while (true) {
                CompletableFuture<MetadataState> result =
                        nodes.get(random.nextInt(nodes.size())).service.submitCommand(command, false, Long.MAX_VALUE);
                int firstStep = step;
                runUntil(() -> step > firstStep && (result.isDone() || step > firstStep + 100));
                if (result.isDone() && !result.isCompletedExceptionally()) {
                    recordCommittedState(result.join());
                    return result.join();
                }
            }
        }

        void runUntil(BooleanSupplier condition) {
            while (!condition.getAsBoolean()) {
                if (++step > MAX_STEP_COUNT) {
                    throw new AssertionError("seed %s makes no progress".formatted(seed));
                }
                nodes.forEach(this::runNode);
            }
        }

        private void runNode(SimulatedMetadataNode node) {
            if (step < resumeSteps[node.id - 1]) {
                return;
            }
            if (injectsFaults && random.nextInt(400) == 0) {
                resumeSteps[node.id - 1] = step + random.nextInt(150);
                if (random.nextBoolean()) {
                    node.start(random.nextLong(), step * STEP_NANOS);
                }
                return;
            }
            node.runStep(step * STEP_NANOS);
            node.outputByNode.forEach((nodeId, output) -> deliverFrames(node.id, nodeId, output));
        }

        private void deliverFrames(int fromNodeId, int toNodeId, ByteWriter output) {
            ByteReader frames = new ByteReader(output.toByteArray());
            output.clear();
            while (frames.hasRemaining()) {
                ByteReader frame = new ByteReader(frames.readBytes(frames.readInt()));
                if (fromNodeId != mutedNodeId
                        && step >= resumeSteps[toNodeId - 1]
                        && !(injectsFaults && random.nextInt(10) == 0)) {
                    nodes.get(toNodeId - 1).service.receiveFrame(fromNodeId, frame, step * STEP_NANOS);
                }
            }
        }

        private void recordCommittedState(MetadataState state) {
            assertThat(nodes)
                    .as("version %s with seed %s", state.version(), seed)
                    .allMatch(node -> node.snapshot.state().featureLevels().requiredLevel()
                            >= state.featureLevels().activeLevel());
            ByteWriter writer = new ByteWriter();
            state.write(writer);
            assertThat(encodingsByVersion.computeIfAbsent(state.version(), _ -> writer.toByteArray()))
                    .as("version %s with seed %s", state.version(), seed)
                    .isEqualTo(writer.toByteArray());
        }
    }
}
