package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
    @Test
    void reliesOnCurrentOwnerWhoseMoveWaitsForItsTarget() {
        String progress = "moving to node 8, which has 0 of 25143 log entries";
        assertThat(canRelyOnOwner(progress, 10)).isTrue();
        assertThat(canRelyOnOwner(progress, 5000)).isFalse();
        assertThat(canRelyOnOwner("the node is stopping", 10)).isFalse();
    }

    private static boolean canRelyOnOwner(String problem, long stalenessMillis) {
        var owner = new ClusterStatus.Replica(1, "owner", 3, 100, stalenessMillis, problem);
        return new ClusterStatus.Partition(0, 1, 3, List.of(owner)).canRelyOnReplica(1);
    }
}
