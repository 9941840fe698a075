package com.nivaro.velocity.processor.command;

import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.apply.HeldAnswers;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.ArchivedDecisions;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import org.jspecify.annotations.Nullable;

/** The commands that tie a partition to its archive, or end that at a restore. */
record ArchiveHandlers(PartitionComponents components, HeldAnswers heldAnswers) {
    void applyReport(ByteReader body, @Nullable AnswerSink sink) {
        ArchiveReport report = ArchiveReport.read(body);
        if (components.archive().tryApplyReport(report, components.progress().getLogTime())) {
            ArchivedDecisions decisions = components.archivedDecisions();
            decisions.confirmOffset(report.cutOffset());
            if (report.resumesDecisions() && components.archive().getRestoredFence() != 0) {
                decisions.resumeDecisions();
            }
            releaseOutcomes();
            AnswerSink.writeEmptyAnswer(sink);
        } else if (sink != null) {
            sink.refuse(ErrorCode.IDENTITY_CONFLICT, "the cluster has another archive, or has ended this one");
        }
    }

    /** Follows a change of the schema from {@code previous}. */
    void recordSchemaChange(Schema previous) {
        components
                .archivedDecisions()
                .recordSchemaChange(previous.getStreams(), components.progress().getOffset());
        releaseOutcomes();
    }

    void applyRestore(ByteReader body) {
        components
                .archivedDecisions()
                .applyRestore(
                        components.getSchema().getStreams(),
                        components.restoreGuard().isPending());
        components.restoreGuard().applyRestoreCommand(body);
        components.archive().forgetArchive();
    }

    void applyFencedRestore(ByteReader body) {
        components.archive().applyFencedRestore(body, components.progress().getLogTime());
    }

    /** Without an archive, waiting outcomes are kept for the next, unless the operator has also dropped every {@code durability: archive}. */
    private void releaseOutcomes() {
        if (components.archive().getArchiveId() == 0) {
            components.archivedDecisions().forgetSchemaChanges();
            if (components.getSchema().getStreams().stream()
                    .flatMap(stream -> stream.decisions().stream())
                    .noneMatch(DecisionDefinition::isArchived)) {
                components.archivedDecisions().confirmOffset(Long.MAX_VALUE);
            }
        }
        heldAnswers.releaseAnswers();
    }
}
