package com.nivaro.velocity.raft;

import static com.nivaro.velocity.raft.log.RecoveredLog.Condition.COPIED;
import static com.nivaro.velocity.raft.log.RecoveredLog.Condition.UNVERIFIED;
import static com.nivaro.velocity.raft.log.RecoveredLog.Condition.VERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.log.FileIdentity;
import com.nivaro.velocity.raft.log.GenerationHistory;
import com.nivaro.velocity.raft.quorum.Member;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old copies of disks that no marker exposes. In each history, only nodes 1 and 2 acknowledge the value 2. */
class OldDiskTest {
    private static final int OBSERVATION_MILLIS = 3_000;

    private TestGroup group = TestGroup.startGroup();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, GenerationHistory.MAX_ID_COUNT + 1})
    void waitsOnThePreviousMachineHoweverOftenItRestartsAlone(int restartCount) {
        Runnable previousMachine = moveSecondNode();
        commitWithoutThirdNode();
        group.getNode(1).isRunning = false;
        previousMachine.run();
        for (int index = 0; index < restartCount; index++) {
            group.runForMillis(5);
            group.getNode(2).start(VERIFIED);
        }
        group.getNode(3).start(VERIFIED);
        assertWaitsForFirstNode();
    }

    @Test
    void waitsOnThePreviousMachineAfterTheThirdDiskWasRebuilt() {
        Runnable previousMachine = moveSecondNode();
        group.getNode(3).startWithEmptyDisk();
        waitUntilAllAreVerified();
        commitWithoutThirdNode();
        group.getNode(1).isRunning = false;
        previousMachine.run();
        group.getNode(3).start(VERIFIED);
        assertWaitsForFirstNode();
    }

    /** Node 4 replaces node 3 while it cannot reach node 2. */
    @Test
    void waitsOnThePreviousMachineBesideAVoterThatNeverReachedTheNewOne() {
        group = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c", "c");
        group.getNode(4).isRunning = false;
        group.commitValue(1);
        group.runForMillis(50);
        Runnable previousMachine = moveSecondNode();
        group.isLinkCut = (from, to) -> from * to == 2 * 4;
        List<Member> targetVoters = List.of(new Member(1, "a"), new Member(2, "b"), new Member(4, "c"));
        group.membership = new Membership(group.membership.voters(), 0, targetVoters, 1, List.of(1, 2, 3, 4), 1);
        group.nodes.forEach(node -> node.replica.setMembership(group.membership));
        group.getNode(4).startWithEmptyDisk();
        group.waitUntil(() -> group.getReplica(4).getCompletedTargetVersion() == 1);
        group.getNode(4).isRunning = false;
        commitWithoutThirdNode();

        group.getNode(1).isRunning = false;
        group.healLinks();
        previousMachine.run();
        group.getNode(4).start(VERIFIED);
        assertWaitsForFirstNode();
    }

    @Test
    void refusesTheSuspendedMarkerOfThePreviousMachine() {
        group.getNode(3).isRunning = false;
        group.nodes.forEach(node -> node.isPeerReachable = nodeId -> nodeId != 3);
        group.waitUntil(group.getReplica(2)::prepareReboot);
        Runnable previousMachine = group.getNode(2).copyDiskAndMarker();
        group.getNode(2).reboot();
        group.commitValue(2);

        previousMachine.run();
        group.runForMillis(OBSERVATION_MILLIS);
        assertThat(group.getReplica(2).getRoleName()).isEqualTo("unverified");
        assertThat(group.getReplica(2).getProblem()).contains("waiting for nodes [3]");
    }

    @Test
    void waitsAfterARollbackOfDiskAndMarkerWithinOneRun() {
        Runnable snapshot = group.getNode(2).copyDiskAndMarker();
        commitForSeveralGenerations();
        commitWithoutThirdNode();
        group.getNode(1).isRunning = false;
        snapshot.run();
        group.getNode(3).start(VERIFIED);
        assertWaitsForFirstNode();
    }

    /** A paused replica stands for the memory of a snapshot. Its peers have reset their connections meanwhile. */
    @Test
    void waitsAfterARollbackOfTheRunningProcess() {
        TestNode node = group.getNode(2);
        RaftReplica snapshot = node.replica;
        Runnable snapshotDisk = node.copyDiskAndMarker();
        node.start(VERIFIED);
        commitForSeveralGenerations();
        group.isolateNode(3);
        group.commitValue(2);

        group.getNode(1).isRunning = false;
        snapshotDisk.run();
        node.replica = snapshot;
        snapshot.onPeerDisconnected(3, group.nowNanos);
        group.getReplica(3).onPeerDisconnected(2, group.nowNanos);
        group.healLinks();
        assertWaitsForFirstNode();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForTheOperatorIfTheThirdReplicaRemembersLaterGenerationsOfTwoDisks(boolean restarts) {
        List<Runnable> oldDisks = copyFirstTwoDisks();
        if (restarts) {
            group.nodes.forEach(node -> node.start(VERIFIED));
            group.runForMillis(100);
        } else {
            commitForSeveralGenerations();
        }
        commitWithoutThirdNode();
        oldDisks.forEach(Runnable::run);
        group.getNode(3).reboot();
        assertWaitsForOperator();
    }

    @Test
    void countsNoAnswerOfADiskThatTheThirdReplicaHasNotExaminedYet() {
        List<Runnable> oldDisks = copyFirstTwoDisks();
        commitForSeveralGenerations();
        commitWithoutThirdNode();
        oldDisks.forEach(Runnable::run);
        group.getNode(3).start(VERIFIED);
        group.isLinkCut = (from, to) -> from * to == 2 * 3;
        group.runForMillis(OBSERVATION_MILLIS);
        assertThat(group.getNode(1).isMarkedVerified).isFalse();
        group.healLinks();
        assertWaitsForOperator();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForTheOperatorIfTheFilesOfTwoDisksAreCopies(boolean keepsDirectory) {
        List<Runnable> oldDisks = copyFirstTwoDisks();
        commitWithoutThirdNode();
        oldDisks.forEach(Runnable::run);
        for (TestNode node : group.nodes.subList(0, 2)) {
            node.fileIdentity = keepsDirectory ? node.fileIdentity : new FileIdentity(1, 2);
            node.start(keepsDirectory ? COPIED : UNVERIFIED);
            group.runForMillis(5);
            node.reboot();
        }
        group.getNode(3).start(VERIFIED);
        assertWaitsForOperator();
    }

    @Test
    void repairsOneOldCopyAtATimeUnaidedAlsoDuringAPowerLoss() {
        for (TestNode node : group.nodes) {
            Runnable oldDisk = node.copyDisk();
            commitForSeveralGenerations();
            group.commitValue(20 + node.id);
            node.fileIdentity = new FileIdentity(2, 2);
            oldDisk.run();
            group.nodes.forEach(TestNode::reboot);
            waitUntilAllAreVerified();
        }
        group.commitValue(3);
        assertThat(group.waitForOwner().appliedValues).contains(21, 22, 23);
        assertThat(group.highestOwnedEpoch).isLessThan(Timelines.EPOCHS_PER_TIMELINE);
    }

    @Test
    void resumesWithEitherPeerAfterManyRestartsThatItMissed() {
        group.getNode(3).isRunning = false;
        for (int index = 0; index <= GenerationHistory.MAX_ID_COUNT; index++) {
            group.getNode(2).start(VERIFIED);
            group.runForMillis(10);
        }
        group.commitValue(2);
        group.getNode(1).isRunning = false;
        group.getNode(2).start(VERIFIED);
        group.getNode(3).start(VERIFIED);
        group.commitValue(3);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2, 3);
    }

    /** Node 4 replaces node 3 while node 2 is down, whose configuration then names a replica that no longer exists. */
    @Test
    void verifiesRebootedPeersWithAMarkerAndAnOutdatedConfiguration() {
        group = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c", "c");
        group.commitValue(1);
        group.runForMillis(50);
        group.getNode(2).isRunning = false;
        List<Member> targetVoters = List.of(new Member(1, "a"), new Member(2, "b"), new Member(4, "c"));
        group.membership = new Membership(group.membership.voters(), 0, targetVoters, 1, List.of(1, 2, 3, 4), 1);
        group.nodes.forEach(node -> node.replica.setMembership(group.membership));
        group.waitUntil(() -> group.getReplica(4).getCompletedTargetVersion() == 1);

        group.getNode(3).isRunning = false;
        group.getNode(1).reboot();
        group.getNode(4).reboot();
        group.getNode(2).start(VERIFIED);
        group.commitValue(2);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2);
    }

    @Test
    void keepsServingWhenAReplicaThatWasGivenUpReturnsWithLaterGenerations() {
        commitForSeveralGenerations();
        group.getNode(3).isRunning = false;
        for (TestNode node : group.nodes.subList(0, 2)) {
            node.startWithEmptyDisk();
            node.replica.acceptDataLoss(Set.of(3));
        }
        group.commitValue(2);
        group.getNode(3).start(VERIFIED);
        group.runForMillis(OBSERVATION_MILLIS);
        group.commitValue(3);
    }

    /** Starts node 2 on another machine, and returns the action that starts it on the first one again. */
    private Runnable moveSecondNode() {
        Runnable previousMachine = group.getNode(2).copyDiskAndMarker();
        group.getNode(2).reboot();
        group.waitUntil(() -> group.getNode(2).isMarkedVerified);
        return previousMachine;
    }

    private List<Runnable> copyFirstTwoDisks() {
        return List.of(group.getNode(1).copyDisk(), group.getNode(2).copyDisk());
    }

    private void commitForSeveralGenerations() {
        for (int value = 10; value < 13; value++) {
            group.proposeValue(value);
            group.runForMillis(1_100);
        }
    }

    private void commitWithoutThirdNode() {
        group.getNode(3).isRunning = false;
        group.commitValue(2);
    }

    private void waitUntilAllAreVerified() {
        group.waitUntil(() -> group.nodes.stream().allMatch(node -> node.isMarkedVerified));
    }

    private void assertWaitsForFirstNode() {
        group.runForMillis(OBSERVATION_MILLIS);
        assertThat(group.findOwner()).isEmpty();
        assertThat(group.getReplica(2).getProblem()).contains("waiting for nodes [1");

        group.getNode(1).start(VERIFIED);
        group.commitValue(3);
        group.waitUntil(() -> group.getNode(2).isMarkedVerified
                && group.getNode(2).appliedValues.contains(3));
        assertThat(group.getNode(2).appliedValues).contains(2);
    }

    private void assertWaitsForOperator() {
        group.runForMillis(OBSERVATION_MILLIS);
        assertThat(group.findOwner()).isEmpty();
        assertThat(group.getReplica(1).getProblem()).contains("acknowledged writes may be lost");

        group.getReplica(1).acceptDataLoss(Set.of());
        group.commitValue(3);
        waitUntilAllAreVerified();
        assertThat(group.highestOwnedEpoch).isGreaterThan(Timelines.EPOCHS_PER_TIMELINE);
    }
}
