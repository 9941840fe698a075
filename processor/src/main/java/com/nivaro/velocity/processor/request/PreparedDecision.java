package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The second step of a decision on an event or a key. Its command carries the event and the key's state, so that no
 * replica reads its disk to apply it.
 *
 * @param checkedFenceCount how many fences preceded the check of its binding; 0 if there was no check
 */
record PreparedDecision(
        StreamDefinition stream,
        DecisionBody body,
        StateRecords states,
        long checkedFenceCount,
        ApplyProgress progress,
        DecisionAvailability availability)
        implements PreparedWrite {
    @Override
    public byte[][] getRecordKeys() {
        List<byte[]> keys = OutcomeKeys.listRecordKeys(body.readIdempotencyKey());
        if (body.hasEvent()) {
            keys.add(body.createEventKey());
        }
        return states.appendRecordKeys(keys.toArray(byte[][]::new));
    }

    /** Only the stored event tells the values of its local keys. */
    @Override
    public @Nullable PreparedWrite findSuccessor(byte[] @Nullable [] stored) {
        StateRecords required = body.hasEvent() ? states.findRecordsOfEvent(stored[OutcomeKeys.COUNT]) : null;
        return required == null || OutcomeKeys.findOutcome(stored, body) != null
                ? null
                : new PreparedDecision(stream, body, required, checkedFenceCount, progress, availability);
    }

    @Override
    public int getOutcomeStreamId() {
        return stream.id();
    }

    @Override
    public int getSnapshotCount() {
        return (body.hasEvent() ? 1 : 0) + states.getCount();
    }

    @Override
    public boolean requiresBinding() {
        return true;
    }

    @Override
    public boolean isFenced(long fenceCount) {
        return checkedFenceCount < fenceCount;
    }

    @Override
    public boolean hasErasedKey(Tombstones tombstones) {
        return tombstones.containsKey(stream.id(), body.array(), body.keyOffset(), body.keyLength());
    }

    @Override
    public long getRequiredTime() {
        return EXACT_TIME;
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        byte[] outcome = OutcomeKeys.findOutcome(stored, body);
        if (outcome == null) {
            if (availability.tryWriteRefusal(stream, body.decisionIndex(), timeMillis, entry)) {
                return;
            }
            int prefixOffset = CommandType.DECIDE.beginCommand(entry);
            entry.writeSizedBytes(body.array());
            states.writeSnapshot(body.hasEvent(), progress, stored, entry);
            EventRecord event = body.hasEvent()
                    ? EventRecord.findRetained(
                            stored[OutcomeKeys.COUNT], progress.getHorizon().getExpiredTime(stream, timeMillis))
                    : null;
            if (event != null) {
                entry.writeBytes(event.array());
            }
            SizePrefix.endContent(entry, prefixOffset);
        } else if (OutcomeRecord.hasBody(outcome, body)) {
            CommandType.REPLAY_OUTCOME.writeCommand(outcome, 0, outcome.length, entry);
        } else {
            CommandType.writeRefusal(ErrorCode.IDENTITY_CONFLICT, PreparedBinding.CONFLICT_MESSAGE, entry);
        }
    }
}
