package com.nivaro.velocity.raft;

import static com.nivaro.velocity.raft.log.RecoveredLog.Condition.VERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.log.FileIdentity;
import com.nivaro.velocity.raft.log.MachineIdentity;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 and 2 lose their markers after node 3 has been down, and so cannot expose snapshots of their disks. */
class DiskConfirmationTest {
    private static final int SILENCE_MILLIS = 60_000;
    private static final int OBSERVATION_MILLIS = 3_000;

    private TestGroup group = TestGroup.startGroup();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsAfterTwoBlockLevelRollbacksAndThenStartsATimeline(boolean isSecondAKnownCopy) {
        stopThirdNode(SILENCE_MILLIS + 100);
        List<Runnable> snapshots = copyFirstTwoDisks();
        group.commitValue(2);
        // A message that is still in transit would expose the snapshots.
        group.runForMillis(100);
        if (isSecondAKnownCopy) {
            group.getNode(2).fileIdentity = new FileIdentity(2, 2);
        }
        snapshots.forEach(Runnable::run);
        startThirdNode();
        assertWaitsForConfirmation();
        assertThat(group.getReplica(2).getProblem()).contains("confirm-disks " + (isSecondAKnownCopy ? 1 : 2));

        group.getReplica(1).acceptDataLoss(Set.of());
        waitUntilAllAreVerified();
        group.commitValue(3);
        assertThat(group.highestOwnedEpoch).isGreaterThan(Timelines.EPOCHS_PER_TIMELINE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void losesNothingOnceTheOneCurrentDiskIsConfirmed(boolean isSecondRolledBack) {
        stopThirdNode(SILENCE_MILLIS + 100);
        Runnable snapshot = group.getNode(2).copyDisk();
        group.commitValue(2);
        group.getNode(1).reboot();
        (isSecondRolledBack ? snapshot : (Runnable) group.getNode(2)::reboot).run();
        startThirdNode();
        assertWaitsForConfirmation();

        group.getReplica(1).confirmDisk();
        assertResumesInTheSameTimeline(1, 2);
    }

    @Test
    void keepsTheRecordAcrossAProcessRestart() {
        stopThirdNode(SILENCE_MILLIS + 100);
        group.nodes.subList(0, 2).forEach(node -> node.start(VERIFIED));
        group.commitValue(2);
        group.runForMillis(100);
        group.nodes.subList(0, 2).forEach(TestNode::reboot);
        startThirdNode();
        assertWaitsForConfirmation();
    }

    /** Its node still sends, as when only its disk hangs. */
    @Test
    void recordsAReachableVoterThatStoresNoGeneration() {
        group.getNode(3).isDiskStalled = true;
        group.commitValue(2);
        group.runForMillis(SILENCE_MILLIS + OBSERVATION_MILLIS);
        group.getNode(3).isDiskStalled = false;
        group.nodes.forEach(TestNode::reboot);
        assertWaitsForConfirmation();
    }

    @Test
    void waitsIfBothDisksStartOnOtherMachines() {
        List<Runnable> snapshots = copyFirstTwoDisks();
        stopThirdNode(0);
        group.commitValue(2);
        group.runForMillis(100);
        group.nodes.subList(0, 2).forEach(node -> node.machine = new MachineIdentity(2, 2));
        snapshots.forEach(Runnable::run);
        startThirdNode();
        assertWaitsForConfirmation();
    }

    /** Snapshots from this period give the same disks, which is a limit of the fault model. */
    @Test
    void resumesUnaidedAfterAPowerLossThatFollowsAShorterSilence() {
        stopThirdNode(SILENCE_MILLIS - OBSERVATION_MILLIS);
        group.commitValue(2);
        group.nodes.subList(0, 2).forEach(TestNode::reboot);
        startThirdNode();
        assertResumesInTheSameTimeline(1, 2);
    }

    @Test
    void resumesUnaidedAfterAPowerLossOnceTheThirdNodeHasReturned() {
        stopThirdNode(SILENCE_MILLIS + 100);
        startThirdNode();
        waitUntilAllAreVerified();
        group.runForMillis(100);
        group.nodes.forEach(TestNode::reboot);
        assertResumesInTheSameTimeline(1);
    }

    @Test
    void resumesUnaidedIfOneOfTheTwoKeepsItsMarker() {
        stopThirdNode(SILENCE_MILLIS + 100);
        group.getNode(1).start(VERIFIED);
        group.getNode(2).reboot();
        startThirdNode();
        assertResumesInTheSameTimeline(1);
    }

    @Test
    void resumesUnaidedIfTheTwoWereSilentOnlyToEachOther() {
        group.isLinkCut = (from, to) -> from * to == 2 * 3;
        group.nodes.forEach(node -> node.isPeerReachable = peerId -> node.id * peerId != 2 * 3);
        group.runForMillis(SILENCE_MILLIS + 100);
        group.healLinks();
        group.nodes.forEach(TestNode::reboot);
        assertResumesInTheSameTimeline(1);
    }

    @Test
    void writesTheFormatOfThePreviousReleaseUntilTheUpgradeIsFinalized() {
        group = new TestGroup(RaftOptions.DEFAULTS, "a", "b", "c");
        group.nodes.forEach(node -> node.featureLevel = 2);
        group.commitValue(1);
        stopThirdNode(SILENCE_MILLIS + 100);
        assertThat(group.nodes).allMatch(node -> node.getHardState()[0] == 3);

        group.getNode(1).featureLevel = 3;
        group.runForMillis(100);
        assertThat(group.getNode(1).getHardState()[0]).isEqualTo((byte) 4);
    }

    private List<Runnable> copyFirstTwoDisks() {
        return List.of(group.getNode(1).copyDisk(), group.getNode(2).copyDisk());
    }

    private void stopThirdNode(int durationMillis) {
        group.getNode(3).isRunning = false;
        group.nodes.forEach(node -> node.isPeerReachable = peerId -> peerId != 3);
        group.runForMillis(durationMillis);
    }

    private void startThirdNode() {
        group.nodes.forEach(node -> node.isPeerReachable = _ -> true);
        group.getNode(3).reboot();
    }

    private void waitUntilAllAreVerified() {
        group.waitUntil(() -> group.nodes.stream().allMatch(node -> node.isMarkedVerified));
    }

    private void assertWaitsForConfirmation() {
        group.runForMillis(OBSERVATION_MILLIS);
        assertThat(group.findOwner())
                .as("an owner that may lack an acknowledged value")
                .isEmpty();
        assertThat(group.getReplica(1).getProblem()).contains("`velocity node confirm-disks 1`");
    }

    private void assertResumesInTheSameTimeline(Integer... expectedValues) {
        waitUntilAllAreVerified();
        assertThat(group.waitForOwner().appliedValues).containsExactly(expectedValues);
        assertThat(group.highestOwnedEpoch).isLessThan(Timelines.EPOCHS_PER_TIMELINE);
    }
}
