package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteReader;

/** What the feed may tell of a decision on an event or a key that has been erased. */
public final class ErasedOutcomes {
    private ErasedOutcomes() {}

    /** Takes an {@link OutcomeRecord}, purged or not. Returns the empty string if release 0.4.0 has purged it. */
    public static String readIdempotencyKey(byte[] value) {
        if (!OutcomeRecord.isErased(value)) {
            return OutcomeRecord.getSentBody(value).readIdempotencyKey();
        }
        var reader = new ByteReader(value, 1, value.length - 1);
        Tombstone.read(reader);
        return reader.hasRemaining() ? PackedText.read(reader) : "";
    }
}
