package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.BindingRecord;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.input.IdempotencyKeys;
import org.jspecify.annotations.Nullable;

/**
 * The first step of a decision, which binds its idempotency key to one primary key for ever. The partition of that key
 * then executes one request for it. The rest of the request is not bound, so that one that was refused after this step
 * can be corrected. A decision that is unavailable here binds no key, but passes with a bound one to replay its outcome.
 */
record PreparedBinding(
        StreamDefinition stream, DecisionBody body, int targetPartition, DecisionAvailability availability)
        implements PreparedWrite {
    static final String CONFLICT_MESSAGE = "the idempotency key was used for another request";
    private static final String QUOTED_KEY_MESSAGE =
            "a new idempotency key must be sent without its enclosing quotes; remove them, or upgrade the Java client";

    @Override
    public byte[][] getRecordKeys() {
        return new byte[][] {body.createBindingKey()};
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        byte[] binding = stored[0];
        byte[] fingerprint = body.computeFingerprint();
        if (binding == null && IdempotencyKeys.isQuoted(body.readIdempotencyKey())) {
            // The unquoted spelling is bound in another partition, so a second binding would be a second identity.
            CommandType.writeRefusal(ErrorCode.INVALID_INPUT, QUOTED_KEY_MESSAGE, entry);
        } else if (binding == null) {
            if (availability.tryWriteRefusal(stream, body.decisionIndex(), timeMillis, entry)) {
                return;
            }
            int prefixOffset = CommandType.BIND.beginCommand(entry);
            entry.writeSizedBytes(body.createBindingKey());
            entry.writeBytes(BindingRecord.encodeValue(targetPartition, fingerprint));
            SizePrefix.endContent(entry, prefixOffset);
        } else if (BindingRecord.hasFingerprint(binding, fingerprint)) {
            SizePrefix.endContent(entry, CommandType.REPEAT_BINDING.beginCommand(entry));
        } else {
            CommandType.writeRefusal(ErrorCode.IDENTITY_CONFLICT, CONFLICT_MESSAGE, entry);
        }
    }
}
