package com.nivaro.velocity.raft;

import static com.nivaro.velocity.raft.log.RecoveredLog.Condition.VERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.raft.message.Message;
import com.nivaro.velocity.raft.quorum.Member;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 and 2 lose their disks, and another node has the last copy of the value 1. */
class GivenUpNodeTest {
    private static final int OBSERVATION_MILLIS = 3_000;

    private TestGroup group = TestGroup.startGroup();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForASilentVoterThatTheCommandDoesNotName(boolean namesAnotherNode) {
        loseDisksWhileDown(3);
        acceptDataLoss(namesAnotherNode ? Set.of(7) : Set.of());
        assertWaitsForSurvivor(3);
    }

    @Test
    void waitsForASilentLearnerThatTheCommandDoesNotName() {
        group = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c", "c");
        List<Member> voters = group.membership.voters();
        group.membership = new Membership(voters, 0, voters, 0, List.of(1, 2, 3, 4), 1);
        group.nodes.forEach(node -> node.replica.setMembership(group.membership));
        group.getNode(4).startWithEmptyDisk();
        group.commitValue(1);
        group.runForMillis(100);
        group.getNode(3).startWithEmptyDisk();
        loseDisksWhileDown(4);
        assertThat(group.getReplica(1).getProblem()).contains("`velocity node accept-data-loss 1 --give-up 4`");

        acceptDataLoss(Set.of());
        assertWaitsForSurvivor(4);
    }

    @Test
    void waitsForANodeThatAnsweredFromAnEmptyDirectoryBeforeItStopped() {
        Runnable intactDisk = group.getNode(3).copyDisk();
        group.nodes.forEach(TestNode::startWithEmptyDisk);
        group.runForMillis(OBSERVATION_MILLIS);
        group.getNode(3).isRunning = false;
        group.runForMillis(OBSERVATION_MILLIS);
        acceptDataLoss(Set.of());
        group.runForMillis(OBSERVATION_MILLIS);

        intactDisk.run();
        group.commitValue(2);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2);
    }

    @Test
    void waitsAgainForANamedNodeThatHasStartedBeforeTheProofIsComplete() {
        group.getNode(2).isPaused = true;
        loseDisksWhileDown(3);
        group.getReplica(1).acceptDataLoss(Set.of(3));
        group.getNode(1).hasPeerInput = nodeId -> nodeId == 3;
        group.runForMillis(100);
        group.getNode(1).hasPeerInput = _ -> false;
        group.getNode(2).isPaused = false;
        assertWaitsForSurvivor(3);
    }

    @Test
    void asksForTheCommandOnlyOnceTheBestLogIsCopiedAndThenKeepsAsking() {
        group.isMessageLost = (_, message) -> message instanceof Message.CopyResponse;
        group.getNode(3).start(VERIFIED);
        group.nodes.subList(0, 2).forEach(TestNode::startWithEmptyDisk);
        group.nodes.forEach(node -> node.hasPeerInput = _ -> true);
        group.runForMillis(OBSERVATION_MILLIS);
        assertThat(group.getReplica(1).getProblem()).isEqualTo("catching up with the log of node 3");

        group.isMessageLost = (_, _) -> false;
        group.runForMillis(OBSERVATION_MILLIS);
        assertThat(group.getReplica(1).getProblem()).contains("may be lost; run `velocity node accept-data-loss 1`");

        // The answers of node 2 are late, as while it copies other partitions.
        group.getNode(2).isPaused = true;
        group.runForMillis(OBSERVATION_MILLIS);
        assertThat(group.getReplica(1).getProblem()).contains("may be lost; run `velocity node accept-data-loss 1`");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void savesTheEntriesOfARestartedNodeBeforeALaterTimelineReplacesThem(boolean keepsMarker) {
        TestNode survivor = giveUpThirdNode();
        survivor.canSave = false;
        survivor.start(keepsMarker ? VERIFIED : RecoveredLog.Condition.UNVERIFIED);
        group.runForMillis(OBSERVATION_MILLIS);
        assertThat(survivor.appliedValues).isEmpty();

        survivor.canSave = true;
        group.waitUntil(() -> survivor.appliedValues.equals(List.of(2)));
        assertThat(survivor.savedValues).containsExactly(1);
    }

    @Test
    void savesTheReplicaBeforeItFetchesACheckpointOfALaterTimeline() {
        TestNode survivor = giveUpThirdNode();
        group.commitValue(3);
        group.runForMillis(100);
        RecoveryPoint checkpoint = group.waitForOwner().replica.getAppliedPoint();
        group.nodes.subList(0, 2).forEach(node -> node.start(VERIFIED, checkpoint));
        survivor.canSave = false;
        survivor.start(VERIFIED);
        group.runForMillis(OBSERVATION_MILLIS);
        assertThat(survivor.fetchSourceId).isZero();

        survivor.canSave = true;
        group.waitUntil(() -> survivor.fetchSourceId != 0);
        assertThat(survivor.savedValues).containsExactly(1);
    }

    @Test
    void savesNothingWhenAnElectionReplacesUncommittedEntries() {
        TestNode formerOwner = group.waitForOwner();
        group.isolateNode(formerOwner.id);
        group.proposeValue(2);
        group.runForMillis(OBSERVATION_MILLIS);
        group.commitValue(3);
        group.healLinks();
        group.waitUntil(() -> formerOwner.appliedValues.equals(List.of(1, 3)));
        assertThat(formerOwner.savedValues).isEmpty();
    }

    private TestNode giveUpThirdNode() {
        loseDisksWhileDown(3);
        acceptDataLoss(Set.of(3));
        group.commitValue(2);
        return group.getNode(3);
    }

    private void loseDisksWhileDown(int survivorId) {
        group.getNode(survivorId).isRunning = false;
        group.nodes.subList(0, 2).forEach(TestNode::startWithEmptyDisk);
        group.runForMillis(OBSERVATION_MILLIS);
    }

    private void acceptDataLoss(Set<Integer> givenUpIds) {
        group.nodes.subList(0, 2).forEach(node -> node.replica.acceptDataLoss(givenUpIds));
    }

    private void assertWaitsForSurvivor(int survivorId) {
        group.runForMillis(OBSERVATION_MILLIS);
        assertThat(group.getReplica(1).getRoleName()).isEqualTo("unverified");
        assertThat(group.getReplica(1).getProblem())
                .contains("`velocity node accept-data-loss 1 --give-up %s`".formatted(survivorId));

        group.getNode(survivorId).start(VERIFIED);
        group.commitValue(2);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2);
    }
}
