package com.nivaro.velocity.raft;

import static com.nivaro.velocity.raft.log.RecoveredLog.Condition.VERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.message.Message;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 and 2 have lost their disks. Node 3 becomes silent after the operator's command, before they have its log. */
class InterruptedLossRecoveryTest {
    private final TestGroup group = TestGroup.startGroup();

    @BeforeEach
    void pauseSurvivorDuringCopy() {
        group.commitValue(2);
        group.runForMillis(100);
        group.isMessageLost = (_, message) -> message instanceof Message.CopyResponse;
        group.getNode(3).start(VERIFIED);
        group.nodes.subList(0, 2).forEach(TestNode::startWithEmptyDisk);
        group.runForMillis(2_000);
        acceptDataLoss(3);
        group.runForMillis(100);
        group.getNode(3).isPaused = true;
        group.runForMillis(4_000);
        group.isMessageLost = (_, _) -> false;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void continuesFromTheLogOfTheSurvivor(boolean restarts) {
        assertThat(group.findOwner()).isEmpty();
        group.getNode(3).isPaused = false;
        if (restarts) {
            group.getNode(3).start(VERIFIED);
        }
        group.commitValue(3);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2, 3);
    }

    @Test
    void givesUpTheSurvivorOnlyIfTheCommandIsRepeated() {
        assertThat(group.getReplica(1).getProblem()).contains("waiting for nodes [3]");
        acceptDataLoss(3);
        group.commitValue(3);
        assertThat(group.waitForOwner().appliedValues).containsExactly(3);
    }

    private void acceptDataLoss(Integer... givenUpIds) {
        group.nodes.subList(0, 2).forEach(node -> node.replica.acceptDataLoss(Set.of(givenUpIds)));
    }
}
