package com.nivaro.velocity.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.context.FreshnessRounds;
import com.nivaro.velocity.raft.context.RaftOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FollowerCommitTest {
    private final TestGroup group = TestGroup.startGroup();

    @Test
    void appliesOnAFollowerBeforeTheOwnerKnowsOfTheCommit() {
        commitOnNodeTwoOnly();

        assertThat(group.getNode(1).appliedValues).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void needsTheSyncOfBothTheOwnerAndTheFollower(int stalledNodeId) {
        group.isolateNode(3);
        group.getNode(stalledNodeId).isDiskStalled = true;
        group.proposeValue(2);
        group.runForMillis(100);

        assertThat(group.getNode(2).appliedValues).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void confirmsNoLaterRoundWithoutWhatAFollowerHasCommitted(int readerId) {
        commitOnNodeTwoOnly();
        long round = group.getReplica(readerId).requestFreshnessRound();
        group.runForMillis(50);
        assertThat(group.getReplica(readerId).getConfirmedRound()).isLessThan(round);

        group.getNode(3).isDiskStalled = false;
        group.waitUntil(() -> group.getReplica(readerId).getConfirmedRound() >= round);
        assertThat(group.getNode(readerId).appliedValues).containsExactly(1, 2);
    }

    @Test
    void confirmsRoundsAfterAReadIndexOfEntriesThatWereNeverCommitted() {
        FreshnessRounds rounds = new FreshnessRounds(RaftOptions.DEFAULTS, 0);
        rounds.startDueRound(0);
        rounds.startDueRound(RaftOptions.DEFAULTS.heartbeatNanos());
        rounds.recordProof(1, 50);
        rounds.recordProof(2, 10);
        rounds.confirmProofs(10);

        assertThat(rounds.getConfirmedRound()).isEqualTo(2);
    }

    @Test
    void ignoresADurableIndexFromBeforeTheOwnerLostItsDisk() {
        group.isLinkCut = (from, _) -> from == 1;
        group.proposeValue(2);
        group.runForMillis(5);
        group.getNode(1).startWithEmptyDisk();
        group.healLinks();
        group.runForMillis(3);

        group.deliverLostMessages(2);
        group.runForMillis(1);

        assertThat(group.getReplica(2).getDurableIndex())
                .isGreaterThan(group.getReplica(3).getDurableIndex());
        assertThat(group.getNode(2).appliedValues).containsExactly(1);
    }

    /** The owner hears no acknowledgement of the entry. */
    private void commitOnNodeTwoOnly() {
        group.getNode(3).isDiskStalled = true;
        group.isLinkCut = (from, _) -> from == 2;
        group.proposeValue(2);
        group.runForMillis(3);
        assertThat(group.getNode(2).appliedValues).containsExactly(1, 2);
    }
}
