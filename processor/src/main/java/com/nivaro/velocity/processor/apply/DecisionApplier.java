package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.decision.DecisionEvaluator;
import com.nivaro.velocity.processor.decision.DecisionEvaluator.Verdict;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.AppendCommand;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.FirstAnswers;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.RecentRecords;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies decisions. The updates, the outcome and its feed record take effect in one command. */
final class DecisionApplier {
    static final String LATE_EVENT_MESSAGE = "time is before the current window of an aggregate that the decision"
            + " reads, so the event cannot be checked against its own period";

    private final Schema schema;
    private final PartitionComponents components;
    private final ApplyProgress progress;
    private final RecentRecords records;
    private final EventApplier[] eventsByStream;
    private final AppendCommand append = new AppendCommand();
    private final FirstAnswers firstAnswers;
    private final DecisionEvaluator[] evaluatorByStream;
    private final WindowOperation primaryKey = new WindowOperation();

    DecisionApplier(Schema schema, PartitionComponents components, EventApplier[] eventsByStream) {
        this.schema = schema;
        this.components = components;
        this.eventsByStream = eventsByStream;
        progress = components.progress();
        records = components.records();
        firstAnswers = new FirstAnswers(progress, records);
        evaluatorByStream =
                schema.getStreams().stream().map(DecisionEvaluator::new).toArray(DecisionEvaluator[]::new);
    }

    /** Applies a {@code CommandType#DECIDE}, and returns the value of the outcome record. */
    byte[] applyDecision(ByteReader command, boolean isLegacy) {
        DecisionBody body = DecisionBody.decode(command.readSizedBytes());
        byte[] state = components.stateUpdates().resolveSnapshot(body.createStateKey(), command);
        EventRecord event = command.hasRemaining()
                ? EventRecord.decode(components
                        .stateUpdates()
                        .resolveValue(body.createEventKey(), command.readBytes(command.getRemaining())))
                : null;
        Verdict verdict;
        if (event == null && body.hasEvent()) {
            verdict = Verdict.decline(DecisionDefinition.EVENT_NOT_FOUND);
        } else if (event != null && event.isRejected()) {
            verdict = Verdict.decline(DecisionDefinition.EVENT_REJECTED);
        } else {
            verdict = evaluateDecision(body, event, state, isLegacy);
        }
        FieldValues values = event == null ? null : loadValues(body, event);
        EventRecord updatedEvent = verdict.updatedEvent();
        if (values != null && updatedEvent != null) {
            FieldValues updatedValues = loadValues(body, updatedEvent);
            byte[] eventKey = body.createEventKey();
            records.putRecord(eventKey, updatedEvent.array());
            if (!isLegacy) {
                components.stateUpdates().addUpdate(eventKey, progress.getOffset(), updatedEvent.array());
            }
            eventsByStream[body.streamId()].getAggregator().correctEvent(eventKey, updatedEvent, values, updatedValues);
            values = updatedValues;
        }
        byte[] outcome = recordOutcome(body, body.computeDecisionId(), verdict, values, state, isLegacy);
        records.putRecord(body.createOutcomeKey(), outcome);
        return outcome;
    }

    /**
     * Applies a {@code CommandType#GUARDED_APPEND}, and returns the value of the outcome record, or null if the event is
     * too late and has no effect. Unless {@code appendAnswer} is null, it receives the rest of the answer.
     */
    byte @Nullable [] applyGuardedAppend(ByteReader command, boolean isLegacy, @Nullable ByteWriter appendAnswer) {
        DecisionBody body = DecisionBody.decode(command.readSizedBytes());
        byte[] state = components.stateUpdates().resolveSnapshot(body.createStateKey(), command);
        int recordKeyOffset = command.getOffset();
        RecordKeys.readStreamId(command);
        PackedText.skip(command);
        PartitionWindows windows = components.windows();
        windows.decodeKey(windows.getWindowsIndex(body.streamId(), 0), command, primaryKey);
        EventApplier events = eventsByStream[body.streamId()];
        append.readHeader(command, isLegacy, progress.getEntryTime(), progress.getLogTime());
        ByteWriter sentValue = new ByteWriter();
        events.writeRecordHeader(append, sentValue);
        EventRecord sentEvent = EventRecord.decode(sentValue
                .writeBytes(command.getArray(), command.getOffset(), command.getRemaining())
                .toByteArray());
        Verdict verdict = evaluateDecision(body, sentEvent, state, isLegacy);
        if (evaluatorByStream[body.streamId()].isEventTooLate()) {
            return null;
        }
        EventRecord event = Objects.requireNonNullElse(verdict.updatedEvent(), sentEvent);
        FieldValues values = loadValues(body, event);
        byte[] outcome = recordOutcome(body, body.computeAppendDecisionId(event), verdict, values, state, isLegacy);
        boolean isRejected = !verdict.isApproved() && verdict.updatedEvent() == null;
        records.putRecord(body.createEventKey(), event.encodeWithOutcome(outcome, isRejected));
        boolean excludesCurrent = append.excludesCurrent();
        if (excludesCurrent) {
            KeyWindows primary = windows.getWindows(primaryKey.windowsIndex);
            firstAnswers.storeAnswer(primary, command.getArray(), recordKeyOffset, primaryKey, event.time());
        }
        if (!isRejected) {
            boolean loadsTotals = appendAnswer != null && !excludesCurrent;
            events.getAggregator()
                    .addEvent(command.getArray(), recordKeyOffset, primaryKey, event.time(), values, loadsTotals);
        }
        if (appendAnswer != null) {
            events.writeAppendAnswer(appendAnswer);
        }
        return outcome;
    }

    /** Leaves the totals of the primary key loaded. */
    private Verdict evaluateDecision(DecisionBody body, @Nullable EventRecord event, byte[] state, boolean isLegacy) {
        KeyWindows primary = components.windows().getWindows(body.streamId(), 0);
        return evaluatorByStream[body.streamId()].evaluateDecision(
                body, event, state, primary, progress.getLogTime(), isLegacy);
    }

    /** Stores the state after {@code verdict} and the feed record, and returns the value of the outcome record. */
    private byte[] recordOutcome(
            DecisionBody body,
            byte[] decisionId,
            Verdict verdict,
            @Nullable FieldValues eventValues,
            byte[] state,
            boolean isLegacy) {
        byte[] updatedState = verdict.updatedState();
        if (updatedState != null) {
            byte[] stateKey = body.createStateKey();
            records.putRecord(stateKey, updatedState);
            components.stateUpdates().addUpdate(stateKey, progress.getOffset(), updatedState);
        }
        FieldValues stateValues =
                KeyStateRecord.decodeValue(getStream(body), updatedState == null ? state : updatedState);
        byte[] usedBody = isLegacy
                ? body.array()
                : body.encodeWithDefaults(
                        getStream(body).decisions().get(body.decisionId()).parameters());
        byte[] outcome = OutcomeRecord.encodeValue(
                progress.getEpoch(),
                progress.getOffset(),
                progress.getLogTime(),
                body,
                usedBody,
                verdict.reason(),
                decisionId,
                eventValues,
                stateValues);
        records.putRecord(components.feed().addOutcome(body.streamId()), outcome);
        return outcome;
    }

    private FieldValues loadValues(DecisionBody body, EventRecord event) {
        return event.loadFields(new FieldValues(getStream(body).fields()));
    }

    private StreamDefinition getStream(DecisionBody body) {
        return schema.getStreams().get(body.streamId());
    }
}
