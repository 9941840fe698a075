package com.nivaro.velocity.processor.command;

import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** The commands that start, describe or accept a timeline after data loss or a restore. */
record TimelineHandlers(PartitionComponents components) {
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
        components.lineage().trySkip(progress, progress.getOffset() + body.readCounter(), components.feed());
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
        AnswerSink.writeAnswer(
                sink, answer -> answer.writeVarLong(components.restoreGuard().getLostSinceMillis()));
    }
}
