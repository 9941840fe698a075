package com.nivaro.velocity.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.message.Message;
import com.nivaro.velocity.raft.message.Message.Acknowledgement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A bounded model check of real replicas. It enumerates what the owner still does, when each follower suspects it, whose
 * log is longer, how long each sync takes, and which one of the first election messages is lost.
 */
class SuspicionScheduleTest {
    private static final int MAX_SKEW_MILLIS = 3;
    private static final int LOSABLE_MESSAGE_COUNT = 6;
    private static final int NO_LOSS = -1;
    private static final List<Integer> SYNC_MILLIS = List.of(0, 1, 4);

    enum OwnerFault {
        SILENT,
        /** It goes on proposing, so the followers' logs grow during their PreVote. */
        HEARS_NOTHING,
        /** The suspicion is false, so it commits and votes. */
        NONE
    }

    enum FollowerFault {
        CRASH(node -> node.start(RecoveredLog.Condition.VERIFIED)),
        POWER_LOSS(TestNode::reboot),
        DISK_LOSS(TestNode::startWithEmptyDisk);

        @SuppressWarnings("ImmutableEnumChecker")
        final Consumer<TestNode> action;

        FollowerFault(Consumer<TestNode> action) {
            this.action = action;
        }
    }

    private record Schedule(
            OwnerFault fault,
            int skewMillis,
            int laggingId,
            int secondSyncMillis,
            int thirdSyncMillis,
            int lostIndex) {}

    @ParameterizedTest
    @EnumSource
    void electsOneOwnerPromptlyAndKeepsEveryCommittedEntry(OwnerFault fault) {
        for (int skewMillis = -MAX_SKEW_MILLIS; skewMillis <= MAX_SKEW_MILLIS; skewMillis++) {
            for (int laggingId = 1; laggingId <= 3; laggingId++) {
                for (int secondMillis : SYNC_MILLIS) {
                    for (int thirdMillis : SYNC_MILLIS) {
                        for (int lostIndex = NO_LOSS; lostIndex < LOSABLE_MESSAGE_COUNT; lostIndex++) {
                            checkSchedule(
                                    new Schedule(fault, skewMillis, laggingId, secondMillis, thirdMillis, lostIndex));
                        }
                    }
                }
            }
        }
    }

    /**
     * One follower loses its power or its disk in each millisecond of an election that commits the followers' shared
     * entries. The former owner, which never synced them, then returns and may win.
     */
    @ParameterizedTest
    @EnumSource
    void keepsEveryAppliedEntryIfAFollowerFailsDuringTheElection(FollowerFault fault) {
        for (int failingId = 2; failingId <= 3; failingId++) {
            for (int laggingId = 1; laggingId <= 3; laggingId++) {
                for (int secondMillis : SYNC_MILLIS) {
                    for (int thirdMillis : SYNC_MILLIS) {
                        for (int faultMillis = 0; faultMillis <= 12; faultMillis++) {
                            Schedule schedule =
                                    new Schedule(OwnerFault.SILENT, 0, laggingId, secondMillis, thirdMillis, NO_LOSS);
                            checkFollowerFault(schedule, fault, failingId, faultMillis);
                        }
                    }
                }
            }
        }
    }

    @Test
    void proposesAtOnceAfterAnElectionBetweenEqualLogs() {
        TestGroup group = startElectionWithUncommittedEntry(new Schedule(OwnerFault.SILENT, 0, 1, 1, 1, NO_LOSS));

        int electionMillis = group.waitUntil(() -> group.getReplica(2).isOwner());

        assertThat(electionMillis).isLessThanOrEqualTo(5);
        assertThat(group.getNode(2).appliedValues).containsExactly(1, 2);
        assertThat(group.getReplica(2).canPropose()).isTrue();
    }

    @Test
    void sendsAVoterTheEntriesThatItLacksWithoutARejection() {
        TestGroup group = startElectionWithUncommittedEntry(new Schedule(OwnerFault.SILENT, 0, 3, 1, 1, NO_LOSS));
        List<Message> rejections = new ArrayList<>();
        group.isMessageLost = (_, message) -> {
            if (message instanceof Acknowledgement answer && answer.hasFlag(Acknowledgement.REJECTED)) {
                rejections.add(message);
            }
            return false;
        };

        group.waitUntil(() -> group.getNode(3).appliedValues.contains(2));

        assertThat(rejections).isEmpty();
    }

