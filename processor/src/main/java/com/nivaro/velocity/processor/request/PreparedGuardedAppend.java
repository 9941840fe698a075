package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An event with a decision. The event's record holds the outcome, so its identity deduplicates both.
 *
 * @param recordedReason null if the decision's conditions decide; otherwise empty for an approval, or the reason of a decline
 */
record PreparedGuardedAppend(
        PreparedAppend append,
        DecisionBody body,
        StateRecords states,
        @Nullable String recordedReason,
        ApplyProgress progress,
        DecisionAvailability availability)
        implements PreparedWrite {
    @Override
    public boolean hasFeatures() {
        return append.hasFeatures();
    }

    @Override
    public byte[][] getRecordKeys() {
        return states.appendRecordKeys(append.getRecordKeys());
    }

    /** Returns whether {@code outcome}, the record of a stored event's outcome, answers this request. */
    boolean isAnsweredBy(byte[] outcome) {
        return OutcomeRecord.hasBody(outcome, body)
                && (recordedReason == null || recordedReason.equals(OutcomeRecord.getReason(outcome)));
    }

    @Override
    public int getOutcomeStreamId() {
        return append.stream().id();
    }

    @Override
    public int getSnapshotCount() {
        return states.getCount();
    }

    @Override
    public boolean hasErasedKey(Tombstones tombstones) {
        return append.hasErasedKey(tombstones);
    }

    @Override
    public long getRequiredTime() {
        return EXACT_TIME;
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        if (append.tryWriteRepetition(stored, this, timeMillis, entry)) {
            return;
        }
        if (availability.tryWriteRefusal(append.stream(), body.decisionIndex(), timeMillis, entry)) {
            return;
        }
        String violation = append.findViolation(body.decisionIndex(), timeMillis);
        if (violation == null) {
            int prefixOffset = append.beginEventCommand(
                    recordedReason == null ? CommandType.GUARDED_APPEND : CommandType.APPEND_WITH_OUTCOME, entry);
            if (recordedReason != null) {
                entry.writeString(recordedReason);
            }
            int parametersLength = body.array().length - body.parametersOffset();
            append.writeAppendHeader(timeMillis, entry).writeVarLong(body.decisionIndex());
            entry.writeVarLong(parametersLength).writeBytes(body.array(), body.parametersOffset(), parametersLength);
            states.writeSnapshot(false, progress, stored, entry);
            SizePrefix.endContent(entry.writeBytes(append.fields()), prefixOffset);
        } else {
            CommandType.writeRefusal(ErrorCode.INVALID_INPUT, violation, entry);
        }
    }
}
