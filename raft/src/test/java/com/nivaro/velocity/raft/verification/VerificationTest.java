package com.nivaro.velocity.raft.verification;

import static com.nivaro.velocity.raft.log.RecoveredLog.Condition.UNVERIFIED;
import static com.nivaro.velocity.raft.log.RecoveredLog.Condition.VERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.RaftReplica;
import com.nivaro.velocity.raft.TestGroup;
import com.nivaro.velocity.raft.TestNode;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.log.HardState;
import com.nivaro.velocity.raft.log.StoredState;
import com.nivaro.velocity.raft.message.Message;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class VerificationTest {
    private static final String COMMAND = "velocity node accept-data-loss";

    @Test
    void bootstrapsWhicheverReplicaRebootsAtWhicheverStep() {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            for (int step = 0; step < 40; step++) {
                TestGroup group = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c");
                group.runForMillis(step);
                group.getNode(nodeId).start(UNVERIFIED);
                group.runForMillis(100);
                group.commitValue(1);
                assertThat(group.nodes).allMatch(node -> node.isMarkedVerified);
            }
        }
    }

    @Test
    void copiesTheBestLogAfterAPowerLossOnAllNodes() {
        TestGroup group = TestGroup.startGroup();
        group.isolateNode(3);
        group.commitValue(2);
        group.isolateNode(1);
        group.proposeValue(3);
        group.runForMillis(2);
        group.healLinks();
        group.nodes.forEach(node -> node.start(UNVERIFIED));

        group.commitValue(4);
        group.runForMillis(50);
        assertThat(group.nodes)
                .allSatisfy(node -> assertThat(node.appliedValues).containsExactly(1, 2, 3, 4));
    }

    @Test
    void electsNoOwnerWhileOnlyAnUnreachableNodeHoldsAnEntry() {
        TestGroup group = TestGroup.startGroup();
        group.isolateNode(3);
        group.commitValue(2);
        group.isolateNode(1);
        group.getNode(2).startWithEmptyDisk();
        group.runForMillis(3_000);
        assertThat(group.findOwner()).isEmpty();
        assertThat(group.getReplica(2).getRoleName()).isEqualTo("unverified");
        assertThat(group.getReplica(2).getProblem()).contains("nodes [1]", COMMAND);
        assertThat(group.getReplica(2).getFreshInstantNanos()).isEqualTo(RaftReplica.NEVER);

        group.healLinks();
        group.commitValue(3);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2, 3);
    }

    @Test
    void waitsForTheOperatorAfterTwoLostDisksAlsoAcrossRestarts() {
        TestGroup group = TestGroup.startGroup();
        group.getNode(1).startWithEmptyDisk();
        group.getNode(2).startWithEmptyDisk();
        group.runForMillis(1_000);
        group.getNode(1).start(UNVERIFIED);
        group.getNode(2).start(UNVERIFIED);
        group.runForMillis(1_000);
        assertThat(group.findOwner()).isEmpty();
        assertThat(group.getReplica(1).getProblem()).contains("majority", COMMAND);

        group.getReplica(1).acceptDataLoss(Set.of());
        group.commitValue(2);
        group.runForMillis(100);
        assertThat(group.nodes).allMatch(node -> node.isMarkedVerified && node.appliedValues.equals(List.of(1, 2)));
    }

    @Test
    void waitsForTheOperatorAfterAllDisksAreLost() {
        TestGroup group = TestGroup.startGroup();
        group.nodes.forEach(TestNode::startWithEmptyDisk);
        group.highestOwnedEpoch = 0;
        group.runForMillis(3_000);
        assertThat(group.nodes).noneMatch(node -> node.isMarkedVerified);
        assertThat(group.getReplica(1).getProblem()).contains("acknowledged writes may be lost", COMMAND);

        group.nodes.forEach(node -> node.replica.acceptDataLoss(Set.of()));
        group.commitValue(2);
        assertThat(group.waitForOwner().replica.getEpoch()).isGreaterThan(Timelines.EPOCHS_PER_TIMELINE);
    }

    @Test
    void waitsForTheOperatorWithAnOldAnEmptyAndALaggingDisk() {
        TestGroup group = TestGroup.startGroup();
        Runnable oldDisk = group.getNode(1).copyDisk();
        group.isolateNode(3);
        group.commitValue(2);
        oldDisk.run();
        group.getNode(2).startWithEmptyDisk();
        group.healLinks();
        group.runForMillis(3_000);
        assertThat(group.findOwner()).isEmpty();
        assertThat(group.getReplica(1).getProblem()).contains("acknowledged writes may be lost", COMMAND);

        group.getReplica(1).acceptDataLoss(Set.of());
        group.commitValue(3);
        group.runForMillis(100);
        assertThat(group.nodes).allMatch(node -> node.isMarkedVerified && node.appliedValues.equals(List.of(1, 3)));
    }

    @Test
    void survivesARebootWhileALostDiskIsStillCatchingUp() {
        TestGroup group = TestGroup.startGroup();
        TestNode lostNode = group.getNode(3);
        lostNode.startWithEmptyDisk();
        // Only the answers to its nonce reach the lost node.
        group.isMessageLost = (toNodeId, message) -> toNodeId == 3 && !isVerificationMessage(message);
        group.runForMillis(100);
        group.getNode(2).reboot();
        group.commitValue(2);
        assertThat(lostNode.isMarkedVerified).isFalse();
    }

    @Test
    void waitsIfTheDiskThatALostReplicaCopiesFromIsRolledBack() {
        TestGroup group = TestGroup.startGroup();
        Runnable oldDisk = group.getNode(1).copyDisk();
        group.isolateNode(3);
        group.commitValue(2);
        group.isMessageLost = (_, message) -> !isVerificationMessage(message);
        group.healLinks();
        group.getNode(2).startWithEmptyDisk();
        group.runForMillis(100);
        oldDisk.run();
        group.isMessageLost = (_, _) -> false;
        group.runForMillis(3_000);
        assertThat(group.findOwner()).isEmpty();
        assertThat(group.getReplica(2).getProblem()).contains("acknowledged writes may be lost");

        group.getReplica(2).acceptDataLoss(Set.of());
        group.commitValue(3);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 3);
    }

    @Test
    void usesTheSurvivingLogWhenDataLossIsAcceptedBeforeAnyAnswer() {
        TestGroup group = TestGroup.startGroup();
        for (int nodeId = 1; nodeId <= 2; nodeId++) {
            group.getNode(nodeId).startWithEmptyDisk();
            group.getReplica(nodeId).acceptDataLoss(Set.of());
        }
        group.commitValue(2);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2);
    }

    @Test
    void excludesAReturningNodeWhoseEntriesTheOperatorGaveUp() {
        TestGroup group = TestGroup.startGroup();
        group.isolateNode(3);
        group.commitValue(2);
        group.isolateNode(1);
        group.getNode(2).startWithEmptyDisk();
        group.runForMillis(1_000);
        group.getReplica(2).acceptDataLoss(Set.of(1));
        group.commitValue(3);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 3);

        group.healLinks();
        long round = group.getReplica(1).requestFreshnessRound();
        group.runForMillis(1_000);
        assertThat(group.getReplica(1).getProblem()).contains("empty its data directory");
        assertThat(group.getReplica(1).getConfirmedRound()).isLessThan(round);

        group.getNode(1).startWithEmptyDisk();
        group.waitUntil(() -> group.getReplica(1).getConfirmedRound() > 0);
        assertThat(group.getNode(1).appliedValues).containsExactly(1, 3);
    }

    @Test
    void votesAtOnceAfterAProcessRestartWhileAnotherZoneIsDown() {
        TestGroup group = TestGroup.startGroup();
        group.getNode(1).isRunning = false;
        group.getNode(2).start(VERIFIED);
        group.commitValue(2);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2);
    }

    @Test
    void doesNotCountAnAcknowledgementFromBeforeADiskWasLost() {
        TestGroup group = TestGroup.startGroup();
        group.isolateNode(3);
        group.getNode(1).isDiskStalled = true;
        group.proposeValue(2);
        group.runForMillis(10);
        group.getNode(2).startWithEmptyDisk();
        group.getNode(2).isDiskStalled = true;
        group.runForMillis(5);

        group.getNode(1).isDiskStalled = false;
        group.runForMillis(50);
        assertThat(group.getNode(1).appliedValues).containsExactly(1);
    }

    @Test
    void doesNotCountAVoteThatArrivesAfterTheNonceOfItsVoter() {
        TestGroup group = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c");
        group.isLinkCut = (from, to) -> from == 3 && group.getReplica(1).getEpoch() > 0;
        group.waitUntil(() -> group.getReplica(2).getEpoch() == 1);
        ByteWriter nonce = new ByteWriter();
        new Message.VerifyRequest(0, 42, HardState.NO_CERTIFICATE).write(nonce);
        group.getReplica(1).receiveMessage(2, new ByteReader(nonce.toByteArray()), group.nowNanos);

        group.runForMillis(100);
        assertThat(group.findOwner()).isEmpty();
    }

    @Test
    void doesNotVoteInTheEpochThatItAdoptedDuringVerification() {
        TestGroup group = TestGroup.startGroup();
        group.getNode(2).startWithEmptyDisk();
        group.waitUntil(() -> group.getNode(2).isMarkedVerified);
        assertThat(StoredState.decode(group.getNode(2).getHardState()).hardState())
                .isEqualTo(new HardState(1, 2, false));
    }

    private static boolean isVerificationMessage(Message message) {
        return message instanceof Message.VerifyRequest
                || message instanceof Message.VerifyResponse
                || message instanceof Message.GenerationRequest
                || message instanceof Message.GenerationResponse;
    }
}
