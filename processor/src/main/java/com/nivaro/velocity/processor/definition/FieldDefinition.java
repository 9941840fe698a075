package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A field of an event or a parameter of a decision.
 *
 * @param id the index in its list, which identifies it on the wire and on disk
 * @param required whether a request must carry it
 * @param sensitive whether clients replace its value by a keyed hash
 * @param defaultNumber the default of a field that is not a string, or 0
 * @param defaultText the default of a string field in the {@code text} encoding
 * @param keyIndex the local key that has this state field, and otherwise 0
 */
public record FieldDefinition(
        int id,
        String name,
        FieldType type,
        boolean required,
        boolean mutable,
        boolean sensitive,
        long min,
        long max,
        boolean hasDefault,
        long defaultNumber,
        byte @Nullable [] defaultText,
        int keyIndex) {
    public FieldDefinition(
            int id,
            String name,
            FieldType type,
            boolean required,
            boolean mutable,
            boolean sensitive,
            long min,
            long max,
            boolean hasDefault,
            long defaultNumber,
            byte @Nullable [] defaultText) {
        this(id, name, type, required, mutable, sensitive, min, max, hasDefault, defaultNumber, defaultText, 0);
    }

    public FieldDefinition withKeyIndex(int newKeyIndex) {
        return new FieldDefinition(
                id,
                name,
                type,
                required,
                mutable,
                sensitive,
                min,
                max,
                hasDefault,
                defaultNumber,
                defaultText,
                newKeyIndex);
    }

    public boolean isText() {
        return type == FieldType.STRING;
    }

    public boolean isInRange(long value) {
        return value >= min && value <= max;
    }

    public boolean hasSameDefault(FieldDefinition other) {
        return defaultNumber == other.defaultNumber && Arrays.equals(defaultText, other.defaultText);
    }

    SchemaDescriptor.Field toDescriptor() {
        return new SchemaDescriptor.Field(
                name,
                type,
                required,
                mutable,
                sensitive,
                defaultText == null ? null : PackedText.read(new ByteReader(defaultText)));
    }
}
