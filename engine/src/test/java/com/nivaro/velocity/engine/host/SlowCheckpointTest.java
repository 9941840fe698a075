package com.nivaro.velocity.engine.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.schema.Schema;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SlowCheckpointTest {
    private final ShardGroup group = new ShardGroup(Schema.parse(
            "streams: {charges: {fields: {card: string, note: {type: string, optional: true}}, primary_key: card}}",
            "test"));

    @AfterEach
    void closeShards() {
        group.shards.forEach(host -> host.shard.close());
    }

    @Test
    void handsOverIfOnlyTheOwnersCheckpointsAreBehind() {
        group.receiver.areCheckpointsStalled = true;
        assertThatThrownBy(this::appendLargeEvents).hasMessageContaining("checkpoints are behind");
        group.runTicks(500);
        assertThat(group.shards)
                .filteredOn(host -> host.shard.ownsPartitions())
                .hasSize(1)
                .doesNotContain(group.receiver);
    }

    @Test
    void stopsApplyingOnAFollowerThatIsOverItsBudgetWhileItsCheckpointsAreBehind() {
        BenchmarkShard follower = group.shards.getLast();
        follower.areCheckpointsStalled = true;
        follower.resourceShortage = "node 3 exceeds memory_budget";

        appendLargeEvents();

        assertThat(follower.states.getFirst().getUncheckpointedBytes())
                .isLessThan(5 * EngineOptions.DEFAULTS.checkpointBytes());
    }

    /** The limit of each partition alone would allow any total, given enough partitions. */
    @Test
    void stopsApplyingOnAFollowerThatHasExhaustedItsReserveDuringACheckpoint() {
        BenchmarkShard follower = group.shards.getLast();
        PartitionState state = follower.states.getFirst();
        follower.areCheckpointsStalled = true;
        appendLargeEvents(0, 5000);
        follower.resourceShortage = "node 3 exceeds memory_budget";
        follower.isReserveExhausted = true;
        long previousBytes = state.getUncheckpointedBytes();

        appendLargeEvents(5000, 6000);
        assertThat(state.getUncheckpointedBytes()).isEqualTo(previousBytes);

        follower.isReserveExhausted = false;
        group.runTicks(5000);
        assertThat(state.getOffset()).isEqualTo(group.receiver.states.getFirst().getOffset());
    }

    @Test
    void staysStoppedAsTheNewOwnerAndHandsOver() {
        List<BenchmarkShard> followers = group.shards.subList(1, 3);
        followers.forEach(follower -> follower.areCheckpointsStalled = true);
        appendLargeEvents(0, 5000);
        for (BenchmarkShard follower : followers) {
            follower.resourceShortage = "the node exceeds memory_budget";
            follower.isReserveExhausted = true;
        }
        appendLargeEvents(5000, 5100);
        long stoppedOffset = followers.getFirst().states.getFirst().getOffset();

        group.areLinksCut = true;
        group.receiver.shard.beginShutdown();
        group.runTicks(1000);
        group.areLinksCut = false;
        group.runTicks(3000);
        assertThat(followers).filteredOn(host -> host.shard.ownsPartitions()).hasSize(1);
        assertThat(followers).allMatch(host -> host.states.getFirst().getOffset() <= stoppedOffset + 1);

        BenchmarkShard other = followers.get(followers.getFirst().shard.ownsPartitions() ? 1 : 0);
        other.resourceShortage = null;
        other.isReserveExhausted = false;
        group.runTicks(5000);
        assertThat(other.shard.ownsPartitions()).isTrue();
    }

    private void appendLargeEvents() {
        appendLargeEvents(0, 30_000);
    }

    private void appendLargeEvents(int firstIndex, int endIndex) {
        String note = "x".repeat(15_000);
        for (int index = firstIndex; index < endIndex; index++) {
            group.sendAppend("e" + index, note);
            group.awaitAnswers(1);
        }
    }
}
