package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.OfflineOutput;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.decision.DecisionEvaluator;
import com.nivaro.velocity.processor.decision.DecisionEvaluator.Verdict;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.AppendCommand;
import com.nivaro.velocity.processor.format.CompactOutcome;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FeedRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.KeyStateUpdates;
import com.nivaro.velocity.processor.state.OutcomeFeed;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.RecentRecords;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.DecisionAnswer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the decisions of one stream, in one version of the schema. The updates, the outcome and its feed record take
 * effect in one command. Its protected methods are the steps in which release 0.1.0 differs.
 */
public class DecisionApplier {
    public static final String LATE_EVENT_MESSAGE =
            "time is before the current window of an aggregate that the decision"
                    + " reads, or further behind the cluster time than its sliding window allows, so the event cannot be checked against its own period";

    private static final String FAILED_UPDATE_MESSAGE =
            "the recorded outcome cannot be applied, because the decision's update or on_decline fails, or reads an aggregate whose window no longer covers the event";

    private final int streamId;
    private final String streamName;
    private final boolean hasNamedDecisionIds;

    private final ApplyProgress progress;
    private final RecentRecords records;
    private final KeyStateUpdates updates;
    private final OutcomeFeed feed;
    private final @Nullable OfflineOutput offlineOutput;
    private final EventApplier events;
    private final DecisionEvaluator evaluator;
    private final FieldValues event;
    private final FieldValues updatedEvent;
    private final DecisionState state;
    private final List<DecisionDefinition> decisions;
    private final AppendCommand append = new AppendCommand();
    private final ByteReader reader = new ByteReader();
    private final ByteWriter outcome = new ByteWriter();
    private final ByteWriter scratch = new ByteWriter();

    protected DecisionApplier(StreamDefinition stream, PartitionComponents components, EventApplier events) {
        this.events = events;

        streamId = stream.id();
        streamName = stream.name();
        hasNamedDecisionIds = components.getSchema().hasNamedDecisionIds(streamId);
        progress = components.progress();
        records = components.records();
        updates = components.stateUpdates();
        feed = components.feed();
        PartitionWindows windows = components.windows();
        offlineOutput = windows.findOfflineOutput();
        event = new FieldValues(stream.fields());
        updatedEvent = new FieldValues(stream.fields());
        state = new DecisionState(stream, components);
        decisions = stream.decisions();
        evaluator = new DecisionEvaluator(stream, windows, event, state.getValues());
    }

    /** Applies the rest of a {@code CommandType#DECIDE} after {@code body}, and returns the value of the outcome record. */
    public final byte[] applyDecision(DecisionBody body, ByteReader command) {
        loadState(body, command);
        evaluator.selectKeys(null);
        if (!body.hasEvent()) {
            state.loadValues(body, null);
            return storeOutcome(body, evaluateDecision(evaluator, body, 0, progress.getLogTime()), null);
        }
        if (!command.hasRemaining()) {
            return declineMissingEvent(body, 0);
        }
        byte[] eventKey = body.createEventKey();
        EventRecord record =
                EventRecord.decode(updates.resolveValue(eventKey, command.readBytes(command.getRemaining())));
        if (record.isMarker()) {
            return declineMissingEvent(body, record.conflictTime());
        }
        state.loadValues(body, record.loadFields(event));
        Verdict verdict = record.isRejected()
                ? Verdict.decline(DecisionDefinition.EVENT_REJECTED)
                : evaluateDecision(evaluator, body, record.time(), progress.getLogTime());
        byte[] mutableFields = verdict.mutableFields();
        if (mutableFields == null) {
            return storeOutcome(body, verdict, event);
        }
        EventRecord updated = record.withMutableFields(mutableFields);
        records.putRecord(eventKey, updated.array());
        recordEventUpdate(eventKey, updated.array());
        events.getAggregator().correctEvent(eventKey, updated, event, updated.loadFields(updatedEvent));
        return storeOutcome(body, verdict, updatedEvent);
    }

