package com.nivaro.velocity.engine.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.schema.Schema;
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
        BenchmarkShard follower = group.shards.getLast();
        PartitionState state = follower.states.getFirst();
        follower.areCheckpointsStalled = true;
        appendLargeEvents(0, 5000);
        follower.resourceShortage = "node 3 exceeds memory_budget";
        follower.isReserveExhausted = true;
        long previousBytes = state.getUncheckpointedBytes();
        appendLargeEvents(5000, 5100);

        group.receiver.shard.beginShutdown();
        group.shards.get(1).resourceShortage = "node 2 exceeds memory_budget";
        group.shards.get(1).isReserveExhausted = true;
        for (int tick = 0; tick < 10_000 && !follower.shard.ownsPartitions(); tick++) {
            group.runTicks(1);
        }
        assertThat(follower.shard.ownsPartitions()).isTrue();
        group.runTicks(100);
        assertThat(state.getUncheckpointedBytes()).isEqualTo(previousBytes);

        group.shards.get(1).resourceShortage = null;
        group.shards.get(1).isReserveExhausted = false;
        group.runTicks(5000);
        assertThat(group.shards.get(1).shard.ownsPartitions()).isTrue();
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
