package com.nivaro.velocity.processor.command;

import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.apply.HeldAnswers;
import com.nivaro.velocity.processor.apply.StreamAppliers;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.request.PreparedAppend;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.TombstoneForwarding;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.BindingAnswer;
import com.nivaro.velocity.protocol.frame.DecisionAnswer;
import com.nivaro.velocity.protocol.frame.ErasureAnswer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands that answer a client's write, other than the new events that {@code EntryApplier} applies. */
record RequestHandlers(PartitionComponents components, StreamAppliers streams, HeldAnswers heldAnswers) {
    void applyAppendWithOutcome(ByteReader body, @Nullable AnswerSink sink) {
        String reason = body.readString();
        int start = body.getOffset();
        int end = start + body.getRemaining();
        WindowOperation key = new WindowOperation();
        int streamId = components.windows().decodePrimaryKey(body, key);
        components.digest().startHashing();
        streams.getDecisionApplier(streamId).applyAppendWithOutcome(body.getArray(), start, end, key, reason, sink);
    }

    void applyDuplicate(ByteReader body, @Nullable AnswerSink sink) {
        AnswerSink.writeRepeatedAnswer(sink, answer -> writeDuplicateAnswer(body, answer));
    }

    void applyGuardedDuplicate(ByteReader body, @Nullable AnswerSink sink) {
        AnswerSink.writeRepeatedAnswer(sink, answer -> {
            OutcomeRecord.writeOutcome(body.readSizedBytes(), DecisionAnswer.beginAnswer(answer, true));
            writeDuplicateAnswer(body, answer);
        });
    }

    void applyReplayedAnswer(ByteReader body, @Nullable AnswerSink sink) {
        AnswerSink.writeRepeatedAnswer(
                sink, answer -> answer.writeBytes(body.getArray(), body.getOffset(), body.getRemaining()));
    }

    void applyConflict(ByteReader body, @Nullable AnswerSink sink) {
        byte[] key = body.readSizedBytes();
        EventRecord record = EventRecord.decode(body.readBytes(body.getRemaining()));
        components.records().putRecord(key, record.array());
        if (sink != null && record.isMarker()) {
            int streamId = RecordKeys.readStreamId(new ByteReader(key));
            sink.refuse(
                    ErrorCode.EVENT_REJECTED,
                    record.describeRejection(components.getSchema().getStreams().get(streamId)));
        } else if (sink != null) {
            sink.refuse(ErrorCode.IDENTITY_CONFLICT, PreparedAppend.CONFLICT_MESSAGE);
        }
    }

    void applyRefusal(ByteReader body, @Nullable AnswerSink sink) {
        if (sink != null) {
            sink.refuse(ErrorCode.fromWireCode(body.readByte()), body.readString());
        }
    }

    void applyBinding(ByteReader body, @Nullable AnswerSink sink) {
        putRecord(body);
        AnswerSink.writeAnswer(sink, answer -> writeBindingAnswer(true, answer));
    }

    void applyRepeatedBinding(ByteReader body, @Nullable AnswerSink sink) {
        AnswerSink.writeRepeatedAnswer(sink, answer -> writeBindingAnswer(false, answer));
    }

    void applyDecision(ByteReader body, @Nullable AnswerSink sink) {
        DecisionBody decision = DecisionBody.decode(body.readSizedBytes());
        byte[] outcome = streams.getDecisionApplier(decision.streamId()).applyDecision(decision, body);
        int streamId = decision.streamId();
        if (components.waitsForArchive(
                components.getSchema().getStreams().get(streamId).decisions().get(decision.decisionIndex()))) {
            components
                    .archivedDecisions()
                    .addOutcome(
                            streamId,
                            components.progress().getOffset(),
                            components.feed().getCount(streamId) - 1);
        }
        heldAnswers.answerOutcome(sink, outcome, false, components.progress().getLogTime());
    }

    void applyReplayedOutcome(ByteReader body, @Nullable AnswerSink sink) {
        heldAnswers.answerOutcome(
                sink,
                body.readBytes(body.getRemaining()),
                true,
                components.progress().getLogTime());
    }

    /** Below feature level 4, the answer asks the client to send the tombstone to the other partitions. */
    void applyErasure(ByteReader body, @Nullable AnswerSink sink) {
        Tombstone tombstone = Tombstone.read(body);
        ApplyProgress progress = components.progress();
        TombstoneForwarding forwarding = components.erasures().getForwarding();
        components.erasures().addTombstone(tombstone, progress.getOffset(), progress.getLogTime());
        components.stateUpdates().removeErasedUpdates(components.erasures().getTombstones());
        // A repetition sends it again, because accepted data loss can have taken it from another partition.
        forwarding.forwardTombstone(tombstone, components.outbox(), progress.getOffset());
        AnswerSink.writeAnswer(
                sink,
                answer -> ErasureAnswer.write(
                        answer,
                        progress.getEpoch(),
                        progress.getOffset(),
                        tombstone,
                        forwarding.needsForwarding(components.getSchema(), tombstone.streamId())
                                        && !forwarding.hasStarted(tombstone.streamId())
                                ? components.outbox().listLastSequences()
                                : List.of()));
    }

    void applyTombstoneForwarding(ByteReader body) {
        components
                .erasures()
                .getForwarding()
                .applyCommand(
                        body,
                        components.erasures().getTombstones(),
                        components.outbox(),
                        components.progress().getOffset());
    }

    private void putRecord(ByteReader body) {
        components.records().putRecord(body.readSizedBytes(), body.readBytes(body.getRemaining()));
    }

    private void writeDuplicateAnswer(ByteReader body, ByteWriter answer) {
        streams.getEventApplier(body.readVarInt()).writeDuplicateAnswer(body, answer);
    }

    private void writeBindingAnswer(boolean isNew, ByteWriter answer) {
        BindingAnswer.write(
                answer, components.progress().getEpoch(), components.progress().getOffset(), isNew);
    }
}
