package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.input.IdempotencyKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records that can hold the outcome of an idempotency key: one for each of its two spellings. */
final class OutcomeKeys {
    static final int COUNT = 2;

    private OutcomeKeys() {}

    /** Returns a mutable list of the record keys, that of the given spelling first. */
    static List<byte[]> listRecordKeys(String idempotencyKey) {
        return new ArrayList<>(
                List.of(createKey(idempotencyKey), createKey(IdempotencyKeys.getOtherSpelling(idempotencyKey))));
    }

    /** Returns the outcome among the first {@link #COUNT} records. If an earlier release stored both, each keeps its own. */
    static byte @Nullable [] findOutcome(byte[] @Nullable [] stored) {
        return stored[0] != null ? stored[0] : stored[1];
    }

    /** Prefers the outcome of {@code body}: a client that finds no quoted binding sends the unquoted spelling for both. */
    static byte @Nullable [] findOutcome(byte[] @Nullable [] stored, DecisionBody body) {
        byte[] first = findOutcome(stored);
        byte[] other = stored[1];
        return first != null && other != null && !OutcomeRecord.hasBody(first, body) ? other : first;
    }

    private static byte[] createKey(String idempotencyKey) {
        ByteWriter text = new ByteWriter();
        PackedText.write(text, idempotencyKey);
        return RecordKeys.createOutcomeKey(text.getArray(), 0, text.getSize());
    }
}
