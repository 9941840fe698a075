package com.nivaro.velocity.raft.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.RaftReplica;
import com.nivaro.velocity.raft.TestGroup;
import com.nivaro.velocity.raft.TestNode;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.log.ConfigurationEntries;
import com.nivaro.velocity.raft.log.ConfigurationHistory;
import com.nivaro.velocity.raft.log.EntryBatch;
import com.nivaro.velocity.raft.log.EntryType;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RaftLog;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.raft.log.WriteTracker;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rules of a membership change whose windows are too narrow for random faults. */
class MembershipTest {
    private static final List<Member> ALL = List.of(new Member(1, "a"), new Member(2, "b"), new Member(3, "c"));
    private static final List<Member> PAIR = ALL.subList(0, 2);
    private static final List<Integer> ALL_IDS = List.of(1, 2, 3);

    @Test
    void promotesALearnerOnlyOnceItKnowsTheTarget() {
        TestGroup group = startGroupWithLearner();
        Membership target = new Membership(PAIR, 0, ALL, 5, ALL_IDS, 1);
        group.getReplica(1).setMembership(target);
        group.getReplica(2).setMembership(target);
        group.runForMillis(300);
        assertThat(group.getReplica(1).getVoterIds()).containsExactly(1, 2);
        assertThat(group.getReplica(1).getProblem()).startsWith("moving to node 3");

        group.getReplica(3).setMembership(target);
        group.waitUntil(() -> group.getReplica(3).getCompletedTargetVersion() == 5);
        assertThat(group.getReplica(3).getVoterIds()).isEqualTo(ALL_IDS);
    }

    @Test
    void verifiesNoLearnerThroughAnOwnerWithoutAMajority() {
        TestGroup group = startGroupWithLearner();
        group.isolateNode(2);
        group.runForMillis(5);
        group.getNode(3).startWithEmptyDisk();
        group.runForMillis(150);
        assertThat(group.getNode(3).appliedValues).containsExactly(1);
        assertThat(group.getNode(3).isMarkedVerified).isFalse();

        group.healLinks();
        group.waitUntil(() -> group.getNode(3).isMarkedVerified);
    }

    @Test
    void verifiesAVoterOnlyInANewEpochWhileAPeerKnowsOfAChange() {
        TestGroup group = TestGroup.startGroup();
        group.getReplica(3).setMembership(new Membership(ALL, 0, PAIR, 5, ALL_IDS, 1));
        group.getNode(2).startWithEmptyDisk();
        group.waitUntil(() -> group.getNode(2).isMarkedVerified);

        assertThat(group.nodes).allMatch(node -> node.replica.getEpoch() > 1);
        assertThat(group.waitUntil(() -> group.findOwner().isPresent())).isLessThan(50);
    }

    @Test
    void verifiesNoVoterOfAConfigurationThatAPeerKnowsToBeSuperseded() {
        TestGroup group = TestGroup.startGroup();
        group.getReplica(3).setMembership(new Membership(PAIR, 5, PAIR, 5, ALL_IDS, 1));
        group.getNode(2).start(RecoveredLog.Condition.UNVERIFIED);
        group.runForMillis(1_000);

        assertThat(group.getNode(2).isMarkedVerified).isFalse();
        assertThat(group.getReplica(2).getProblem()).contains("accept-data-loss");
    }

    @Test
    void returnsToThePreviousConfigurationWhenTheLatestIsOverwritten() {
        TestNode storage = TestGroup.startGroup().getNode(1);
        Membership membership = Membership.createInitial(PAIR, 1);
        LogEntry joint = new LogEntry(1, 1, ConfigurationEntries.encodePayload(new Configuration(5, ALL, PAIR)));
        RaftLog log = new RaftLog(
                RecoveryPoint.EMPTY,
                List.of(joint),
                new ConfigurationHistory(membership),
                storage,
                new WriteTracker(1),
                0);
        assertThat(log.configurations.getLatest().getVoterIds()).isEqualTo(ALL_IDS);

        log.merge(
                new EntryBatch(LogPosition.START, List.of(new LogEntry(1, 2, new byte[] {EntryType.EPOCH_START}))),
                () -> true);
        assertThat(log.configurations.getLatest().getVoterIds()).containsExactly(1, 2);
    }

    @Test
    void retainsTheEntriesBeforeItsNextCheckpointForANewLearner() {
        TestGroup group = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c");
        group.membership = Membership.createInitial(PAIR, 1);
        group.nodes.forEach(TestNode::startAsFounder);
        group.isolateNode(3);
        group.commitValue(1);
        RaftReplica owner = group.getReplica(1);
        long firstCheckpointIndex = owner.getAppliedIndex();
        owner.onCheckpointDurable(firstCheckpointIndex);
        group.commitValue(2);

        owner.setMembership(new Membership(PAIR, 0, ALL, 5, ALL_IDS, 1));
        group.runForMillis(5);
        owner.onCheckpointDurable(owner.getAppliedIndex());
        assertThat(group.getNode(1).peerNeededIndex).isEqualTo(firstCheckpointIndex + 1);
    }

    @Test
    void copiesACheckpointFromTheFollowerOnlyWhileThatIsNotSilent() {
        assertThat(findCheckpointSource(true)).isEqualTo(2);
        assertThat(findCheckpointSource(false)).isEqualTo(1);
    }

    @Test
    void leavesAResponsiveCheckpointSourceAfterOneTimeout() {
        TestGroup group = startFetchingLearner(true);
        TestNode learner = group.getNode(3);
        assertThat(learner.fetchSourceId).isEqualTo(2);
        group.runForMillis(1500);
        learner.fetchSourceId = 0;
        learner.replica.onCheckpointFetchFailed(group.nowNanos);
        group.waitUntil(() -> learner.fetchSourceId != 0);
        assertThat(learner.fetchSourceId).isEqualTo(1);
    }

    private static int findCheckpointSource(boolean isFollowerReachable) {
        return startFetchingLearner(isFollowerReachable).getNode(3).fetchSourceId;
    }

    /** Node 3 is an empty learner. All links are writable, as that to a paused process is. */
    private static TestGroup startFetchingLearner(boolean isFollowerReachable) {
        TestGroup group = startGroupWithLearner();
        group.getNode(3).isRunning = false;
        for (TestNode voter : group.nodes.subList(0, 2)) {
            voter.start(RecoveredLog.Condition.VERIFIED, voter.replica.getAppliedPoint());
        }
        group.waitUntil(() -> group.findOwner().filter(owner -> owner.id == 1).isPresent());
        TestNode learner = group.getNode(3);
        learner.isPeerReachable = nodeId -> nodeId != 2 || isFollowerReachable;
        learner.startWithEmptyDisk();
        group.waitUntil(() -> learner.fetchSourceId != 0);
        return group;
    }

    /** Returns voters 1 and 2, and the verified learner 3. */
    private static TestGroup startGroupWithLearner() {
        TestGroup group = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c");
        group.membership = new Membership(PAIR, 0, PAIR, 0, ALL_IDS, 1);
        group.nodes.forEach(TestNode::startAsFounder);
        group.commitValue(1);
        group.waitUntil(() -> group.getNode(3).isMarkedVerified);
        return group;
    }
}
