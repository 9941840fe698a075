package com.nivaro.velocity.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.raft.message.Message;
import com.nivaro.velocity.raft.quorum.Member;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 1 and 2 have lost their disks, and the survivor is voter 3 or the learner, node 4. */
class SlowSurvivorTest {
    private final TestGroup group = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c", "c");

    @BeforeEach
    void replicateToLearner() {
        group.getNode(4).startWithEmptyDisk();
        List<Member> voters = group.membership.voters();
        setMembership(new Membership(voters, 0, voters, 0, List.of(1, 2, 3, 4), 1));
        group.commitValue(1);
        group.runForMillis(100);
    }

    @ParameterizedTest
    @CsvSource({"3,false", "3,true", "4,false", "4,true"})
    void continuesFromTheLogOfASurvivorWhoseAnswersAreDelayed(int survivorId, boolean hasAnswered) {
        acceptLossWhileAnswersAreDelayed(survivorId, hasAnswered);
        group.healLinks();

        group.commitValue(2);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2);
    }

    @ParameterizedTest
    @CsvSource({"3,false", "3,true", "4,false", "4,true"})
    void givesUpTheSurvivorIfTheCommandIsRepeatedAfterItsInputHasEnded(int survivorId, boolean hasAnswered) {
        acceptLossWhileAnswersAreDelayed(survivorId, hasAnswered);
        assertThat(group.getReplica(1).getProblem())
                .contains("waiting for nodes [%s], which are running".formatted(survivorId))
                .doesNotContain("accept-data-loss");

        group.nodes.forEach(node -> node.hasPeerInput = _ -> false);
        group.runForMillis(2_000);
        assertThat(group.getReplica(1).getProblem())
                .contains("waiting for nodes [%s]".formatted(survivorId), "accept-data-loss 1 --give-up " + survivorId);

        acceptDataLoss(survivorId);
        group.commitValue(2);
        assertThat(group.waitForOwner().appliedValues).containsExactly(2);
    }

    @Test
    void namesTheCommandIfTheOnlyLogIsFromBeforeACompletedMove() {
        Runnable copy = group.getNode(4).copyDisk();
        Membership initial = group.membership;
        List<Member> target = List.of(new Member(1, "a"), new Member(2, "b"), new Member(4, "c"));
        setMembership(new Membership(initial.voters(), 0, target, 5, initial.holderIds(), 1));
        group.waitUntil(() -> group.getReplica(4).getCompletedTargetVersion() == 5);
        group.getNode(3).isPaused = true;
        group.membership = initial;
        copy.run();
        setMembership(new Membership(target, 5, target, 5, List.of(1, 2, 4), 1));
        group.nodes.subList(0, 2).forEach(TestNode::startWithEmptyDisk);
        group.runForMillis(2_000);

        assertThat(group.getReplica(1).getProblem()).contains("accept-data-loss");
        acceptDataLoss();
        group.commitValue(2);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2);
    }

    @Test
    void continuesFromALogThatPrecedesMovesInTwoZones() {
        TestGroup moved = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c", "c", "b");
        moved.commitValue(1);
        moved.runForMillis(100);
        RecoveryPoint checkpoint = moved.getReplica(1).getAppliedPoint();
        moved.nodes.subList(1, 3).forEach(node -> node.isRunning = false);
        List<Member> voters = List.of(new Member(1, "a"), new Member(5, "b"), new Member(4, "c"));
        moved.membership = new Membership(voters, 9, voters, 9, List.of(1, 5, 4), 1);
        moved.getNode(1).deleteStoredEntries();
        moved.getNode(1).start(RecoveredLog.Condition.UNVERIFIED, checkpoint);
        moved.nodes.subList(3, 5).forEach(TestNode::startWithEmptyDisk);
        for (int nodeId : List.of(4, 5)) {
            moved.waitUntil(() -> moved.getNode(nodeId).fetchSourceId == 1);
            moved.getReplica(nodeId).installCheckpoint(checkpoint, moved.nowNanos);
        }
        voters.forEach(voter -> moved.getReplica(voter.nodeId()).acceptDataLoss(Set.of()));
        moved.runForMillis(5_000);

        assertThat(moved.findOwner()).as("the owner after two forgotten moves").isPresent();
    }

    @ParameterizedTest
    @CsvSource({"0", "1", "2"})
    void replacesDeletedVotersOnlyAfterTheCommandAndWithEveryHolder(int survivorIndex) {
        TestGroup moved = startGroupAfterTwoMoves(survivorIndex);
        moved.runForMillis(3_000);
        assertThat(moved.getReplica(4).getProblem()).contains("accept-data-loss");
        long epoch = moved.getReplica(1).getEpoch();

        moved.isolateNode(4);
        moved.runForMillis(2_000);
        moved.nodes.forEach(node -> node.replica.acceptDataLoss(Set.of(4)));
        moved.runForMillis(3_000);
        assertThat(moved.getReplica(1).getEpoch()).isEqualTo(epoch).isLessThan(Timelines.EPOCHS_PER_TIMELINE);
        assertThat(moved.getReplica(1).getProblem()).contains("waiting for nodes [4]");

        moved.healLinks();
        moved.commitValue(2);
        assertThat(moved.waitForOwner().appliedValues).containsExactly(1, 2);
        assertThat(moved.waitForOwner().replica.getVoterIds()).containsExactlyInAnyOrder(1, 4, 5);
    }

    @Test
    void keepsTheWritesOfAnOwnerThatWasElectedAfterItsLastAnswer() {
        TestGroup moved = startGroupAfterTwoMoves(0);
        moved.isMessageLost = (_, message) -> message instanceof Message.VoteRequest;
        moved.isolateNode(1);
        moved.nodes.subList(3, 5).forEach(node -> node.replica.acceptDataLoss(Set.of(1)));
        moved.runForMillis(2_000);
        moved.healLinks();
        moved.runForMillis(2_000);

        moved.isolateNode(1);
        moved.getReplica(1).acceptDataLoss(Set.of());
        moved.isMessageLost = (_, _) -> false;
        moved.commitValue(2);
        moved.healLinks();
        moved.runForMillis(2_000);

        moved.commitValue(3);
        assertThat(moved.waitForOwner().appliedValues).containsExactly(2, 3);
    }

    @Test
    void electsAnOwnerIfAnEarlierCommandLeftAHolderVerified() {
        TestGroup moved = startGroupAfterTwoMoves(0);
        // The first command gives up the log of node 1. Nodes 4 and 5 become verified, but elect no owner.
        moved.isMessageLost = (_, message) -> message instanceof Message.VoteRequest;
        moved.isolateNode(1);
        moved.nodes.subList(3, 5).forEach(node -> node.replica.acceptDataLoss(Set.of(1)));
        moved.waitUntil(() -> moved.getNode(4).isMarkedVerified && moved.getNode(5).isMarkedVerified);

        moved.getNode(5).startWithEmptyDisk();
        moved.healLinks();
        moved.isMessageLost = (_, _) -> false;
        moved.runForMillis(2_000);
        moved.membership.holderIds().forEach(nodeId -> moved.getReplica(nodeId).acceptDataLoss(Set.of()));
        moved.runForMillis(30_000);

        assertThat(moved.findOwner())
                .as("the owner after the command with a verified holder")
                .isPresent();
    }

    @ParameterizedTest
    @CsvSource({"0,4", "0,5", "1,4", "1,5", "2,4", "2,5"})
    void continuesFromTheOldLogWhicheverHolderIsVerified(int survivorIndex, int emptiedNodeId) {
        TestGroup moved = startGroupAfterTwoMoves(survivorIndex);
        moved.isMessageLost = (_, message) -> message instanceof Message.VoteRequest;
        moved.isolateNode(1);
        moved.nodes.subList(3, 5).forEach(node -> node.replica.acceptDataLoss(Set.of(1)));
        moved.waitUntil(() -> moved.getNode(4).isMarkedVerified && moved.getNode(5).isMarkedVerified);

        moved.getNode(emptiedNodeId).startWithEmptyDisk();
        moved.healLinks();
        moved.isMessageLost = (_, _) -> false;
        moved.runForMillis(2_000);
        for (int nodeId : List.of(1, emptiedNodeId)) {
            assertThat(moved.getReplica(nodeId).getProblem()).contains("accept-data-loss");
            moved.getReplica(nodeId).acceptDataLoss(Set.of());
        }

        moved.commitValue(2);
        moved.runForMillis(1_000);
        for (int nodeId : moved.membership.holderIds()) {
            assertThat(moved.getNode(nodeId).appliedValues).containsExactly(1, 2);
        }
    }

    /** The survivor opens its log with the map of its old disk, and the other two with the current one. */
    @ParameterizedTest
    @CsvSource({"0", "1", "2"})
    void verifiesASurvivorWhoseLogNamesNoVoters(int survivorIndex) {
        TestGroup moved = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c", "c", "b");
        moved.commitValue(1);
        moved.nodes.subList(1, 3).forEach(node -> node.isRunning = false);
        moved.getNode(1).reboot();
        moved.membership = createMembershipAfterTwoMoves(survivorIndex);
        moved.getReplica(1).setMembership(moved.membership);
        moved.nodes.subList(3, 5).forEach(TestNode::startWithEmptyDisk);
        moved.runForMillis(2_000);
        moved.nodes.subList(3, 5).forEach(node -> node.replica.acceptDataLoss(Set.of()));
        moved.commitValue(2);
        moved.getReplica(1).acceptDataLoss(Set.of());
        moved.runForMillis(2_000);

        assertThat(moved.getNode(1).isMarkedVerified).as("node 1 is verified").isTrue();
        assertThat(moved.getReplica(1).getVoterIds()).containsExactlyInAnyOrder(1, 4, 5);
        assertThat(moved.getNode(1).appliedValues).containsExactly(1, 2);
    }

    @Test
    void replacesVotersInAnEpochThatNoElectionUses() {
        TestGroup moved = startGroupAfterTwoMoves(0);
        moved.isMessageLost = (_, message) -> message instanceof Message.CopyResponse;
        moved.runForMillis(2_000);
        // Node 1 knows of the epoch after that of its peers, as their first election will in the next timeline.
        moved.getReplica(1).recordReachedEpoch(moved.getReplica(4).getEpoch() + 1);
        moved.isolateNode(1);
        moved.getReplica(1).acceptDataLoss(Set.of());
        moved.runForMillis(2_000);
        moved.nodes.subList(3, 5).forEach(node -> node.replica.acceptDataLoss(Set.of(1)));

        long ownedEpoch = moved.waitForOwner().replica.getEpoch();
        assertThat(moved.getReplica(1).getEpoch())
                .isGreaterThan(Timelines.EPOCHS_PER_TIMELINE)
                .isNotEqualTo(ownedEpoch);
    }

    /** Node 1 has the value 1 and the voters 1 to 3. The map's voters are node 1, at {@code survivorIndex}, and the empty nodes 4 and 5. */
    private static TestGroup startGroupAfterTwoMoves(int survivorIndex) {
        TestGroup moved = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c", "c", "b");
        // A new target version puts the voters into the log.
        Membership initial = moved.membership;
        var logged = new Membership(initial.voters(), 0, initial.voters(), 1, initial.holderIds(), 1);
        moved.nodes.forEach(node -> node.replica.setMembership(logged));
        moved.commitValue(1);
        moved.waitUntil(() -> moved.getReplica(1).getCompletedTargetVersion() == 1);
        moved.nodes.subList(1, 3).forEach(node -> node.isRunning = false);
        moved.membership = createMembershipAfterTwoMoves(survivorIndex);
        moved.getNode(1).reboot();
        moved.nodes.subList(3, 5).forEach(TestNode::startWithEmptyDisk);
        return moved;
    }

    private static Membership createMembershipAfterTwoMoves(int survivorIndex) {
        List<Member> voters = new ArrayList<>(List.of(new Member(5, "b"), new Member(4, "c")));
        voters.add(survivorIndex, new Member(1, "a"));
        return new Membership(voters, 9, voters, 9, List.of(1, 5, 4), 1);
    }

    private void acceptLossWhileAnswersAreDelayed(int survivorId, boolean hasAnswered) {
        group.isMessageLost = (_, message) -> message instanceof Message.CopyResponse;
        group.nodes.forEach(node -> node.hasPeerInput = _ -> true);
        group.nodes.stream().filter(node -> node.id != survivorId).forEach(TestNode::startWithEmptyDisk);
        group.runForMillis(hasAnswered ? 500 : 0);
        group.isolateNode(survivorId);
        group.runForMillis(2_000);
        acceptDataLoss(survivorId);
        group.runForMillis(2_000);
        group.isMessageLost = (_, _) -> false;
    }

    private void setMembership(Membership membership) {
        group.membership = membership;
        group.nodes.forEach(node -> node.replica.setMembership(membership));
    }

    private void acceptDataLoss(Integer... givenUpIds) {
        group.nodes.subList(0, 2).forEach(node -> node.replica.acceptDataLoss(Set.of(givenUpIds)));
    }
}
