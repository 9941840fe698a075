package com.nivaro.velocity.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.quorum.Member;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Groups in which every fsync or message is slow, as on machines that are short of CPU or I/O. */
class SlowGroupTest {
    @ParameterizedTest
    @CsvSource({"250, 0", "400, 0", "2000, 0", "0, 120", "0, 400", "250, 250"})
    void commitsAfterARebootOfAllReplicasInTimeProportionalToTheDelays(int syncDelayMillis, int messageDelayMillis) {
        TestGroup group = TestGroup.startGroup();
        setDelays(group, syncDelayMillis, messageDelayMillis);
        assertThat(rebootAndAwaitCommit(group)).isLessThan(20 * (syncDelayMillis + messageDelayMillis));

        long epoch = group.highestOwnedEpoch;
        group.runForMillis(30_000);
        group.commitValue(2);
        assertThat(group.highestOwnedEpoch).isEqualTo(epoch);
    }

    @Test
    void restoresTheElectionTimeoutOnceAnOwnerIsStable() {
        TestGroup group = TestGroup.startGroup();
        setDelays(group, 0, 400);
        rebootAndAwaitCommit(group);
        setDelays(group, 0, 0);
        group.runForMillis(20_000);

        group.waitForOwner().isRunning = false;
        assertThat(group.waitUntil(() -> group.findOwner().isPresent())).isLessThan(300);
    }

    @ParameterizedTest
    @CsvSource({"75, 50", "150, 0", "150, 50", "300, 50"})
    void keepsTheOwnerWhenAFollowerFails(int messageDelayMillis, int detectionSkewMillis) {
        TestGroup group = TestGroup.startGroup();
        for (int delayMillis = 0; delayMillis <= messageDelayMillis; delayMillis++) {
            setDelays(group, 0, delayMillis);
            group.runForMillis(10);
        }
        long epoch = group.highestOwnedEpoch;

        group.getNode(3).isRunning = false;
        group.runForMillis(messageDelayMillis + 250);
        group.getNode(1).isPeerReachable = nodeId -> nodeId != 3;
        group.runForMillis(detectionSkewMillis);
        group.getNode(2).isPeerReachable = nodeId -> nodeId != 3;
        group.runForMillis(5_000);

        group.commitValue(2);
        assertThat(group.highestOwnedEpoch).isEqualTo(epoch);
    }

    @Test
    void handsOverIfOnlyTheOwnerCannotReachAFollower() {
        TestGroup group = TestGroup.startGroup();
        setDelays(group, 0, 150);
        group.runForMillis(1_000);
        assertThat(group.waitForOwner().id).isEqualTo(1);

        group.getNode(1).isPeerReachable = nodeId -> nodeId != 3;

        assertThat(group.waitUntil(() -> !group.getReplica(1).canPropose())).isLessThan(500);
        group.runForMillis(10_000);
        assertThat(group.waitForOwner().id).isNotEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"150, 0", "0, 60"})
    void replacesAVoterUnderContinuousWrites(int syncDelayMillis, int messageDelayMillis) {
        TestGroup group = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c", "c");
        group.commitValue(1);
        setDelays(group, syncDelayMillis, messageDelayMillis);
        proposeForMillis(group, 1_000);

        List<Member> targetVoters = List.of(new Member(1, "a"), new Member(2, "b"), new Member(4, "c"));
        group.membership = new Membership(group.membership.voters(), 0, targetVoters, 5, List.of(1, 2, 3, 4), 1);
        group.getNode(4).startWithEmptyDisk();
        group.nodes.forEach(node -> node.replica.setMembership(group.membership));
        proposeForMillis(group, 5_000);
        assertThat(group.getReplica(1).getVoterIds()).containsExactly(1, 2, 4);
    }

    private static void setDelays(TestGroup group, int syncDelayMillis, int messageDelayMillis) {
        group.nodes.forEach(node -> node.syncDelayMillis = syncDelayMillis);
        group.messageDelayMillis = messageDelayMillis;
    }

    /** Returns the simulated milliseconds until every replica has applied the log again. */
    private static int rebootAndAwaitCommit(TestGroup group) {
        group.nodes.forEach(TestNode::reboot);
        return group.waitUntil(() -> group.nodes.stream().noneMatch(node -> node.appliedValues.isEmpty()));
    }

    private static void proposeForMillis(TestGroup group, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5) {
            group.proposeValue(2);
            group.runForMillis(5);
        }
    }
}
