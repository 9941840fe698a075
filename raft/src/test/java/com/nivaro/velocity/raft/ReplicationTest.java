package com.nivaro.velocity.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.log.EntryBatch;
import com.nivaro.velocity.raft.log.EntryType;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.raft.message.Message;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class ReplicationTest {
    private static final RaftOptions NO_TAIL =
            RaftOptions.DEFAULTS.withSizeLimits(new RaftOptions.SizeLimits(1000, 1000, 1000, 0, 100_000));

    @Test
    void commitsOnlyOnceTwoReplicasHaveSynced() {
        TestGroup group = TestGroup.startGroup();
        group.getNode(1).isDiskStalled = true;
        group.getNode(2).isDiskStalled = true;
        group.proposeValue(2);
        group.runForMillis(100);
        assertThat(group.getNode(1).appliedValues).containsExactly(1);

        group.getNode(2).isDiskStalled = false;
        group.runForMillis(5);
        assertThat(group.getNode(1).appliedValues).containsExactly(1, 2);
    }

    @Test
    void doesNotCommitWithAMajorityInOneZone() {
        TestGroup group = new TestGroup(RaftOptions.DEFAULTS, "a", "a", "b");
        group.commitValue(1);
        group.isolateNode(3);
        group.proposeValue(2);
        group.runForMillis(100);
        assertThat(group.getNode(1).appliedValues).containsExactly(1);

        group.healLinks();
        group.waitUntil(() -> group.getNode(1).appliedValues.contains(2));
    }

    @Test
    void replacesTheUncommittedEntriesOfADeposedOwner() {
        TestGroup group = TestGroup.startGroup();
        group.isolateNode(1);
        IntStream.range(50, 100).forEach(group::proposeValue);
        group.waitUntil(() -> !group.getReplica(1).isOwner());
        group.commitValue(2);
        group.healLinks();
        group.runForMillis(30);
        assertThat(group.getNode(1).appliedValues).containsExactly(1, 2);
    }

    @Test
    void servesALaggingFollowerFromStorageAndReportsWhatItNeeds() {
        TestGroup group = TestGroup.startGroup(NO_TAIL);
        group.isolateNode(3);
        IntStream.range(2, 20).forEach(group::commitValue);
        group.getReplica(2).onCheckpointDurable(10);
        assertThat(group.getNode(2).releasedIndex).isEqualTo(10);
        assertThat(group.getNode(2).peerNeededIndex)
                .isEqualTo(group.getReplica(3).getLastIndex() + 1);

        group.healLinks();
        group.runForMillis(100);
        assertThat(group.getNode(3).appliedValues).isEqualTo(group.getNode(1).appliedValues);
        assertThat(group.getNode(1).storageReadCount).isPositive();
        assertThat(group.getNode(2).peerNeededIndex).isEqualTo(11);
    }

    @Test
    void continuesFromACheckpointWhenEntriesAreGone() {
        TestGroup group = TestGroup.startGroup(NO_TAIL);
        group.isolateNode(3);
        group.commitValue(2);
        group.getNode(1).deleteStoredEntries();
        group.healLinks();
        group.waitUntil(() -> group.getNode(3).fetchSourceId == 1);
        RecoveryPoint point = group.getReplica(1).getAppliedPoint();
        group.commitValue(3);

        group.getReplica(3).installCheckpoint(point, group.nowNanos);
        group.runForMillis(50);
        assertThat(group.getNode(3).appliedValues).containsExactly(1, 3);
    }

    @Test
    void recoversWithACheckpointAheadOfTheLog() {
        TestGroup group = TestGroup.startGroup();
        group.getNode(3).isDiskStalled = true;
        group.commitValue(2);
        group.waitUntil(() -> group.getNode(3).appliedValues.contains(2));
        group.getNode(3)
                .start(RecoveredLog.Condition.VERIFIED, group.getReplica(3).getAppliedPoint());
        group.getNode(3).isDiskStalled = false;

        group.isolateNode(2);
        group.commitValue(3);
        group.runForMillis(5);
        assertThat(group.getNode(3).appliedValues).containsExactly(3);
    }

    @Test
    void confirmsARoundInOneRoundTripAndNeverWithoutAPeer() {
        TestGroup group = TestGroup.startGroup();
        for (TestNode node : group.nodes) {
            long requestNanos = group.nowNanos;
            long round = node.replica.requestFreshnessRound();
            group.runForMillis(3);
            assertThat(node.replica.getConfirmedRound()).isGreaterThanOrEqualTo(round);
            assertThat(node.replica.getFreshInstantNanos()).isGreaterThan(requestNanos);
        }
        group.isLinkCut = (_, _) -> true;
        for (TestNode node : group.nodes) {
            long round = node.replica.requestFreshnessRound();
            group.runForMillis(50);
            assertThat(node.replica.getConfirmedRound()).isLessThan(round);
        }
    }

    @Test
    void rejectsEveryTruncationOfAMessageWithoutAdoptingItsEpoch() {
        TestGroup group = TestGroup.startGroup();
        ByteWriter writer = new ByteWriter();
        LogEntry entry = new LogEntry(1, 9, new byte[] {EntryType.COMMANDS, 7});
        new Message.Append(9, 0, 1, 0, 0, 1, 0, 1, 5, 1, new EntryBatch(LogPosition.START, List.of(entry)))
                .write(writer);
        for (int length = 0; length < writer.getSize(); length++) {
            ByteReader truncated = new ByteReader(writer.getArray(), 0, length);
            assertThatThrownBy(() -> group.getReplica(2).receiveMessage(3, truncated, group.nowNanos))
                    .isInstanceOf(MalformedDataException.class);
        }
        assertThat(group.getReplica(2).getEpoch()).isEqualTo(1);
    }

    @Property(seed = "1", tries = 5000)
    void decodesArbitraryBytesOrReportsThemMalformed(
            @ForAll @IntRange(min = 1, max = 9) int type, @ForAll @Size(max = 24) byte[] rest) {
        Message message;
        try {
            message = Message.read(new ByteReader(
                    new ByteWriter().writeByte(type).writeBytes(rest).toByteArray()));
        } catch (MalformedDataException exception) {
            assertThat(exception).message().isNotBlank();
            return;
        }
        ByteWriter writer = new ByteWriter();
        message.write(writer);
        assertThat(writer.getSize()).isEqualTo(1 + rest.length);
    }
}
