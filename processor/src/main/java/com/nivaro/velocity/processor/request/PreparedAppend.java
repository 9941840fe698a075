package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.definition.FeatureSetDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.AppendCommand;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.state.FirstAnswers;
import com.nivaro.velocity.processor.state.RetentionHorizon;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.DecisionAnswer;
import com.nivaro.velocity.protocol.frame.FeatureRequest;
import org.jspecify.annotations.Nullable;

/**
 * An event that becomes an append, a duplicate or a refusal. Deduplication comes before the checks of its time, its feature set and
 * the required decision, so that the retry of a stored event succeeds.
 *
 * @param time the time as sent, or {@link #NO_TIME}
 * @param excludesCurrent whether the answer has the aggregates from before the event
 * @param features null unless the request names a feature set
 */
public record PreparedAppend(
        StreamDefinition stream,
        byte[] recordKey,
        long time,
        byte[] fields,
        boolean excludesCurrent,
        @Nullable FeatureRequest features,
        RetentionHorizon horizon)
        implements PreparedWrite {

    static final long NO_TIME = AppendCommand.NO_TIME;
    public static final String CONFLICT_MESSAGE =
            "an event with this key and id has other fields, another time or another decision";

    private static final String FUTURE_MESSAGE =
            "time must be at most %s ms ahead of the cluster time".formatted(Limits.MAX_FUTURE_MILLIS);

    @Override
    public byte[][] getRecordKeys() {
        return excludesCurrent ? new byte[][] {recordKey, createAnswerKey()} : new byte[][] {recordKey};
    }

    byte[] createAnswerKey() {
        return RecordKeys.writeAnswerKey(recordKey, 0, recordKey.length, new ByteWriter(recordKey.length))
                .toByteArray();
    }

    @Override
    public boolean hasErasedKey(Tombstones tombstones) {
        return tombstones.containsKeyOf(recordKey);
    }

    @Override
    public boolean hasFeatures() {
        return features != null;
    }

    @Override
    public long getRequiredTime() {
        return time == NO_TIME ? EXACT_TIME : time - Limits.MAX_FUTURE_MILLIS;
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        if (tryWriteRepetition(stored, null, timeMillis, entry)) {
            return;
        }
        String violation = findViolation(StreamDefinition.NO_DECISION, timeMillis);
        if (violation == null) {
            int prefixOffset = beginEventCommand(CommandType.APPEND, entry);
            SizePrefix.endContent(writeAppendHeader(timeMillis, entry).writeBytes(fields), prefixOffset);
        } else {
            CommandType.writeRefusal(ErrorCode.INVALID_INPUT, violation, entry);
        }
    }

    /**
     * Writes a duplicate or a refusal and returns true, unless the identity is free for this event.
     *
     * @param guard null unless the request names a decision
     */
    boolean tryWriteRepetition(
            byte[] @Nullable [] stored, @Nullable PreparedGuardedAppend guard, long timeMillis, ByteWriter entry) {
        if (stored[0] == null) {
            return false;
        }
        EventRecord original = EventRecord.decode(stored[0]);
        long expiredTime = horizon.getExpiredTime(stream, timeMillis);
        if (original.isMarker()) {
            if (original.conflictTime() <= expiredTime) {
                return false;
            }
        } else if (original.time() <= expiredTime) {
            // A record whose conflict time has expired too is absent, whether or not this replica has deleted it yet.
            if (time > original.conflictTime() || original.conflictTime() <= expiredTime) {
                return false;
            }
        } else if (repeatsRequest(original, guard)) {
            writeDuplicate(original, stored, timeMillis, entry);
            return true;
        }
        writeConflict(original, timeMillis, entry);
        return true;
    }

    /** Returns why this event, if it is new and names {@code decisionIndex}, is refused; or null. */
    @Nullable
    String findViolation(int decisionIndex, long timeMillis) {
        int requiredDecisionIndex = stream.requiredDecisionIndex();
        if (requiredDecisionIndex != StreamDefinition.NO_DECISION && decisionIndex != requiredDecisionIndex) {
            return "decision must be %s: it is the required_decision of stream %s"
                    .formatted(stream.decisions().get(requiredDecisionIndex).name(), stream.name());
        }
        if (features != null && stream.findFeatureSet(features.setName()) == null) {
            return "unknown feature set '%s'; stream '%s' has %s"
                    .formatted(
                            features.setName(),
                            stream.name(),
                            stream.featureSets().stream()
                                    .map(FeatureSetDefinition::name)
                                    .toList());
        }
        return findTimeViolation(timeMillis);
    }

    private @Nullable String findTimeViolation(long timeMillis) {
        long expiredTime = horizon.getExpiredTime(stream, timeMillis);
        if (time <= expiredTime) {
            if (time == NO_TIME) {
                return "time is required, because stream %s %s a retention"
                        .formatted(stream.name(), stream.hasRetention() ? "has" : "has had");
            }
            return stream.hasRetention() && expiredTime == horizon.getTime(timeMillis) - stream.retentionMillis()
                    ? "time must be less than the retention of %s ms behind the cluster time"
                            .formatted(stream.retentionMillis())
                    : "time must be after %s, up to which an earlier retention has expired events"
                            .formatted(expiredTime);
        }
        return time > timeMillis + Limits.MAX_FUTURE_MILLIS ? FUTURE_MESSAGE : null;
    }

    /** Like {@link CommandType#beginCommand}, for the command that stores this event. */
    int beginEventCommand(CommandType type, ByteWriter entry) {
        if (features != null) {
            SizePrefix.endContent(entry, CommandType.KEEP_VALUES.beginCommand(entry));
        }
        return type.beginCommand(entry);
    }

    /** Writes the body of the command up to the fields. */
    ByteWriter writeAppendHeader(long entryTime, ByteWriter entry) {
        return AppendCommand.writeHeader(time, excludesCurrent, entryTime, entry.writeBytes(recordKey));
    }

    private boolean repeatsRequest(EventRecord original, @Nullable PreparedGuardedAppend guard) {
        byte[] outcome = original.findOutcome(stream.name(), recordKey);
        return time == original.getSentTime()
                && original.hasFields(fields)
                && (outcome == null ? guard == null : guard != null && guard.isAnsweredBy(outcome));
    }

    /**
     * A conflict or a rejection tells the caller that no attempt with this payload ever takes effect. Events expire, or may later, so the
     * record must outlive the request's time; and a request whose time has expired may have been stored earlier.
     */
    private void writeConflict(EventRecord original, long timeMillis, ByteWriter entry) {
        // A recorded conflict keeps its segment on disk until its time has expired, also under a later retention.
        String violation = horizon.canExpire(stream) || time > timeMillis + Limits.MAX_FUTURE_MILLIS
                ? findTimeViolation(timeMillis)
                : null;
        if (violation != null) {
            CommandType.writeRefusal(ErrorCode.INVALID_INPUT, violation, entry);
        } else if (time > original.conflictTime()) {
            int prefixOffset = CommandType.RECORD_CONFLICT.beginCommand(entry);
            entry.writeSizedBytes(recordKey).writeBytes(original.encodeWithConflictTime(time));
            SizePrefix.endContent(entry, prefixOffset);
        } else if (original.isMarker()) {
            CommandType.writeRefusal(ErrorCode.EVENT_REJECTED, original.describeRejection(stream), entry);
        } else {
            CommandType.writeRefusal(ErrorCode.IDENTITY_CONFLICT, CONFLICT_MESSAGE, entry);
        }
    }

    private void writeDuplicate(EventRecord original, byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        byte[] outcome = original.findOutcome(stream.name(), recordKey);
        int prefixOffset;
        if (excludesCurrent) {
            prefixOffset = CommandType.REPLAY_ANSWER.beginCommand(entry);
            if (outcome != null) {
                OutcomeRecord.writeOutcome(outcome, DecisionAnswer.beginAnswer(entry, true));
            }
            FirstAnswers.writeReplay(original, stored[1], timeMillis, horizon, entry);
        } else if (outcome == null) {
            prefixOffset = CommandType.DUPLICATE.beginCommand(entry);
            writeDuplicateBody(original, entry);
        } else {
            prefixOffset = CommandType.GUARDED_DUPLICATE.beginCommand(entry);
            writeDuplicateBody(original, entry.writeSizedBytes(outcome));
        }
        SizePrefix.endContent(entry, prefixOffset);
    }

    private void writeDuplicateBody(EventRecord original, ByteWriter entry) {
        ByteReader key = new ByteReader(recordKey);
        entry.writeVarLong(RecordKeys.readStreamId(key));
        PackedText.skip(key);
        entry.writeBytes(recordKey, key.getOffset(), key.getRemaining());
        entry.writeVarLong(original.epoch()).writeVarLong(original.offset());
    }
}
