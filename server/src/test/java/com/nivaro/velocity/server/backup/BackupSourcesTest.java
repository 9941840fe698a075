package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.NodeState;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class BackupSourcesTest {
    private static final int PREVIOUS_NODE_ID = 2;

    private final BackupSources sources = new BackupSources();

    @Test
    void leavesASourceAtOnceIfItHangs() throws IOException {
        sources.recordFailure(PREVIOUS_NODE_ID, new TimeoutException());
        assertThat(chooseNode()).isEqualTo(3);
        sources.recordDamage(0, 3);
        assertThat(chooseNode()).isEqualTo(1);
    }

    @Test
    void keepsASourceThroughOneLostConnection() throws IOException {
        sources.recordFailure(PREVIOUS_NODE_ID, new EOFException());
        assertThat(chooseNode()).isEqualTo(PREVIOUS_NODE_ID);
        sources.recordFailure(PREVIOUS_NODE_ID, new EOFException());
        assertThat(chooseNode()).isEqualTo(3);
    }

    @Test
    void leavesEverySourceThatHasNotAnsweredAtTheTimeout() throws IOException {
        Map<Integer, CompletableFuture<Long>> answerByNodeId = new LinkedHashMap<>();
        answerByNodeId.put(5, new CompletableFuture<>());
        answerByNodeId.put(PREVIOUS_NODE_ID, new CompletableFuture<>());
        answerByNodeId.put(3, CompletableFuture.completedFuture(1L));

        assertThatThrownBy(() -> sources.waitForStep(answerByNodeId, Duration.ZERO))
                .isInstanceOf(TimeoutException.class);

        assertThat(chooseNode()).isEqualTo(3);
    }

    @Test
    void keepsASourceWhoseOtherPartitionsMoveAway() throws IOException {
        ClusterLayout layout = new ClusterLayout(
                        UUID.randomUUID(),
                        3,
                        Stream.of(1, 2, 3)
                                .map(id -> new NodeAddress(id, "zone-" + id, "host", id))
                                .toList())
                .withNode(new NodeAddress(5, "zone-2", "host", 5), NodeState.ACTIVE);
        List<Integer> nodeIds = new ArrayList<>(Collections.nCopies(3, PREVIOUS_NODE_ID));
        for (int partition : List.of(1, 2)) {
            sources.beginAttempt(layout.getVersion(), List.copyOf(nodeIds));
            sources.recordFailure(PREVIOUS_NODE_ID, new EOFException());
            layout = layout.withTargetReplica(partition, 5, 0).withCompletedMove(partition);
            assertThat(sources.forgetMovedSources(layout)).isTrue();
            nodeIds.set(partition, 5);
        }
        assertThat(chooseNode()).isEqualTo(PREVIOUS_NODE_ID);

        sources.beginAttempt(layout.getVersion(), nodeIds);
        assertThat(sources.forgetMovedSources(layout.withTargetReplica(0, 5, 0)))
                .isFalse();
    }

    private int chooseNode() throws IOException {
        List<ClusterStatus.Replica> replicas = Stream.of(1, 2, 3)
                .map(nodeId -> new ClusterStatus.Replica(nodeId, nodeId == 1 ? "owner" : "follower", 1, 1, 0, ""))
                .toList();
        return sources.chooseNodes(List.of(new ClusterStatus.Partition(0, 1, 1, replicas)), List.of(PREVIOUS_NODE_ID))
                .getFirst();
    }
}
