package com.nivaro.velocity.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.protocol.NodeState;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class UpgradeStatusTest {
    @Test
    void namesTheNodesThatPreventFinalization() {
        UpgradeStatus status =
                new UpgradeStatus(FeatureLevels.FIRST, List.of(createNode(1, 2), createNode(2, 1), createNode(3, 0)));

        assertThat(status.createOutput().text())
                .endsWith("level 2 needs nodes [2, 3] to run the new release. A rollback is still possible\n");
        assertThat(status.createOutput().json()).contains("\"can_finalize\":false");
        assertThatThrownBy(status::requireReachableNodes).hasMessageStartingWith("nodes [3] do not report");
    }

    @Test
    void asksToRepeatAnInterruptedFinalization() {
        UpgradeStatus status = new UpgradeStatus(new FeatureLevels(1, 2), List.of(createNode(1, 2), createNode(2, 2)));

        assertThat(status.createOutput().text())
                .endsWith(
                        "`velocity upgrade finalize` activates level 2. Finalization has begun, so no rollback is possible\n");
        assertThat(status.createOutput().json()).contains("\"can_finalize\":true");
    }

    /** A {@code maxLevel} of 0 makes the node unreachable. */
    private static ClusterStatus.Node createNode(int nodeId, long maxLevel) {
        Map<String, Long> counters = maxLevel == 0
                ? Map.of()
                : Map.of(FeatureRange.MIN_LEVEL_COUNTER, 1L, FeatureRange.MAX_LEVEL_COUNTER, maxLevel);
        return new ClusterStatus.Node(nodeId, "a", "host:1", NodeState.ACTIVE, maxLevel > 0, counters);
    }
}
