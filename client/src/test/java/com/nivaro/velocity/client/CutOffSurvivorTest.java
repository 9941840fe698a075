package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.NodeState;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Node 1 gets no input from a node that shares its partitions. */
class CutOffSurvivorTest extends FakeClusterFixture {
    private final AtomicInteger acceptanceCount = new AtomicInteger();

    @Test
    void acceptsNoDataLossWhileASurvivorAnswersOnlyTheClient() {
        cluster.handler = this::answerRequest;

        assertThat(catchThrowable(() -> client.acceptDataLoss(1)))
                .as("the refusal while node 3 answers")
                .isInstanceOf(VelocityException.class)
                .hasMessageContaining("nodes [3] are running");
        assertThat(acceptanceCount).hasValue(0);
    }

    @Test
    void waitsForTheLinkOfANodeThatHasJustStarted() {
        AtomicInteger statusCount = new AtomicInteger();
        cluster.handler = request -> {
            if (request.nodeId() == 1 && request.type() == FrameType.STATUS && statusCount.incrementAndGet() > 2) {
                request.answerStatus(NodeAddress.NO_NODE);
            } else {
                answerRequest(request);
            }
        };

        client.acceptDataLoss(1);

        assertThat(acceptanceCount).hasValue(FakeCluster.PARTITION_COUNT + 1);
    }

    @Test
    void remembersASurvivorThatStopsAnsweringDuringTheCheck() {
        replaceClient(cluster.createBuilder().timeout(Duration.ofSeconds(2)));
        AtomicInteger statusCount = new AtomicInteger();
        cluster.handler = request -> {
            if (request.nodeId() != 3 || statusCount.incrementAndGet() <= 2) {
                answerRequest(request);
            }
        };

        assertThat(catchThrowable(() -> client.acceptDataLoss(1))).hasMessageContaining("nodes [3] are running");
        assertThat(acceptanceCount).hasValue(0);
    }

    @Test
    void acceptsDataLossAfterTheStatusOfASilentNodeHasTimedOut() {
        replaceClient(cluster.createBuilder().timeout(Duration.ofSeconds(2)));
        cluster.handler = request -> {
            if (request.nodeId() != 3) {
                answerRequest(request);
            }
        };

        client.acceptDataLoss(1);

        assertThat(acceptanceCount).hasValue(FakeCluster.PARTITION_COUNT + 1);
    }

    @Test
    void findsASurvivorThatOnlyAMapAnnouncedDuringTheCheckLists() {
        FakeNode survivor = new FakeNode(cluster, 4);
        try {
            ClusterLayout newerLayout = cluster.layout
                    .withNode(survivor.getAddress(), NodeState.ACTIVE)
                    .withTargetReplica(0, 4, 0);
            survivor.start();
            cluster.handler = request -> {
                if (request.nodeId() == 2) {
                    cluster.layout = newerLayout;
                    cluster.getNode(2).announceLayout();
                }
                request.answerStatus(4);
            };

            assertFailure(client.acceptDataLossAsync(1), ErrorCode.NO_QUORUM, "nodes [4] are running");
        } finally {
            survivor.close();
        }
    }

    private void answerRequest(FakeRequest request) {
        if (request.type() == FrameType.ACCEPT_DATA_LOSS) {
            acceptanceCount.incrementAndGet();
            request.answer(writer -> {});
        } else {
            request.answerStatus(3);
        }
    }
}
