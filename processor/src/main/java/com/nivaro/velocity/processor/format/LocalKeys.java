package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Finds the value that a primary or local key has for one decision. Reusable. */
public final class LocalKeys {
    private final ByteWriter value = new ByteWriter();
    private final ByteReader text = new ByteReader();

    /**
     * Returns whether the decision has a value of {@code key}.
     *
     * @param event null if the decision is on a key, which must then be {@code key} if that is local, or its event is absent
     */
    public boolean hasValue(KeyDefinition key, DecisionBody body, @Nullable FieldValues event) {
        if (body.getLocalFieldCount() > 0 && key.isLocal()) {
            return true;
        }
        for (int index = 1; index < key.fields().size(); index++) {
            int fieldId = key.fields().get(index).id();
            if (event == null || !event.isPresent(fieldId) || !(key.limitsValues() || hasKeySize(event, fieldId))) {
                return false;
            }
        }
        return true;
    }

    /** Returns the {@code text} of each field of {@code key}, valid until the next call, or null unless {@link #hasValue}. */
    public @Nullable ByteWriter findValue(KeyDefinition key, DecisionBody body, @Nullable FieldValues event) {
        if (!hasValue(key, body, event)) {
            return null;
        }
        value.clear();
        value.writeBytes(body.array(), body.keyOffset(), body.keyLength());
        if (body.getLocalFieldCount() > 0 && key.isLocal()) {
            return value.writeBytes(
                    body.array(), body.localFieldsOffset(), body.parametersOffset() - body.localFieldsOffset());
        }
        for (int index = 1; event != null && index < key.fields().size(); index++) {
            event.writeText(key.fields().get(index).id(), value);
        }
        return value;
    }

    /** Like {@link #findValue}, but returns the record key of that value's state. */
    public byte @Nullable [] findStateKey(KeyDefinition key, DecisionBody body, @Nullable FieldValues event) {
        return findValue(key, body, event) == null
                ? null
                : RecordKeys.createStateKey(key, value.getArray(), 0, value.getSize());
    }

    private boolean hasKeySize(FieldValues event, int fieldId) {
        int byteCount = PackedText.validate(event.openText(fieldId, text));
        return byteCount >= 1 && byteCount <= Limits.MAX_KEY_BYTES;
    }
}
