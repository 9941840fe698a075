package com.nivaro.velocity.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.BackupEntries;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The gauge behind the critical alert {@code VelocityPartitionRefusesWrites}. */
final class RefusedDecisionsGaugeTest {
    private static final String TEMPLATE =
            "streams: {s: {fields: {card: string}, primary_key: card, decisions: {pay: {target: key, durability: %s}}}}";

    @Test
    void isSetWithoutAnArchiveAndBeyondItsMaximumLag() {
        var group = new ShardGroup(Schema.parse(TEMPLATE.formatted("archive"), "test"));
        assertThat(refusesWrites(group)).isTrue();

        group.sendRequest(
                FrameType.REPORT_ARCHIVE,
                new ArchiveReport(ArchiveReport.Action.CLAIM, 7, 1, 0, 0, 1000, false)::write);
        group.awaitAnswers(1);
        assertThat(refusesWrites(group)).isFalse();

        group.runTicks(1100);
        assertThat(refusesWrites(group)).isTrue();
    }

    @Test
    void isSetUntilARestoreIsAccepted() {
        var group = new ShardGroup(Schema.parse(TEMPLATE.formatted("zones"), "test"));
        assertThat(refusesWrites(group)).isFalse();

        new BackupEntries.Replay(group.receiver.states.getFirst(), 0).markRestored(new UUID(1, 2), 1, 0, 0);
        assertThat(refusesWrites(group)).isTrue();
    }

    private static boolean refusesWrites(ShardGroup group) {
        return group.receiver.shard.getGauges().replicas().getFirst().refusesWrites();
    }
}
