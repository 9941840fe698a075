package com.nivaro.velocity.processor.command;

import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import org.jspecify.annotations.Nullable;

/** The commands that tie a partition to its archive, or end that at a restore. */
record ArchiveHandlers(PartitionComponents components) {
    void applyReport(ByteReader body, @Nullable AnswerSink sink) {
        ArchiveReport report = ArchiveReport.read(body);
        if (components.archive().tryApplyReport(report, components.progress().getLogTime())) {
            AnswerSink.writeEmptyAnswer(sink);
        } else if (sink != null) {
            sink.refuse(ErrorCode.IDENTITY_CONFLICT, "the cluster has another archive, or has ended this one");
        }
    }

    void applyRestore(ByteReader body) {
        components.restoreGuard().applyRestoreCommand(body);
        components.archive().forgetArchive();
    }

    void applyFencedRestore(ByteReader body) {
        components.archive().applyFencedRestore(body, components.progress().getLogTime());
    }
}
