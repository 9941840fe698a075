package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.LossCommand;
import com.nivaro.velocity.protocol.NodeState;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** Node 1 gets no input from a node that shares its partitions. */
class CutOffSurvivorTest extends FakeClusterFixture {
    private final List<Set<Integer>> givenUpIdsOfRequests = new CopyOnWriteArrayList<>();

    @Test
    void refusesToGiveUpASurvivorThatAnswersOnlyTheClient() {
        cluster.handler = this::answerRequest;

        assertFailure(client.acceptDataLossAsync(1, Set.of(3)), ErrorCode.NO_QUORUM, "nodes [3] are running");
        assertThat(givenUpIdsOfRequests).isEmpty();
    }

    @Test
    void givesUpNoNodeByDefault() {
        cluster.handler = this::answerRequest;

        client.acceptDataLoss(1);

        assertThat(givenUpIdsOfRequests)
                .hasSize(FakeCluster.PARTITION_COUNT + 1)
                .allMatch(Set::isEmpty);
    }

    @Test
    void givesUpASilentNodeAfterItsStatusHasTimedOut() {
        replaceClient(cluster.createBuilder().timeout(Duration.ofSeconds(2)));
        cluster.handler = request -> {
            if (request.nodeId() != 3) {
                answerRequest(request);
            }
        };

        client.acceptDataLoss(1, Set.of(3));

        assertThat(givenUpIdsOfRequests)
                .hasSize(FakeCluster.PARTITION_COUNT + 1)
                .allMatch(Set.of(3)::equals);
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
                answerRequest(request);
            };

            assertFailure(client.acceptDataLossAsync(1, Set.of(4)), ErrorCode.NO_QUORUM, "nodes [4] are running");
        } finally {
            survivor.close();
        }
    }

    private void answerRequest(FakeRequest request) {
        if (request.type() == FrameType.ACCEPT_DATA_LOSS) {
            givenUpIdsOfRequests.add(LossCommand.readGivenUpNodeIds(new ByteReader(request.body())));
            request.answer(writer -> {});
        } else {
            Map<String, Long> counters = Map.of(
                    FeatureRange.MAX_LEVEL_COUNTER,
                    (long) FeatureRange.THIRD_LEVEL,
                    NodeConditions.UNREACHABLE_NODE_PREFIX + 3,
                    1L);
            request.answer(new ShardStatus(List.of(), counters)::write);
        }
    }
}