    /** {@code markerTime} is the conflict time of the marker that has the event's identity already, or 0. */
    private byte[] declineMissingEvent(DecisionBody body, long markerTime) {
        if (decisions.get(body.decisionIndex()).rejectsMissingEvent()) {
            // No event with a later time has been accepted anywhere yet.
            long time = Math.max(markerTime, progress.getLogTime() + Limits.MAX_FUTURE_MILLIS);
            byte[] eventKey = body.createEventKey();
            byte[] marker = EventRecord.encodeMarker(
                    time, progress.getEpoch(), progress.getOffset(), progress.getLogTime(), body.decisionIndex());
            records.putRecord(eventKey, marker);
            recordEventUpdate(eventKey, marker);
        }
        state.loadValues(body, null);
        return storeOutcome(body, Verdict.decline(DecisionDefinition.EVENT_NOT_FOUND), null);
    }

    /** Applies the {@code CommandType#GUARDED_APPEND} from {@code start} to {@code end}; {@code key} is its primary key. */
    void applyGuardedAppend(byte[] payload, int start, int end, WindowOperation key, @Nullable AnswerSink sink) {
        applyGuard(readGuard(payload, start, end, key), start, key, append, reader, sink);
    }

    /** Like {@link #applyGuardedAppend}, with the outcome that {@code reason} gives. It is empty for an approval. */
    public final void applyAppendWithOutcome(
            byte[] payload, int start, int end, WindowOperation key, String reason, @Nullable AnswerSink sink) {
        DecisionBody body = readGuard(payload, start, end, key);
        loadGuardedEvent(body, start, key, append, reader);
        Verdict verdict = evaluator.evaluateUpdates(body, reason, append.getTime(), progress.getLogTime());
        if (!evaluator.isEventTooLate() && verdict.reason().equals(reason)) {
            applyVerdict(body, verdict, start, key, append, reader, sink);
        } else if (sink != null) {
            sink.refuse(ErrorCode.INVALID_INPUT, FAILED_UPDATE_MESSAGE);
        }
    }

    /** Loads {@link #append} and the snapshot of {@link #state}, and leaves {@link #reader} at the event's fields. */
    private DecisionBody readGuard(byte[] payload, int start, int end, WindowOperation key) {
        int recordKeyEnd = key.keyOffset + key.keyLength;
        append.readHeader(
                reader.wrap(payload, recordKeyEnd, end - recordKeyEnd), progress.getEntryTime(), progress.getLogTime());
        scratch.clear();
        DecisionBody.writeAppendPrefix(
                new ByteReader(payload, start, recordKeyEnd - start), reader.readVarInt(), scratch);
        int parametersLength = reader.readVarInt();
        scratch.writeBytes(payload, reader.skipBytes(parametersLength), parametersLength);
        DecisionBody body = DecisionBody.decode(scratch.toByteArray());
        loadState(body, reader);
        return body;
    }

    /** The array of {@code fields} has the event's record key from {@code start}, which ends with {@code key}. */
    public final void applyGuard(
            DecisionBody body,
            int start,
            WindowOperation key,
            AppendCommand header,
            ByteReader fields,
            @Nullable AnswerSink sink) {
        loadGuardedEvent(body, start, key, header, fields);
        Verdict verdict = evaluateDecision(evaluator, body, header.getTime(), progress.getLogTime());
        if (!evaluator.isEventTooLate()) {
            applyVerdict(body, verdict, start, key, header, fields, sink);
        } else if (sink != null) {
            sink.refuse(ErrorCode.INVALID_INPUT, LATE_EVENT_MESSAGE);
        }
    }

    private void loadGuardedEvent(
            DecisionBody body, int start, WindowOperation key, AppendCommand header, ByteReader fields) {
        event.loadFields(fields.getArray(), fields.getOffset(), fields.getRemaining());
        state.loadValues(body, event);
        evaluator.selectKeys(events.beginEvent(fields.getArray(), start, key, header.getTime(), event));
    }

