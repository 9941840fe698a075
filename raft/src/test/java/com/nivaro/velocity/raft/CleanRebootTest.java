package com.nivaro.velocity.raft;

import static com.nivaro.velocity.raft.log.RecoveredLog.Condition.UNVERIFIED;
import static com.nivaro.velocity.raft.log.RecoveredLog.Condition.VERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.log.ConfigurationEntries;
import com.nivaro.velocity.raft.log.FileIdentity;
import com.nivaro.velocity.raft.log.MachineIdentity;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.message.Message;
import com.nivaro.velocity.raft.quorum.Configuration;
import com.nivaro.velocity.raft.quorum.Member;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 is down, and another node stops cleanly. */
class CleanRebootTest {
    private final TestGroup group = TestGroup.startGroup();
    private final TestNode node = group.getNode(2);

    @BeforeEach
    void stopThirdNode() {
        group.getNode(3).isRunning = false;
        group.nodes.forEach(each -> each.isPeerReachable = nodeId -> nodeId != 3);
        group.commitValue(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void resumesUnaidedAfterEachOfSeveralReboots(int nodeId) {
        for (int value = 3; value <= 5; value++) {
            group.waitUntil(group.getReplica(nodeId)::prepareReboot);
            group.getNode(nodeId).reboot();
            group.commitValue(value);
        }
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2, 3, 4, 5);
    }

    @Test
    void resumesWithItsMarkerAfterACrashAtAnyStepAlthoughThePeerHasRestarted() {
        for (int step = 0; step < 6; step++) {
            node.replica.prepareReboot();
            group.runForMillis(step);
            group.getNode(1).start(VERIFIED);
            node.start(UNVERIFIED);
            group.commitValue(3 + step);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesACopyOfTheDiskOnceTheReplicaHasResumed(boolean keepsMarker) {
        group.waitUntil(node.replica::prepareReboot);
        Runnable oldDisk = node.copyDisk();
        node.suspensionPeerId = keepsMarker ? node.suspensionPeerId : 0;
        node.start(UNVERIFIED);
        group.commitValue(3);
        oldDisk.run();
        assertWaitsForThirdNode();
    }

    @Test
    void refusesACopyOfTheDiskAfterAStartThatDidNotPresentTheCertificate() {
        Runnable diskWithoutCertificate = node.copyDisk();
        group.waitUntil(node.replica::prepareReboot);
        Runnable diskWithCertificate = node.copyDisk();
        diskWithoutCertificate.run();
        assertWaitsForThirdNode();
        diskWithCertificate.run();
        assertWaitsForThirdNode();
    }

    @Test
    void waitsIfThePeerHasRestartedOrTheDiskIsLost() {
        group.waitUntil(node.replica::prepareReboot);
        node.start(RecoveredLog.Condition.LOST);
        assertWaitsForThirdNode();

        group.getNode(3).isRunning = true;
        group.waitUntil(() -> node.isMarkedVerified);
        group.commitValue(3);
        group.getNode(3).isRunning = false;
        group.waitUntil(node.replica::prepareReboot);
        group.getNode(1).start(VERIFIED);
        node.reboot();
        assertWaitsForThirdNode();
    }

    @Test
    void waitsIfThePeerHasSeenAChangeOfTheVoters() {
        group.waitUntil(node.replica::prepareReboot);
        group.getNode(3).isRunning = true;
        group.commitValue(3);
        List<Member> voters = group.membership.voters();
        group.getReplica(1).setMembership(new Membership(voters, 0, voters, 1, group.membership.holderIds(), 1));
        group.getReplica(3).setMembership(new Membership(voters, 0, voters, 1, group.membership.holderIds(), 1));
        group.waitUntil(() -> group.getReplica(1).getCompletedTargetVersion() == 1);
        group.getNode(3).isRunning = false;
        node.reboot();
        assertWaitsForThirdNode();
    }

    /** Node 4 replaces node 1, which sees the joint configuration before it issues the certificate, and no later one. */
    @Test
    void refusesACopyOfTheDiskWhoseCertificateComesFromALeavingPeer() {
        TestGroup moving = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c", "a");
        TestNode rebooted = moving.getNode(2);
        moving.commitValue(1);
        moving.runForMillis(50);
        List<Member> targetVoters = List.of(new Member(4, "a"), new Member(2, "b"), new Member(3, "c"));
        moving.isMessageLost = (nodeId, message) -> nodeId == 2 && message instanceof Message.Append;
        moving.membership = new Membership(moving.membership.voters(), 0, targetVoters, 1, List.of(1, 2, 3, 4), 3);
        moving.nodes.forEach(each -> each.replica.setMembership(moving.membership));
        moving.waitUntil(() -> moving.getReplica(1).getVoterIds().contains(4));
        rebooted.isPeerReachable = nodeId -> nodeId == 1;
        moving.waitUntil(rebooted.replica::prepareReboot);
        Runnable oldDisk = rebooted.copyDisk();
        rebooted.isPeerReachable = _ -> true;
        rebooted.isRunning = false;

        byte[] finalPayload = ConfigurationEntries.encodePayload(new Configuration(1, targetVoters, List.of()));
        moving.isMessageLost = (nodeId, message) -> nodeId == 1
                && message instanceof Message.Append append
                && append.batch().entries().stream().anyMatch(entry -> Arrays.equals(entry.payload(), finalPayload));
        moving.waitUntil(() -> moving.waitForOwner().replica.getCompletedTargetVersion() == 1);
        moving.getNode(1).isPaused = true;
        rebooted.reboot();
        moving.waitUntil(() -> rebooted.isMarkedVerified);
        moving.commitValue(2);

        moving.isLinkCut = (from, to) -> from > 2 || to > 2;
        moving.getNode(1).isPaused = false;
        oldDisk.run();
        moving.runForMillis(2_000);
        assertThat(rebooted.isMarkedVerified).isFalse();
    }

    /** Nodes 2 and 3 cannot tell whether node 1 has stopped; see {@code journal/bugs/data-loss/clean-stop-order.md}. */
    @Test
    void waitsForItsPeerBecauseACopyOfItsDiskCouldStillUseTheCertificate() {
        group.waitUntil(node.replica::prepareReboot);
        Runnable oldDisk = node.copyDisk();
        group.isolateNode(1);
        node.start(UNVERIFIED);
        group.getNode(3).start(VERIFIED);
        group.runForMillis(2_000);
        assertThat(group.findOwner()).isEmpty();
        assertThat(node.replica.getProblem()).contains("waiting for nodes [1]");

        group.isolateNode(3);
        oldDisk.run();
        group.commitValue(3);
    }

    @Test
    void rebuildsItsPeerWhoseDiskWasEmptiedAfterAllNodesStopped() {
        group.waitUntil(node.replica::prepareReboot);
        group.nodes.forEach(each -> each.isPeerReachable = _ -> true);
        group.getNode(1).startWithEmptyDisk();
        node.start(UNVERIFIED);
        group.getNode(3).start(VERIFIED);
        group.commitValue(3);
        group.waitUntil(() -> group.getNode(1).isMarkedVerified);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2, 3);
    }

    /** A return to the suspended marker would otherwise look like the previous test, and lose what the clone acknowledged. */
    @Test
    void acknowledgesNothingOnABlockLevelCloneThatAReturnCouldLose() {
        group.waitUntil(node.replica::prepareReboot);
        Runnable previousMachine = node.copyDiskAndMarker();
        MachineIdentity firstMachine = node.machine;
        node.machine = new MachineIdentity(2, 2);
        for (int startIndex = 0; startIndex < 2; startIndex++) {
            node.reboot();
            assertWaitsForThirdNode();
            assertThat(group.findOwner()).isEmpty();
        }

        group.nodes.forEach(each -> each.isPeerReachable = _ -> true);
        group.getNode(1).startWithEmptyDisk();
        node.machine = firstMachine;
        previousMachine.run();
        group.getNode(3).start(VERIFIED);
        group.commitValue(3);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2, 3);
    }

    @Test
    void resumesByItsCertificateOnceItHasBeenVerifiedOnTheNewMachine() {
        node.machine = new MachineIdentity(2, 2);
        group.getNode(3).isRunning = true;
        node.reboot();
        group.waitUntil(() -> node.isMarkedVerified);
        group.getNode(3).isRunning = false;
        group.commitValue(3);

        group.waitUntil(node.replica::prepareReboot);
        node.reboot();
        group.commitValue(4);
        assertThat(node.isMarkedVerified).isTrue();
    }

    @Test
    void resumesByItsCertificateInAContainerThatShowsNoMachine() {
        group.waitUntil(node.replica::prepareReboot);
        node.machine = MachineIdentity.UNKNOWN;
        node.reboot();
        group.commitValue(3);
        assertThat(node.isMarkedVerified).isTrue();
    }

    /** A copy of the files acknowledges nothing that a return could lose. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void needsBothPeersOnAnotherMachineWithCopiedFiles(boolean keepsDirectory) {
        group.waitUntil(node.replica::prepareReboot);
        node.suspensionPeerId = 0;
        node.fileIdentity = keepsDirectory ? node.fileIdentity : new FileIdentity(2, 2);
        node.start(keepsDirectory ? RecoveredLog.Condition.COPIED : UNVERIFIED);
        assertWaitsForThirdNode();

        group.getNode(3).isRunning = true;
        group.waitUntil(() -> node.isMarkedVerified);
        group.commitValue(3);
        assertThat(group.waitForOwner().appliedValues).containsExactly(1, 2, 3);
    }

    @Test
    void keepsItsMarkerWhileBothPeersAreReachable() {
        node.isPeerReachable = _ -> true;
        assertThat(node.replica.prepareReboot()).isTrue();
        assertThat(node.isMarkedVerified).isTrue();
    }

    private void assertWaitsForThirdNode() {
        group.runForMillis(2_000);
        assertThat(node.isMarkedVerified).isFalse();
        assertThat(node.replica.getProblem()).contains("waiting for nodes [3]");
    }
}
