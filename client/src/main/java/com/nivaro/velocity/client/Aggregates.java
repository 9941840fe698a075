package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.AggregateValues;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.MalformedDataException;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The aggregates of one key, by name. Immutable. */
public final class Aggregates {
    private final List<String> names;
    private final @Nullable Object[] values;

    private Aggregates(List<String> names, @Nullable Object[] values) {
        this.names = names;
        this.values = values;
    }

    static Aggregates read(ByteReader reader, List<String> names) {
        int count = reader.readCount();
        if (count != names.size()) {
            throw new MalformedDataException("answer has %d aggregates, expected %d".formatted(count, names.size()));
        }
        @Nullable Object[] values = new Object[count];
        for (int index = 0; index < count; index++) {
            values[index] = AggregateValues.read(reader);
        }
        return new Aggregates(names, values);
    }

    /** Returns the names in the order of the schema. */
    public List<String> getNames() {
        return names;
    }

    /** Returns an integer as a {@link Long}, or as a {@link BigInteger} if it exceeds 64 bits. */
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
        throw new IllegalArgumentException("aggregate '%s' is not an integer".formatted(name));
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
        return other instanceof Aggregates aggregates && toMap().equals(aggregates.toMap());
    }

    @Override
    public int hashCode() {
        return toMap().hashCode();
    }

    @Override
    public String toString() {
        return toMap().toString();
    }
}
