package com.nivaro.velocity.raft.verification;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.TestGroup;
import com.nivaro.velocity.raft.TestNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointRepairTest {
    private final TestGroup group = TestGroup.startGroup();

    @Test
    void repairsTwoDamagedReplicasInTurnFromTheIntactOneWhileTheyKeepVoting() {
        List<TestNode> damagedNodes = group.nodes.subList(0, 2);
        damagedNodes.forEach(node -> node.hasDamagedCheckpoint = true);
        for (int value = 2; value <= 3; value++) {
            group.waitUntil(() -> !listFetchingNodes().isEmpty());
            group.runForMillis(2_000);
            assertThat(listFetchingNodes()).hasSize(1);
            TestNode node = listFetchingNodes().getFirst();
            assertThat(node.fetchSourceId).isEqualTo(3);

            group.isolateNode(3 - node.id);
            group.commitValue(value);
            group.healLinks();
            node.fetchSourceId = 0;
            node.hasDamagedCheckpoint = false;
            node.replica.installCheckpoint(group.getReplica(3).getAppliedPoint(), group.nowNanos);
        }
        assertThat(damagedNodes).noneMatch(node -> node.hasDamagedCheckpoint);
    }

    @Test
    void repairsNothingWhileAReplicaIsDownOrAllAreDamaged() {
        group.isolateNode(3);
        group.runForMillis(500);
        group.getNode(2).hasDamagedCheckpoint = true;
        group.runForMillis(2_000);
        group.nodes.forEach(node -> node.hasDamagedCheckpoint = true);
        group.healLinks();
        group.runForMillis(2_000);
        assertThat(listFetchingNodes()).isEmpty();
        assertThat(group.getReplica(2).getProblem()).contains("damaged");
        group.commitValue(2);
    }

    private List<TestNode> listFetchingNodes() {
        return group.nodes.stream().filter(node -> node.fetchSourceId != 0).toList();
    }
}
