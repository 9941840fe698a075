package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/** The second step of a decision. Its command carries the target event, so that no replica reads its disk to apply it. */
record PreparedDecision(DecisionBody body) implements PreparedWrite {
    @Override
    public byte[][] getRecordKeys() {
        return new byte[][] {body.createOutcomeKey(), body.createEventKey()};
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        byte[] outcome = stored[0];
        byte[] event = stored[1];
        if (outcome == null) {
            int prefixOffset = CommandType.DECIDE.beginCommand(entry);
            entry.writeSizedBytes(body.array());
            if (event != null) {
                entry.writeBytes(event);
            }
            SizePrefix.endContent(entry, prefixOffset);
        } else if (OutcomeRecord.hasBody(outcome, body)) {
            CommandType.REPLAY_OUTCOME.writeCommand(outcome, 0, outcome.length, entry);
        } else {
            CommandType.writeRefusal(ErrorCode.IDENTITY_CONFLICT, PreparedBinding.CONFLICT_MESSAGE, entry);
        }
    }
}
