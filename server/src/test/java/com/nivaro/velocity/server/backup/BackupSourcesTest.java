package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.ClusterStatus;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    private int chooseNode() throws IOException {
        List<ClusterStatus.Replica> replicas = Stream.of(1, 2, 3)
                .map(nodeId -> new ClusterStatus.Replica(nodeId, nodeId == 1 ? "owner" : "follower", 1, 1, 0, ""))
                .toList();
        return sources.chooseNodes(List.of(new ClusterStatus.Partition(0, 1, 1, replicas)), List.of(PREVIOUS_NODE_ID))
                .getFirst();
    }
}
