package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.ShardStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A healthy cluster can lose any one zone. No replica in these tests reports a problem of its own. */
class HealthTest extends FakeClusterFixture {
    private String ownerProblem = "";

    @Test
    void isHealthyOnlyIfEveryReplicaIsCurrentAndEveryNodeIsReady() {
        assertThat(listProblems(0, 0)).isEmpty();
        assertThat(listProblems(-1, 0)).singleElement().asString().contains("node 3", "not current");
        assertThat(listProblems(1_500, 0)).singleElement().asString().contains("node 3", "not current");
        assertThat(listProblems(0, 1)).containsExactly("node 3 is not ready yet");
    }

    @ParameterizedTest
    @CsvSource({
        "is_stopping, 1, is stopping",
        "is_short_of_disk, 1, free disk",
        "is_disk_stalled, 1, cannot sync",
        "is_short_of_memory, 1, memory_budget",
        "clock_offset_ms, -60000, clock",
        "unreachable_node_2, 1, no input from node 2"
    })
    void namesANodeWithWhichTheOtherZoneCannotServe(String counter, long value, String expectedText) {
        ClusterStatus status = getStatus(0, Map.of(3, Map.of(counter, value)));
        assertThat(status.problems()).singleElement().asString().contains("node 3", expectedText);
        assertThat(findObstacles(status, 1)).singleElement().asString().contains("node 3", expectedText);
        assertThat(findObstacles(status, 3)).isEmpty();
        assertThat(findObstacles(status, 2).isEmpty()).isEqualTo(counter.equals("unreachable_node_2"));
    }

    @Test
    void namesTwoClocksThatDisagreeOnlyWithEachOther() {
        ClusterStatus status =
                getStatus(0, Map.of(2, Map.of("clock_offset_ms", -700L), 3, Map.of("clock_offset_ms", 600L)));
        assertThat(status.problems()).singleElement().asString().contains("node 2", "node 3", "1300 ms");
        assertThat(findObstacles(status, 1)).isNotEmpty();
        assertThat(findObstacles(status, 2)).isEmpty();
    }

    @Test
    void namesTheNodeWhoseCredentialsDiffer() {
        Map<String, Long> revoked = Map.of("credentials_digest", 7L);
        ClusterStatus status = getStatus(0, Map.of(1, revoked, 2, revoked, 3, Map.of("credentials_digest", 8L)));
        assertThat(status.problems()).singleElement().asString().contains("credentials", "nodes [1, 2]", "nodes [3]");
    }

    @Test
    void reportsRefusedDecisionsWithoutForbiddingAStop() {
        ClusterStatus status = getStatus(0, Map.of(1, Map.of("refusing_partition_count", 2L)));
        assertThat(status.problems()).singleElement().asString().startsWith("2 partition(s) refuse decisions");
        assertThat(findObstacles(status, 1)).isEmpty();
    }

    @Test
    void reportsALaggingReplicaDuringAMove() {
        ownerProblem = ShardStatus.MOVE_PROGRESS_PREFIX + "4";
        assertThat(listProblems(-1, 0)).anyMatch(problem -> problem.contains("not current"));
    }

    @Test
    void failsWithoutTheRoleToReadTheStatus() {
        cluster.handler = request -> request.refuse(ErrorCode.FORBIDDEN);
        assertFailure(client.getStatusAsync(), ErrorCode.FORBIDDEN);
    }

    private List<String> findObstacles(ClusterStatus status, int nodeId) {
        return new StopSafety(client.getLayout(), status).findObstacles(List.of(nodeId));
    }

    /** The arguments describe node 3. */
    private List<String> listProblems(long stalenessMillis, long isUnready) {
        return getStatus(stalenessMillis, Map.of(3, Map.of("is_unready", isUnready)))
                .problems();
    }

    private ClusterStatus getStatus(long stalenessMillis, Map<Integer, Map<String, Long>> countersByNodeId) {
        ClusterLayout layout = client.getLayout();
        cluster.handler =
                request -> request.answer(new ShardStatus(
                        layout.streamGroups()
                                .filter(partition -> request.shardIndex() == 0)
                                .mapToObj(partition -> new ShardStatus.Replica(
                                        partition,
                                        request.nodeId() == 1 ? "owner" : "follower",
                                        1,
                                        1,
                                        0,
                                        request.nodeId() == 3 ? stalenessMillis : 0,
                                        request.nodeId() == 1 ? ownerProblem : ""))
                                .toList(),
                        request.shardIndex() == 0
                                ? countersByNodeId.getOrDefault(request.nodeId(), Map.of())
                                : Map.of())::write);
        return client.getStatus();
    }
}
