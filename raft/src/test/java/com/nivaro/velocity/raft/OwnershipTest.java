package com.nivaro.velocity.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.context.RaftOptions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OwnershipTest {
    @Test
    void electsThePreferredOwnerAtFirstStart() {
        TestGroup group = TestGroup.startGroup();
        assertThat(group.waitForOwner().id).isEqualTo(1);
        assertThat(group.highestOwnedEpoch).isEqualTo(1);
    }

    @Test
    void replacesASilentOwnerInOneEpochAfterTheTimeout() {
        TestGroup group = TestGroup.startGroup();
        group.getNode(1).isRunning = false;
        assertThat(group.waitUntil(() -> group.findOwner().isPresent())).isBetween(200, 300);
        assertThat(group.highestOwnedEpoch).isEqualTo(2);
    }

    @Test
    void replacesADisconnectedOwnerInOneEpochWithoutTheTimeout() {
        TestGroup group = TestGroup.startGroup();
        group.getNode(1).isRunning = false;
        group.runForMillis(1);
        group.getReplica(2).onPeerDisconnected(1, group.nowNanos);
        group.getReplica(3).onPeerDisconnected(1, group.nowNanos);
        assertThat(group.waitUntil(() -> group.findOwner().isPresent())).isLessThan(15);
        assertThat(group.highestOwnedEpoch).isEqualTo(2);
    }

    @Test
    void keepsTheOwnerAfterAPauseOfEveryReplica() {
        TestGroup group = TestGroup.startGroup();
        group.nodes.forEach(node -> node.isPaused = true);
        group.runForMillis(5_000);
        group.nodes.forEach(node -> node.isPaused = false);
        group.runForMillis(500);
        assertThat(group.waitForOwner().replica.getEpoch()).isEqualTo(1);
    }

    /** Each bit of {@code cutMask} cuts one direction of one link. */
    @Test
    void settlesOnOneOwnerUnderEveryCutThatLeavesOneLinkWhole() {
        for (int cutMask = 0; cutMask < 64; cutMask++) {
            int mask = cutMask;
            if (((mask | mask >> 3) & 7) == 7) {
                continue;
            }
            TestGroup group = TestGroup.startGroup();
            group.isLinkCut = (from, to) -> (mask >> (from + to - 3 + (from < to ? 0 : 3)) & 1) != 0;
            group.runForMillis(5_000);
            long settledEpoch = group.highestOwnedEpoch;
            group.runForMillis(10_000);
            group.commitValue(2);
            assertThat(group.highestOwnedEpoch).as("cutMask=%s", mask).isEqualTo(settledEpoch);
        }
    }

    @Test
    void handsOverAtShutdownAfterApplyingEveryProposal() {
        TestGroup group = TestGroup.startGroup();
        group.proposeValue(2);
        group.getReplica(1).setShuttingDown();
        group.waitUntil(() -> !group.getReplica(1).isOwner());
        assertThat(group.getNode(1).appliedValues).containsExactly(1, 2);
        assertThat(group.waitUntil(() -> group.findOwner().isPresent())).isLessThan(15);

        group.runForMillis(10_000);
        assertThat(group.highestOwnedEpoch).isEqualTo(2);
    }

    @Test
    void keepsAcceptingWritesAtShutdownUntilTheOnlyFollowerHasCaughtUp() {
        TestGroup group = TestGroup.startGroup(
                RaftOptions.DEFAULTS.withSizeLimits(new RaftOptions.SizeLimits(2, 2, 1000, 100_000, 100_000)));
        group.isolateNode(2);
        for (int value = 2; value <= 100; value++) {
            group.commitValue(value);
        }
        group.healLinks();
        group.runForMillis(40);
        group.getReplica(3).setShuttingDown();
        group.runForMillis(30);

        group.getReplica(1).setShuttingDown();
        group.runForMillis(10);
        assertThat(group.getNode(2).appliedValues).doesNotContain(100);
        assertThat(group.getReplica(1).canPropose()).isTrue();
        group.waitUntil(() -> group.getReplica(2).canPropose());
    }

    @Test
    void handsOverWhileTheDiskIsStalledAndTakesOwnershipBackLaterEachTime() {
        TestGroup group = TestGroup.startGroup();
        List<Integer> returnMillis = new ArrayList<>();
        for (int value = 2; value <= 3; value++) {
            group.getNode(1).isDiskStalled = true;
            group.commitValue(value);
            group.waitUntil(() -> group.getReplica(2).canPropose());
            assertThat(group.getReplica(1).getProblem()).contains("fsync");
            group.getNode(1).isDiskStalled = false;
            returnMillis.add(group.waitUntil(() -> group.getReplica(1).canPropose()));
        }
        assertThat(returnMillis.get(0)).isBetween(2_900, 3_100);
        assertThat(returnMillis.get(1)).isBetween(5_900, 6_100);
    }

    @Test
    void returnsOwnershipWithin25SecondsHoweverOftenThePreferredOwnerHasFailed() {
        TestGroup group = TestGroup.startGroup();
        for (int failureCount = 1; failureCount <= 6; failureCount++) {
            group.isolateNode(1);
            group.runForMillis(500);
            group.healLinks();
            group.runForMillis(25_000);
            assertThat(group.waitForOwner().id)
                    .as("failureCount=%s", failureCount)
                    .isEqualTo(1);
            group.runForMillis(100);
        }
    }

    @Test
    void movesOwnershipToTheNodeThatReachesBothEndsOfACutLink() {
        TestGroup group = startGroupWithReachability();
        group.isLinkCut = (from, to) -> from + to == 3;
        assertThat(group.waitUntil(() -> group.getReplica(3).canPropose())).isLessThan(200);
        group.runForMillis(10_000);
        assertThat(group.highestOwnedEpoch).isEqualTo(2);
        group.healLinks();
        group.waitUntil(() -> group.getReplica(1).canPropose());
    }

    @Test
    void keepsTheOwnerWhileAFollowerFailsAndItsLinksRecoverOneByOne() {
        TestGroup group = startGroupWithReachability();
        group.isolateNode(2);
        group.runForMillis(3_000);
        group.isLinkCut = (from, to) -> from + to == 3;
        group.runForMillis(1_000);
        group.healLinks();
        group.runForMillis(3_000);
        assertThat(group.highestOwnedEpoch).isEqualTo(1);
    }

    @Test
    void handsOverDuringAShortageOnlyIfNoOtherNodeHasOne() {
        TestGroup group = TestGroup.startGroup();
        group.nodes.forEach(node -> node.isShortOfResources = true);
        group.runForMillis(5_000);
        group.getNode(3).isShortOfResources = false;
        group.runForMillis(5_000);
        assertThat(group.highestOwnedEpoch).isEqualTo(1);
        group.getNode(2).isShortOfResources = false;
        group.runForMillis(10_000);
        assertThat(group.waitForOwner().id).isNotEqualTo(1);
        assertThat(group.highestOwnedEpoch).isEqualTo(2);
    }

    @Test
    void returnsOwnershipOnlyAfterTheWholeNodeHasCaughtUp() {
        TestGroup group = TestGroup.startGroup();
        group.getNode(1).isCatchingUp = true;
        group.runForMillis(5_000);
        assertThat(group.highestOwnedEpoch).isEqualTo(1);

        group.isolateNode(1);
        group.runForMillis(500);
        group.healLinks();
        group.runForMillis(10_000);
        assertThat(group.waitForOwner().id).isNotEqualTo(1);

        group.getNode(1).isCatchingUp = false;
        group.waitUntil(() -> group.getReplica(1).canPropose());
    }

    @Test
    void returnsOwnershipAsSoonAsTheFirstTimeIfThePreferredOwnerHasKeptItForTenSeconds() {
        TestGroup group = TestGroup.startGroup();
        for (int faultCount = 0; faultCount < 5; faultCount++) {
            group.isolateNode(1);
            group.runForMillis(500);
            group.healLinks();
            assertThat(group.waitUntil(() -> group.getReplica(1).canPropose())).isLessThan(3_100);
            group.runForMillis(10_000);
        }
    }

    @Test
    void movesOwnershipFromAStallingNodeOnlyToOneThatStallsMuchLess() {
        TestGroup group = TestGroup.startGroup();
        group.nodes.forEach(node -> node.stallPercent = node.id == 1 ? 60 : 20);
        group.runForMillis(5_000);
        assertThat(group.highestOwnedEpoch).isEqualTo(1);

        group.getNode(3).stallPercent = 0;
        group.waitUntil(() -> group.getReplica(3).canPropose());
        group.getNode(1).stallPercent = 20;
        group.runForMillis(10_000);
        assertThat(group.highestOwnedEpoch).isEqualTo(2);

        group.getNode(1).stallPercent = 0;
        group.waitUntil(() -> group.getReplica(1).canPropose());
    }

    @Test
    void stopsMovingOwnershipIfTheStallMovesWithIt() {
        TestGroup group = TestGroup.startGroup();
        for (int step = 0; step < 1_200; step++) {
            group.nodes.forEach(
                    node -> node.stallPercent = group.getReplica(node.id).isOwner() ? 60 : 0);
            group.runForMillis(100);
        }
        assertThat(group.highestOwnedEpoch).as("epochs in 2 minutes").isLessThan(20);
    }

    @Test
    void movesOwnershipEverMoreRarelyIfOnlyThePreferredOwnerStallsWhenItOwns() {
        TestGroup group = TestGroup.startGroup();
        for (int step = 0; step < 9_000; step++) {
            group.getNode(1).stallPercent = group.getReplica(1).isOwner() ? 60 : 0;
            group.runForMillis(100);
        }
        assertThat(group.highestOwnedEpoch).as("epochs in 15 minutes").isEqualTo(12);
    }

    @Test
    void keepsOwnershipFromANodeWhoseStallsRecurUntilItsPeersStallAsMuch() {
        TestGroup group = TestGroup.startGroup();
        for (int second = 0; second < 600; second++) {
            int firstPercent = second % 20 < 3 ? 35 : 15;
            group.nodes.forEach(node -> node.stallPercent = node.id == 1 ? firstPercent : 4);
            group.runForMillis(1_000);
        }
        assertThat(group.highestOwnedEpoch).as("epochs in 10 minutes").isLessThan(6);

        group.nodes.forEach(node -> node.stallPercent = 20);
        group.runForMillis(60_000);
        assertThat(group.getReplica(1).isOwner()).isTrue();
    }

    @Test
    void returnsOwnershipWhileEveryNodeStallsEqually() {
        TestGroup group = TestGroup.startGroup();
        group.nodes.forEach(node -> node.stallPercent = 20);
        group.isolateNode(1);
        group.runForMillis(500);
        group.healLinks();
        assertThat(group.waitUntil(() -> group.getReplica(1).canPropose())).isLessThan(3_100);
    }

    @Test
    void returnsOwnershipWithinAMinuteAfterEachOfFourConsecutiveStalls() {
        TestGroup group = TestGroup.startGroup();
        for (int stallCount = 1; stallCount <= 4; stallCount++) {
            group.getNode(1).stallPercent = 60;
            group.waitUntil(() -> !group.getReplica(1).isOwner());
            group.getNode(1).stallPercent = 0;
            for (int seconds = 0; !group.getReplica(1).isOwner(); seconds++) {
                assertThat(seconds).as("stallCount=%s", stallCount).isLessThan(60);
                group.runForMillis(1_000);
            }
        }
    }

    @Test
    void returnsOwnershipWithinAMinuteHoweverOftenThePreferredOwnerStallsAtIntervalsOf35Seconds() {
        TestGroup group = TestGroup.startGroup();
        for (int stallCount = 1; stallCount <= 12; stallCount++) {
            group.getNode(1).stallPercent = 60;
            group.waitUntil(() -> !group.getReplica(1).isOwner());
            group.getNode(1).stallPercent = 0;
            assertThat(countSecondsUntilFailback(group))
                    .as("stallCount=%s", stallCount)
                    .isLessThan(60);
            group.runForMillis(35_000);
        }
    }

    @Test
    void doublesTheDelayOfAReturnUpTo24SecondsWhileThePreferredOwnerFailsAgainAtOnce() {
        TestGroup group = TestGroup.startGroup();
        List<Integer> delaySeconds = new ArrayList<>();
        for (int failureCount = 0; failureCount < 6; failureCount++) {
            group.isolateNode(1);
            group.runForMillis(500);
            group.healLinks();
            group.runForMillis(500);
            delaySeconds.add(countSecondsUntilFailback(group));
        }
        assertThat(delaySeconds).containsExactly(3, 6, 12, 24, 24, 24);
    }

    @Test
    void returnsOwnershipAlthoughThePreferredOwnerIsBrieflyLateEveryFewSeconds() {
        TestGroup group = TestGroup.startGroup();
        group.isolateNode(1);
        group.runForMillis(500);
        group.healLinks();
        for (int pauseCount = 0; !group.getReplica(1).isOwner(); pauseCount++) {
            assertThat(pauseCount).isLessThan(5);
            group.getNode(1).isPaused = true;
            group.runForMillis(130);
            group.getNode(1).isPaused = false;
            group.runForMillis(2_000);
        }
    }

    @Test
    void addsTheHostsOffsetToTheDelayOfAReturn() {
        TestGroup group = TestGroup.startGroup();
        group.nodes.forEach(node -> node.failbackOffsetNanos = 1_000_000_000);
        group.isolateNode(1);
        group.runForMillis(500);
        group.healLinks();
        assertThat(group.waitUntil(() -> group.getReplica(1).canPropose())).isBetween(3_900, 4_100);
    }

    @Test
    void keepsOwnershipFromAFollowerThatSuspectsTheNodeWhichTheOwnerCannotReach() {
        TestGroup group = TestGroup.startGroup();
        group.isolateNode(3);
        group.getNode(1).isPeerReachable = peerId -> peerId != 3;
        group.getNode(2).isPeerSuspected = peerId -> peerId == 3;
        group.runForMillis(1_000);

        assertThat(group.waitForOwner().id).isEqualTo(1);
    }

    private static int countSecondsUntilFailback(TestGroup group) {
        int seconds = 0;
        for (; !group.getReplica(1).isOwner() && seconds < 60; seconds++) {
            group.runForMillis(1_000);
        }
        return seconds;
    }

    private static TestGroup startGroupWithReachability() {
        TestGroup group = TestGroup.startGroup();
        group.nodes.forEach(node -> node.isPeerReachable = peerId -> !group.isLinkCut.test(peerId, node.id));
        return group;
    }
}
