package com.nivaro.velocity.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.context.RaftOptions.SizeLimits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogMemoryTest {
    /** Room for about three unapplied entries. */
    private static final RaftOptions LITTLE_MEMORY =
            RaftOptions.DEFAULTS.withSizeLimits(new SizeLimits(1000, 100, 1000, 0, 100));

    @Test
    void replicatesAndAppliesUncommittedEntriesThatHaveLeftMemory() {
        TestGroup group = TestGroup.startGroup(LITTLE_MEMORY);
        TestNode owner = group.waitForOwner();
        List<Integer> values = IntStream.rangeClosed(1, 40).boxed().toList();
        group.isolateNode(owner.id);
        values.stream().skip(1).forEach(group::proposeValue);
        group.runForMillis(20);
        int earlierReadCount = owner.storageReadCount;

        group.healLinks();
        group.waitUntil(() -> group.nodes.stream().allMatch(node -> node.appliedValues.size() == values.size()));

        assertThat(group.nodes)
                .allSatisfy(node -> assertThat(node.appliedValues).isEqualTo(values));
        assertThat(owner.storageReadCount).isGreaterThan(earlierReadCount + 30);
        assertThat(owner.replica.getUnappliedBytes()).isZero();
    }

    @Test
    void takesABacklogOnlyAsFastAsItAppliesItUntilACommitNeedsTheReplica() {
        // A follower applies one entry per step, and could receive ten.
        TestGroup group = TestGroup.startGroup(
                RaftOptions.DEFAULTS.withSizeLimits(new SizeLimits(1000, 400, 1, 1 << 20, 1 << 20)));
        group.isolateNode(3);
        for (int count = 0; count < 3_000; count++) {
            group.proposeValue(2);
        }
        group.waitUntil(() -> group.getNode(1).appliedValues.size() > 3_000);
        group.healLinks();
        group.runForMillis(500);
        RaftReplica returned = group.getReplica(3);
        assertThat(returned.getAppliedIndex()).isGreaterThan(400);
        assertThat(returned.getLastIndex() - returned.getAppliedIndex()).isLessThan(100);

        group.isolateNode(2);
        group.proposeValue(3);

        assertThat(group.waitUntil(() -> group.getNode(1).appliedValues.contains(3)))
                .isLessThan(1_000);
        assertThat(returned.getLastIndex() - returned.getAppliedIndex()).isGreaterThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1 << 16, 1 << 20, 40 << 20, 1L << 40})
    void fitsTheLimitsOfAReplicaIntoItsShare(long memoryBytes) {
        SizeLimits limits = RaftOptions.DEFAULTS.sizeLimits().fitToMemory(memoryBytes);

        assertThat(limits.tailBytes() + limits.getMaxResidentBytes() + limits.inFlightBytes())
                .isBetween(Math.min(memoryBytes, 40 << 20), memoryBytes);
    }
}
