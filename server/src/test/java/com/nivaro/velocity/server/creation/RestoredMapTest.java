package com.nivaro.velocity.server.creation;

import static com.nivaro.velocity.server.InProcessCluster.NODE_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.creation.FoundingStep.Kind;
import com.nivaro.velocity.server.creation.FoundingStep.RestoreAnswer;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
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
        assertThat(runRound(1, Set.of(1, 2, 3))).isNull();
        assertThat(NODE_IDS)
                .filteredOn(nodeId -> locks.get(nodeId).isOriginOf(winner))
                .containsExactly(2, 3);
    }

    @Test
    void releasesTheLocksOfAFailedAttempt() throws IOException {
        assertThat(runRound(2, Set.of(3))).isNull();
        assertThat(runRound(1, Set.of(1))).isNull();
        assertThat(runRound(1, Set.of(1, 3))).isNull();
        assertThat(runRound(2, Set.of())).isNull();
        assertThat(runRound(1, Set.of(1, 3))).isNotNull();
    }

    /** Every node answers the first step, and only {@code lockedIds} the second. */
    private MetadataState runRound(int senderId, Set<Integer> lockedIds) throws IOException {
        return maps.get(senderId).findWinningProposal((node, step) -> runStep(senderId, node, step, lockedIds).code);
    }

    private synchronized RestoreAnswer runStep(
            int senderId, NodeAddress node, FoundingStep step, Set<Integer> lockedIds) {
        RestoreLock lock = locks.get(node.id());
        if (step.kind() == Kind.UNLOCK) {
            lock.release(senderId, step.incarnation());
            return node.id() < senderId ? RestoreAnswer.NOT_RESTORED : RestoreAnswer.RESTORED;
        }
        if (!lockedIds.contains(node.id())) {
            throw new VelocityException(ErrorCode.NO_QUORUM, "node %s does not answer".formatted(node.id()));
        }
        return lock.tryAcquire(senderId, step.incarnation()) ? RestoreAnswer.RESTORED : RestoreAnswer.REFUSED;
    }
}
