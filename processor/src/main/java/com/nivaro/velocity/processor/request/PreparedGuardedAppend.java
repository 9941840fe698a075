package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.KeyStateUpdates;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** An event with a decision. The event's record holds the outcome, so its identity deduplicates both. */
record PreparedGuardedAppend(
        PreparedAppend append, DecisionBody body, ApplyProgress progress, DecisionAvailability availability)
        implements PreparedWrite {
    @Override
    public byte[][] getRecordKeys() {
        if (!append.stream().hasState()) {
            return append.getRecordKeys();
        }
        return append.excludesCurrent()
                ? new byte[][] {append.recordKey(), append.createAnswerKey(), body.createStateKey()}
                : new byte[][] {append.recordKey(), body.createStateKey()};
    }

    @Override
    public int getOutcomeStreamId() {
        return append.stream().id();
    }

    @Override
    public int getSnapshotCount() {
        return append.stream().hasState() ? 1 : 0;
    }

    @Override
    public long getRequiredTime() {
        return EXACT_TIME;
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        if (append.tryWriteRepetition(stored, body, timeMillis, entry)) {
            return;
        }
        if (availability.tryWriteRefusal(append.stream(), body.decisionIndex(), timeMillis, entry)) {
            return;
        }
        String violation = append.findViolation(body.decisionIndex(), timeMillis);
        if (violation == null) {
            int prefixOffset = CommandType.GUARDED_APPEND.beginCommand(entry);
            int parametersLength = body.array().length - body.parametersOffset();
            append.writeAppendHeader(timeMillis, entry).writeVarLong(body.decisionIndex());
            entry.writeVarLong(parametersLength).writeBytes(body.array(), body.parametersOffset(), parametersLength);
            KeyStateUpdates.writeSnapshot(append.stream(), false, progress, stored, entry);
            SizePrefix.endContent(entry.writeBytes(append.fields()), prefixOffset);
        } else {
            CommandType.writeRefusal(ErrorCode.INVALID_INPUT, violation, entry);
        }
    }
}
