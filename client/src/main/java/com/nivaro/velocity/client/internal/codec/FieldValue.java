package com.nivaro.velocity.client.internal.codec;

import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An element of an immutable list of named values, newest first.
 *
 * @param type {@code STRING}, whose value is {@code text}; or {@code INT} or {@code BOOL}, whose value is {@code number}
 */
public record FieldValue(
        String name,
        SchemaDescriptor.FieldType type,
        String text,
        long number,
        @Nullable FieldValue previous) {
    public static FieldValue of(String name, String value, @Nullable FieldValue previous) {
        return new FieldValue(
                name, SchemaDescriptor.FieldType.STRING, Objects.requireNonNull(value, name), 0, previous);
    }

    public static FieldValue of(String name, long value, @Nullable FieldValue previous) {
        return new FieldValue(name, SchemaDescriptor.FieldType.INT, "", value, previous);
    }

    public static FieldValue of(String name, boolean value, @Nullable FieldValue previous) {
        return new FieldValue(name, SchemaDescriptor.FieldType.BOOL, "", value ? 1 : 0, previous);
    }

    /** Returns the newest element of {@code list} that has {@code name}. */
    static @Nullable FieldValue find(@Nullable FieldValue list, String name) {
        FieldValue value = list;
        while (value != null && !value.name.equals(name)) {
            value = value.previous;
        }
        return value;
    }
}
