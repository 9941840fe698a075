package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeState;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The client's routes while replicas move to node 4, in the zone of node 1. */
class LayoutChangeTest extends FakeClusterFixture {
    private final FakeNode newNode = new FakeNode(cluster, 4);

    @AfterEach
    void closeNewNode() {
        newNode.close();
    }

    @Test
    void keepsTheOutcomeUnknownWhenAnUnansweredOwnerLeavesTheMap() throws Exception {
        CompletableFuture<AppendResult> future = client.appendAsync(
                STREAM, FakeCluster.createEvent(), AppendOptions.DEFAULTS.withTimeout(SHORT_TIMEOUT.multipliedBy(5)));
        cluster.takeRequest(FrameType.APPEND, 1);
        cluster.handler = request -> request.refuse(ErrorCode.NOT_OWNER);
        moveReplicasToNewNode();
        cluster.getNode(2).announceLayout();
        assertFailure(future, ErrorCode.OUTCOME_UNKNOWN);
        assertThat(client.getLayout().findNode(1)).isNull();
    }

    @Test
    void returnsToItsSeedsWhenEveryKnownNodeIsGone() throws Exception {
        replaceClient(cluster.createBuilder()
                .servers("127.0.0.1:%s,127.0.0.1:%s"
                        .formatted(
                                cluster.getNode(2).getAddress().port(),
                                newNode.getAddress().port())));
        List.of(1, 2, 3).forEach(nodeId -> cluster.getNode(nodeId).close());
        moveReplicasToNewNode();
        CompletableFuture<AppendResult> future = startAppend();
        FakeRequest request = cluster.takeRequest(FrameType.APPEND, 4);
        assertThat(request.shardIndex()).isEqualTo(1);
        request.answerAppend(9);
        assertThat(future.get().position().offset()).isEqualTo(9);
    }

    private void moveReplicasToNewNode() {
        ClusterLayout layout = cluster.layout.withNode(newNode.getAddress(), NodeState.ACTIVE);
        for (int partition : layout.streamGroups().toArray()) {
            layout = layout.withTargetReplica(partition, 4, 1).withCompletedMove(partition);
        }
        cluster.layout = layout.withoutNode(1);
        cluster.owners.replaceAll((partition, owner) -> new PartitionOwner(partition, 4, 2));
        newNode.start();
    }
}