    /** Stores and aggregates the guarded event, whose values are in {@link #event}, and answers its append. */
    private void applyVerdict(
            DecisionBody body,
            Verdict verdict,
            int start,
            WindowOperation key,
            AppendCommand header,
            ByteReader fields,
            @Nullable AnswerSink sink) {
        byte[] payload = fields.getArray();
        byte[] mutableFields = verdict.mutableFields();
        if (mutableFields != null) {
            event.overlayFields(mutableFields, 0, mutableFields.length);
        }
        concludeDecision(body, verdict, event);
        boolean isRejected = !verdict.isApproved() && mutableFields == null;
        scratch.clear();
        EventRecord.writeGuardedHeader(
                header,
                progress.getEpoch(),
                progress.getOffset(),
                progress.getLogTime(),
                mutableFields,
                outcome,
                isRejected,
                scratch);
        int recordKeyEnd = key.keyOffset + key.keyLength;
        storeGuardedEvent(
                payload,
                start,
                recordKeyEnd,
                scratch.writeBytes(payload, fields.getOffset(), fields.getRemaining()),
                header.getTime());
        if (offlineOutput != null) {
            offlineOutput.acceptReason(verdict.reason());
        }

        ByteWriter answer = sink == null ? null : sink.beginAnswer();
        if (answer != null) {
            CompactOutcome compact = CompactOutcome.decode(outcome.getArray(), 0);
            byte[] decisionId =
                    compact.computeAppendDecisionId(streamName, payload, start, recordKeyEnd, header.getSentTime());
            compact.writeOutcome(
                    progress.getEpoch(),
                    progress.getOffset(),
                    progress.getLogTime(),
                    body,
                    decisionId,
                    DecisionAnswer.beginAnswer(answer, false));
        }

        events.aggregateEvent(payload, start, key, header, isRejected, verdict.isApproved(), answer);
        if (sink != null && answer != null) {
            sink.endAnswer();
        }
    }

    private void storeGuardedEvent(byte[] payload, int keyStart, int keyEnd, ByteWriter value, long eventTime) {
        records.beginRecord(payload, keyStart, keyEnd - keyStart).writeBytes(value.getArray(), 0, value.getSize());
        records.endRecord();
        if (offlineOutput != null) {
            return;
        }
        FeedRecord.writeEventPrefix(payload, keyStart, keyEnd, feed.beginOutcome(streamId))
                .writeBytes(value.getArray(), 0, value.getSize());
        endGuardedOutcome(feed, streamId, eventTime);
    }

    /** Stores the outcome of a decision on an event or a key, and returns the value of its record. */
    private byte[] storeOutcome(DecisionBody body, Verdict verdict, @Nullable FieldValues eventValues) {
        concludeDecision(body, verdict, eventValues);
        byte[] value = OutcomeRecord.encodeValue(
                progress.getEpoch(),
                progress.getOffset(),
                progress.getLogTime(),
                body,
                body.computeDecisionId(),
                CompactOutcome.decode(outcome.getArray(), 0));
        records.putRecord(body.createOutcomeKey(), value);
        feed.beginOutcome(streamId).writeBytes(value);
        feed.endOutcome(streamId);
        return value;
    }

    /** Stores the state after {@code verdict}, and leaves the {@link CompactOutcome} in {@link #outcome}. */
    private void concludeDecision(DecisionBody body, Verdict verdict, @Nullable FieldValues eventValues) {
        byte[] updatedState = verdict.updatedState();
        if (updatedState != null) {
            state.storeValues(body, updatedState);
        }
        outcome.clear();
        CompactOutcome.write(
                body,
                verdict.reason(),
                loadOutcomeParameters(body),
                eventValues,
                state.getValues(),
                hasNamedDecisionIds,
                outcome);
    }

    protected Verdict evaluateDecision(DecisionEvaluator evaluator, DecisionBody body, long eventTime, long logTime) {
        return evaluator.evaluateDecision(body, eventTime, logTime);
    }

    /** Returns the parameters that the outcome stores, or null for those of the request without their defaults. */
    protected @Nullable FieldValues loadOutcomeParameters(DecisionBody body) {
        return evaluator.loadParameters(body);
    }

    /** Makes the new value of an event visible to the decisions that were logged with an older one. */
    protected void recordEventUpdate(byte[] eventKey, byte[] value) {
        updates.addUpdate(eventKey, progress.getOffset(), value);
    }

    protected void endGuardedOutcome(OutcomeFeed feed, int streamId, long eventTime) {
        feed.endExpiringOutcome(streamId, eventTime);
    }

    /** Consumes the snapshot of the keys' state. */
    public final void loadState(DecisionBody body, ByteReader command) {
        state.readSnapshot(body, command);
    }
}
