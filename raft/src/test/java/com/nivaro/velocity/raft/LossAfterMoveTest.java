package com.nivaro.velocity.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.message.Message;
import com.nivaro.velocity.raft.quorum.Member;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 1 and 2 return with disks from before node 4 replaced node 3. Node 4 pauses before they have its log. */
class LossAfterMoveTest {
    private static final List<Member> TARGET = List.of(new Member(1, "a"), new Member(2, "b"), new Member(4, "c"));

    private final TestGroup group = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c", "c");

    @BeforeEach
    void pauseSurvivorDuringCopy() {
        group.getNode(4).startWithEmptyDisk();
        group.commitValue(1);
        group.runForMillis(100);
        List<Runnable> copies =
                List.of(group.getNode(1).copyDisk(), group.getNode(2).copyDisk());
        Membership initial = group.membership;
        setMembership(new Membership(initial.voters(), 0, TARGET, 5, List.of(1, 2, 3, 4), 1));
        group.waitUntil(() -> group.getReplica(4).getCompletedTargetVersion() == 5);
        setMembership(new Membership(TARGET, 5, TARGET, 5, List.of(1, 2, 4), 1));
        group.getNode(3).isPaused = true;
        group.commitValue(2);
        group.runForMillis(100);

        group.isMessageLost = (_, message) -> message instanceof Message.CopyResponse;
        Membership current = group.membership;
        group.membership = initial;
        copies.forEach(Runnable::run);
        setMembership(current);
        group.runForMillis(2_000);
        acceptDataLoss(4);
        group.runForMillis(100);
        group.getNode(4).isPaused = true;
        group.runForMillis(4_000);
        group.isMessageLost = (_, _) -> false;
    }

    @Test
    void continuesFromTheLogOfTheSurvivor() {
        group.getNode(4).isPaused = false;
        group.commitValue(3);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2, 3);
    }

    @Test
    void givesUpTheSurvivorOnlyIfTheCommandIsRepeated() {
        assertThat(group.getReplica(1).getProblem()).contains("waiting for nodes [4]", "--give-up 4`");
        acceptDataLoss(4);
        group.commitValue(3);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 3);
    }

    private void setMembership(Membership membership) {
        group.membership = membership;
        group.nodes.forEach(node -> node.replica.setMembership(membership));
    }

    private void acceptDataLoss(Integer... givenUpIds) {
        group.nodes.subList(0, 2).forEach(node -> node.replica.acceptDataLoss(Set.of(givenUpIds)));
    }
}
