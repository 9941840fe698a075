package com.nivaro.velocity.processor.command;

import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.PartitionLineage;
import com.nivaro.velocity.protocol.PositionStatus;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** The commands that start, describe or accept a timeline after data loss or a restore. */
record TimelineHandlers(PartitionComponents components) {
    /** A lost history can be ahead by a few restarts. A wider skip would let one caller use up the timeline's offsets. */
    private static final long MAX_REPORTED_LEAD = 8 * Timelines.MIN_RESTART_GAP;

    void applyFork(ByteReader body) {
        components.lineage().applyFork(body, components.feed());
    }

    void applyClusterFork(ByteReader body) {
        components.lineage().applyClusterFork(body, components.feed());
        components.inbox().clearReflectedOffsets();
    }

    void applyTimelineStart(ByteReader body) {
        ApplyProgress progress = components.progress();
        progress.setOffset(components.lineage().applyTimelineStart(body, components.feed(), progress.getOffset()));
        components.outbox().announceTimeline(progress.getOffset());
    }

    void applySkip(ByteReader body) {
        ApplyProgress progress = components.progress();
        components.lineage().skipOffsets(progress, progress.getOffset() + body.readCounter(), components.feed());
    }

    void applyLostPosition(ByteReader body, @Nullable AnswerSink sink) {
        ApplyProgress progress = components.progress();
        PartitionLineage lineage = components.lineage();
        long offset = body.readCounter();
        PositionStatus status = lineage.getPositionStatus(offset, progress.getOffset() - 1);
        if (status == PositionStatus.LOST) {
            components.archivedDecisions().forgetRestore();
            components.restoreGuard().recordRollback(lineage.getEpochs().getTimeBefore(offset));
            // A skip keeps new commands from taking the offset, and lets an acceptance cover it.
            if (offset >= progress.getOffset() && offset - progress.getOffset() <= MAX_REPORTED_LEAD) {
                lineage.skipOffsets(progress, offset + Timelines.MIN_RESTART_GAP, components.feed());
            }
        }
        AnswerSink.writeAnswer(sink, answer -> answer.writeEnum(status));
    }

    void applyRecordLoss(ByteReader body) {
        if (components.restoreGuard().getRecordLosses().applyReport(body)) {
            components.archivedDecisions().forgetRestore();
        }
    }

    void applyStepDown(ByteReader body) {
        components.lineage().applyStepDown(body, components.progress().getOffset());
    }

    void applyHistoryMark(ByteReader body, @Nullable AnswerSink sink) {
        AnswerSink.writeAnswer(sink, answer -> {
            components.progress().writePosition(answer);
            components.lineage().writeOffsets(answer);
            if (components.lineage().getEpochs().isRecording()) {
                components
                        .lineage()
                        .getLostOffsets(components.progress().getOffset())
                        .write(answer);
            }
        });
    }

    void applyRestoreAcceptance(ByteReader body, @Nullable AnswerSink sink) {
        components.restoreGuard().applyAcceptCommand(body);
        components.archivedDecisions().forgetRestore();
        components.lineage().acceptLostOffsets(components.progress().getOffset());
        AnswerSink.writeAnswer(sink, components.restoreGuard()::writeAcceptAnswer);
    }
}
