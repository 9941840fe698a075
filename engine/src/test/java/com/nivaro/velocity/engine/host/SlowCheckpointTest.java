package com.nivaro.velocity.engine.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

    private void appendLargeEvents() {
        String note = "x".repeat(15_000);
        for (int index = 0; index < 30_000; index++) {
            group.sendAppend("e" + index, note);
            group.awaitAnswers(1);
        }
    }
}
