package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.AggregateValues;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.MalformedDataException;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The aggregates of one key, by name. Immutable. */
public final class Aggregates {
    private final List<String> names;
    private final @Nullable Object[] values;
    private final List<String> cappedNames;

    private Aggregates(List<String> names, @Nullable Object[] values, List<String> cappedNames) {
        this.cappedNames = cappedNames;
        this.names = names;
        this.values = values;
    }

    static Aggregates read(ByteReader reader, List<String> names) {
        int count = reader.readCount();
        if (count != names.size()) {
            throw new MalformedDataException("answer has %d aggregates, expected %d".formatted(count, names.size()));
        }
        @Nullable Object[] values = new Object[count];
        List<String> cappedNames = List.of();
        for (int index = 0; index < count; index++) {
            values[index] = AggregateValues.read(reader);
            if (values[index] instanceof AggregateValues.LowerBound bound) {
                values[index] = bound.value();
                cappedNames = Stream.concat(cappedNames.stream(), Stream.of(names.get(index)))
                        .toList();
            }
        }
        return new Aggregates(names, values, cappedNames);
    }

    /** Returns the {@code count_distinct} aggregates that exceed their cap. Their value, cap + 1, is a lower bound. */
    public List<String> getCappedNames() {
        return cappedNames;
    }

    /** Returns the names in the order of the schema. */
    public List<String> getNames() {
        return names;
    }

    /**
     * Returns a {@link Long}, a {@link BigInteger} for a sum beyond 64 bits, a {@link Double}, a {@link String} or a
     * {@link Boolean}. It is null for {@code min}, {@code max}, {@code avg}, {@code first} and {@code last} of no events.
     */
    public @Nullable Object getValue(String name) {
        int index = names.indexOf(name);
        if (index < 0) {
            throw new IllegalArgumentException("unknown aggregate '%s'; the key has %s".formatted(name, names));
        }
        return values[index];
    }

    /** Returns an integer aggregate, or throws {@link ArithmeticException} if it exceeds 64 bits. */
    public long getLong(String name) {
        return getValue(name) instanceof Long value
                ? value
                : getBigInteger(name).longValueExact();
    }

    public BigInteger getBigInteger(String name) {
        Object value = getValue(name);
        if (value instanceof BigInteger integer) {
            return integer;
        }
        if (value instanceof Long integer) {
            return BigInteger.valueOf(integer);
        }
        throw new IllegalArgumentException(
                "aggregate '%s' is %s".formatted(name, value == null ? "null: its window is empty" : "not an integer"));
    }

    /** Returns an {@code avg} or an integer aggregate, or null if its window is empty. */
    public @Nullable Double getDouble(String name) {
        Number value = getValue(name, Number.class);
        return value == null ? null : value.doubleValue();
    }

    /** Returns {@code first} or {@code last} of a string field, or null if its window is empty. */
    public @Nullable String getString(String name) {
        return getValue(name, String.class);
    }

    public Map<String, @Nullable Object> toMap() {
        Map<String, @Nullable Object> map = new LinkedHashMap<>();
        for (int index = 0; index < values.length; index++) {
            map.put(names.get(index), values[index]);
        }
        return map;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Aggregates aggregates
                && toMap().equals(aggregates.toMap())
                && cappedNames.equals(aggregates.cappedNames);
    }

    @Override
    public int hashCode() {
        return toMap().hashCode();
    }

    @Override
    public String toString() {
        return cappedNames.isEmpty() ? toMap().toString() : toMap() + " capped=" + cappedNames;
    }

    private <T> @Nullable T getValue(String name, Class<T> valueClass) {
        Object value = getValue(name);
        if (value != null && !valueClass.isInstance(value)) {
            throw new IllegalArgumentException(
                    "aggregate '%s' is not a %s".formatted(name, valueClass.getSimpleName()));
        }
        return valueClass.cast(value);
    }
}
