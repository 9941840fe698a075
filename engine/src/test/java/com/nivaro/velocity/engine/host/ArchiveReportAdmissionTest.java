package com.nivaro.velocity.engine.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import com.nivaro.velocity.protocol.frame.FrameType;
import org.junit.jupiter.api.Test;

final class ArchiveReportAdmissionTest {
    @Test
    void logsAReportWhileEveryNodeIsBelowItsDiskReserve() {
        var group = new ShardGroup(Schema.parse("streams: {s: {fields: {card: string}, primary_key: card}}", "test"));
        group.shards.forEach(shard -> shard.resourceShortage = "the node has less than 32 MiB of free disk");
        group.sendAppend("refused", "");
        assertThatThrownBy(() -> group.awaitAnswers(1)).hasMessageContaining("free disk");
        group.receiver.responses.clear();

        group.sendRequest(
                FrameType.REPORT_ARCHIVE,
                new ArchiveReport(ArchiveReport.Action.CLAIM, 7, 1, 0, 0, 1000, false)::write);
        group.awaitAnswers(1);
        assertThat(group.receiver.states.getFirst().getArchive().getArchiveId()).isEqualTo(7);
    }
}
