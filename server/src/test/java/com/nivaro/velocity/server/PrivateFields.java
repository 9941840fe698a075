package com.nivaro.velocity.server;

import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/** Reads state that no interface of the product exposes. */
final class PrivateFields {
    private PrivateFields() {}

    /** {@code instance} is null for a static field. */
    static Object readField(Class<?> type, String name, @Nullable Object instance) throws ReflectiveOperationException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field.get(instance);
    }
}
