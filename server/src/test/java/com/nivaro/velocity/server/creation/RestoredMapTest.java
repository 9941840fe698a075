package com.nivaro.velocity.server.creation;

import static com.nivaro.velocity.server.InProcessCluster.NODE_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.creation.BootstrapStep.Kind;
import com.nivaro.velocity.server.creation.BootstrapStep.RestoreAnswer;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three restored nodes whose rounds overlap. Node 2 takes node 1 for an empty one, and so does not wait for it. */
final class RestoredMapTest {
    private final Map<Integer, RestoredMap> maps = new HashMap<>();
    private final Map<Integer, RestoreLock> locks = new HashMap<>();

    @BeforeEach
    void writeProposals(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            for (int nodeId : NODE_IDS) {
                NodeConfig config = cluster.loadConfig(nodeId);
                Files.createDirectories(config.dataDirectory());
                maps.put(nodeId, new RestoredMap(config));
                maps.get(nodeId)
                        .writeProposal(new MetadataSnapshot(RecoveryPoint.EMPTY, config.createInitialMetadata()));
                locks.put(nodeId, new RestoreLock());
            }
        }
    }

    @Test
    void letsOnlyOneOfTwoEligibleNodesChooseTheId() throws IOException {
        MetadataState winner = runRound(2, Set.of(2, 3));

        assertThat(winner).isNotNull();
        assertThat(listVerifiedIds(winner)).containsExactly(2, 3);
        assertThat(getId(runRound(1, Set.of(1, 2, 3)))).isEqualTo(getId(winner));
        assertThat(listVerifiedIds(winner)).containsExactly(1, 2, 3);
    }

    @Test
    void continuesAfterFailedAttempts() throws IOException {
        assertThat(runRound(2, Set.of(3))).isNull();
        assertThat(runRound(1, Set.of(1))).isNull();
        assertThat(runRound(2, Set.of())).isNull();
        assertThat(runRound(1, Set.of(1, 3))).isNotNull();
    }

    /** Here node 2 does wait for node 1. The test moves the start of that wait back, instead of sleeping. */
    @Test
    void continuesWithTheIdOfAStoppedHolderInTheFirstRoundAfterTenSeconds() throws Exception {
        MetadataState first = runRound(1, Set.of(1, 2));
        Field eligibleSince = RestoredMap.class.getDeclaredField("eligibleSinceNanos");
        eligibleSince.setAccessible(true);
        eligibleSince.setLong(maps.get(2), MonotonicClock.nanoTime() - TimeUnit.SECONDS.toNanos(10) - 1);

        MetadataState second = maps.get(2).findWinningProposal((node, step) -> {
            requireDelivery(node.id() != 1);
            return runStep(2, node, step, Set.of(2, 3));
        });

        assertThat(second).as("the proposal after an absence of 10 s").isNotNull();
        assertThat(getId(second)).isEqualTo(getId(first));
    }

    /** Nodes 1 and 3 may have acknowledged writes, of which node 2 knows nothing. */
    @Test
    void needsEveryNodeAndANewIdAfterALockedNodeWasRestoredAgain() throws IOException {
        MetadataState first = runRound(1, Set.of(1, 2, 3));
        locks.put(3, new RestoreLock());

        assertThat(runRound(2, Set.of(2, 3))).isNull();
        assertThat(listVerifiedIds(first)).containsExactly(1, 2);

        assertThat(getId(runRound(1, Set.of(1, 2, 3)))).isNotEqualTo(getId(first));
        assertThat(listVerifiedIds(first)).isEmpty();
    }

    @Test
    void choosesOneIdWhicheverRequestsAndRepliesAreLost() throws IOException {
        for (int seed = 0; seed < 100; seed++) {
            Map<Integer, Random> randomByNodeId = new HashMap<>();
            for (int nodeId : NODE_IDS) {
                locks.put(nodeId, new RestoreLock());
                randomByNodeId.put(nodeId, new Random(3L * seed + nodeId));
            }
            Set<UUID> chosenIds = new HashSet<>();
            for (int round = 0; round < 6; round++) {
                int senderId = round % 3 + 1;
                MetadataState state = maps.get(senderId).findWinningProposal((node, step) -> {
                    int outcome = randomByNodeId.get(node.id()).nextInt(8);
                    requireDelivery(outcome != 0);
                    RestoreReply reply = runStep(senderId, node, step, Set.copyOf(NODE_IDS));
                    requireDelivery(outcome != 1);
                    return reply;
                });
                if (state != null) {
                    chosenIds.add(getId(state));
                }
            }
            chosenIds.add(getId(runRound(2, Set.of(2, 3))));
            assertThat(chosenIds).as("the ids with seed=%s", seed).hasSize(1);
        }
    }

    private List<Integer> listVerifiedIds(MetadataState state) {
        return NODE_IDS.stream()
                .filter(nodeId -> locks.get(nodeId).isOriginOf(state))
                .toList();
    }

    private static UUID getId(MetadataState state) {
        return state.layout().getClusterId();
    }

    /** Every node answers the first step, and only {@code lockedIds} the others. */
    private MetadataState runRound(int senderId, Set<Integer> lockedIds) throws IOException {
        return maps.get(senderId).findWinningProposal((node, step) -> runStep(senderId, node, step, lockedIds));
    }

    private synchronized RestoreReply runStep(
            int senderId, NodeAddress node, BootstrapStep step, Set<Integer> lockedIds) {
        boolean isQuery = step.kind() == Kind.QUERY;
        requireDelivery(isQuery || lockedIds.contains(node.id()));
        return locks.get(node.id())
                .runStep(step, isQuery && node.id() < senderId ? RestoreAnswer.NOT_RESTORED : RestoreAnswer.RESTORED);
    }

    private static void requireDelivery(boolean isDelivered) {
        if (!isDelivered) {
            throw new VelocityException(ErrorCode.NO_QUORUM, "the node does not answer");
        }
    }
}
