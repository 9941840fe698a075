package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ShardStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A healthy cluster can lose any one zone. No replica in these tests reports a problem of its own. */
class HealthTest extends FakeClusterFixture {
    @Test
    void isHealthyOnlyIfEveryReplicaIsCurrentAndEveryNodeIsReady() {
        assertThat(listProblems(0, 0)).isEmpty();
        assertThat(listProblems(-1, 0)).singleElement().asString().contains("node 3", "not current");
        assertThat(listProblems(1_500, 0)).singleElement().asString().contains("node 3", "not current");
        assertThat(listProblems(0, 1)).containsExactly("node 3 is not ready yet");
    }

    /** The arguments describe node 3. */
    private List<String> listProblems(long stalenessMillis, long isUnready) {
        ClusterLayout layout = client.getLayout();
        cluster.handler = request -> request.answer(new ShardStatus(
                layout.streamGroups()
                        .filter(partition -> request.shardIndex() == 0)
                        .mapToObj(partition -> new ShardStatus.Replica(
                                partition,
                                request.nodeId() == 1 ? "owner" : "follower",
                                1,
                                1,
                                0,
                                request.nodeId() == 3 ? stalenessMillis : 0,
                                ""))
                        .toList(),
                Map.of("is_unready", request.nodeId() == 3 ? isUnready : 0))::write);
        return client.getStatus().problems();
    }
}