    /** Only the followers other than {@code laggingId} get the value 2. */
    private static TestGroup startElectionWithUncommittedEntry(Schedule schedule) {
        TestGroup group = TestGroup.startGroup();
        group.getNode(1).isDiskStalled = true;
        group.getNode(2).syncDelayMillis = schedule.secondSyncMillis();
        group.getNode(3).syncDelayMillis = schedule.thirdSyncMillis();
        group.isLinkCut = (from, to) -> to == 1 || (from == 1 && to == schedule.laggingId());
        group.proposeValue(2);
        group.runForMillis(2);
        group.getNode(1).isRunning = false;
        group.getNode(1).isDiskStalled = false;
        for (int nodeId = 2; nodeId <= 3; nodeId++) {
            group.getNode(nodeId).isPeerSuspected = peerId -> peerId == 1;
            group.getReplica(nodeId).suspectOwner(group.nowNanos);
        }
        return group;
    }

    private static void checkFollowerFault(Schedule schedule, FollowerFault fault, int failingId, int faultMillis) {
        TestGroup group = startElectionWithUncommittedEntry(schedule);
        group.runForMillis(faultMillis);
        List<List<Integer>> appliedValues = group.nodes.stream()
                .map(node -> List.copyOf(node.appliedValues))
                .toList();
        fault.action.accept(group.getNode(failingId));
        group.getNode(1).start(RecoveredLog.Condition.VERIFIED);
        group.nodes.forEach(node -> node.isPeerSuspected = _ -> false);
        // The follower that has not failed is cut off, so that the other two elect an owner if they may.
        group.isolateNode(5 - failingId);
        group.runForMillis(500);
        group.healLinks();
        group.runForMillis(500);
        group.commitValue(3);
        group.waitUntil(() -> group.nodes.stream().allMatch(node -> node.appliedValues.contains(3)));
        for (TestNode node : group.nodes) {
            for (List<Integer> values : appliedValues) {
                assertThat(node.appliedValues)
                        .as("%s, failingId=%s, faultMillis=%s", schedule, failingId, faultMillis)
                        .startsWith(values.toArray(Integer[]::new));
            }
        }
    }

    private static void checkSchedule(Schedule schedule) {
        TestGroup group = TestGroup.startGroup();
        group.isLinkCut = (from, to) -> from == 1 && to == schedule.laggingId();
        group.commitValue(2);
        group.getNode(2).syncDelayMillis = schedule.secondSyncMillis();
        group.getNode(3).syncDelayMillis = schedule.thirdSyncMillis();
        group.isLinkCut = (from, to) -> switch (schedule.fault()) {
            case SILENT -> from == 1 || to == 1;
            case HEARS_NOTHING -> to == 1;
            case NONE -> false;
        };
        int[] messageCount = {0};
        group.isMessageLost = (to, message) -> to != 1
                && (message instanceof Message.VoteRequest || message instanceof Message.Vote)
                && messageCount[0]++ == schedule.lostIndex();

        int electionMillis = runElection(group, schedule);

        // A lost vote or request for one is repeated after a heartbeat interval.
        int limitMillis = schedule.lostIndex() == NO_LOSS ? 26 : 46;
        assertThat(electionMillis).as("%s", schedule).isLessThanOrEqualTo(limitMillis);
        group.healLinks();
        group.nodes.forEach(node -> node.isPeerSuspected = _ -> false);
        List<Integer> committedValues = List.copyOf(group.getNode(1).appliedValues);
        group.runForMillis(30);
        group.commitValue(3);
        group.waitUntil(() -> group.nodes.stream().allMatch(node -> node.appliedValues.contains(3)));
        assertThat(group.nodes)
                .as("%s", schedule)
                .allSatisfy(node -> assertThat(node.appliedValues)
                        .startsWith(committedValues.toArray(Integer[]::new))
                        .isEqualTo(group.getNode(1).appliedValues));
    }

    /** Returns the time from the first suspicion until a later epoch has an owner. */
    private static int runElection(TestGroup group, Schedule schedule) {
        long firstEpoch = group.highestOwnedEpoch;
        Map<Long, Integer> ownerIdsByEpoch = new HashMap<>();
        int electionMillis = Integer.MAX_VALUE;
        for (int step = 0; step < 50; step++) {
            for (int nodeId = 2; nodeId <= 3; nodeId++) {
                if (step == Math.max(0, nodeId == 2 ? schedule.skewMillis() : -schedule.skewMillis())) {
                    group.getNode(nodeId).isPeerSuspected = peerId -> peerId == 1;
                    group.getReplica(nodeId).suspectOwner(group.nowNanos);
                }
            }
            if (group.getReplica(1).canPropose()) {
                group.getReplica(1).propose(new byte[] {0, (byte) (10 + step)});
            }
            group.runForMillis(1);
            for (TestNode node : group.nodes) {
                if (node.replica.isOwner()) {
                    assertThat(ownerIdsByEpoch.computeIfAbsent(node.replica.getEpoch(), _ -> node.id))
                            .as("%s", schedule)
                            .isEqualTo(node.id);
                }
            }
            if (group.highestOwnedEpoch > firstEpoch) {
                electionMillis = Math.min(electionMillis, step + 1);
            }
        }
        return electionMillis;
    }
}
