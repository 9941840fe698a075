package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.codec.ValueHasher;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The aggregates of one key, by name. Immutable. */
public final class Aggregates {
    private final List<String> names;
    private final @Nullable Object[] values;
    private final List<String> cappedNames;
    private final List<String> incompleteNames;

    private Aggregates(
            List<String> names, @Nullable Object[] values, List<String> cappedNames, List<String> incompleteNames) {
        this.incompleteNames = incompleteNames;
        this.cappedNames = cappedNames;
        this.names = names;
        this.values = values;
    }

    /** {@code namesById} may be of a later version of the schema than the answer. */
    static Aggregates read(ByteReader reader, List<String> namesById, ValueHasher hasher, int keyIndex) {
        return readValues(reader, namesById, hasher, keyIndex, null);
    }

    /** Reads the rest of an append's answer. A replayed one can list the ids that were hashes when it was first given. */
    static Aggregates readOfAppend(ByteReader reader, List<String> namesById, ValueHasher hasher) {
        int offset = reader.getOffset();
        int length = reader.getRemaining();
        Aggregates aggregates = read(reader, namesById, hasher, 0);
        return reader.hasRemaining()
                ? readValues(
                        new ByteReader(reader.getArray(), offset, length),
                        namesById,
                        hasher,
                        0,
                        reader.readList(ByteReader::readVarInt))
                : aggregates;
    }

    private static Aggregates readValues(
            ByteReader reader,
            List<String> namesById,
            ValueHasher hasher,
            int keyIndex,
            @Nullable List<Integer> hashIds) {
        int count = reader.readCount();
        if (count > namesById.size()) {
            throw new MalformedDataException(
                    "answer has %s aggregates, expected %s".formatted(count, namesById.size()));
        }
        @Nullable Object[] values = new Object[count];
        boolean hasMarkedValue = false;
        for (int index = 0; index < count; index++) {
            Object value = AggregateValues.read(reader);
            if (value instanceof String text) {
                value = formatText(hasher, keyIndex, hashIds, index, text);
            } else if (value instanceof AggregateValues.Incomplete incomplete
                    && incomplete.value() instanceof String text) {
                value = new AggregateValues.Incomplete(formatText(hasher, keyIndex, hashIds, index, text));
            }
            values[index] = value;
            hasMarkedValue |= values[index] instanceof Record;
        }
        return hasMarkedValue || count < namesById.size()
                ? resolveMarks(namesById, values)
                : new Aggregates(namesById, values, List.of(), List.of());
    }

    private static String formatText(
            ValueHasher hasher, int keyIndex, @Nullable List<Integer> hashIds, int id, String text) {
        if (hashIds == null) {
            return hasher.formatAggregate(keyIndex, id, text);
        }
        return hashIds.contains(id) ? hasher.formatHash(text) : text;
    }

    private static Aggregates resolveMarks(List<String> namesById, @Nullable Object[] valuesById) {
        List<String> names = new ArrayList<>();
        List<@Nullable Object> values = new ArrayList<>();
        List<String> cappedNames = new ArrayList<>();
        List<String> incompleteNames = new ArrayList<>();
        for (int id = 0; id < valuesById.length; id++) {
            Object value = valuesById[id];
            if (value instanceof AggregateValues.Incomplete incomplete) {
                incompleteNames.add(namesById.get(id));
                value = incomplete.value();
            }
            if (value instanceof AggregateValues.LowerBound bound) {
                cappedNames.add(namesById.get(id));
                value = bound.value();
            }
            if (!(value instanceof AggregateValues.Dropped)) {
                names.add(namesById.get(id));
                values.add(value);
            }
        }
        return new Aggregates(
                List.copyOf(names), values.toArray(), List.copyOf(cappedNames), List.copyOf(incompleteNames));
    }

    Aggregates markAllIncomplete() {
        return new Aggregates(names, values, cappedNames, names);
    }

    /** Returns the aggregates that may lack events: those added to a live schema, and all while the clocks disagree. */
    public List<String> getIncompleteNames() {
        return incompleteNames;
    }

    /** Returns the {@code count_distinct} aggregates that exceed their cap. Their value, cap + 1, is a lower bound. */
    public List<String> getCappedNames() {
        return cappedNames;
    }

    /** Returns the names in the order in which the schema first declared them. */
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
            throw new IllegalArgumentException(
                    names.isEmpty()
                            ? "the answer has no aggregates, so none is named '%s'; see AppendResult.hasAggregates"
                                    .formatted(name)
                            : "unknown aggregate '%s'; the key has %s".formatted(name, names));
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

    /** Returns {@link #toMap}. It is the property through which Jackson and other bean serializers find the values. */
    public Map<String, @Nullable Object> getValues() {
        return toMap();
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
                && cappedNames.equals(aggregates.cappedNames)
                && incompleteNames.equals(aggregates.incompleteNames);
    }

    @Override
    public int hashCode() {
        return toMap().hashCode();
    }

    @Override
    public String toString() {
        return toMap()
                + (cappedNames.isEmpty() ? "" : " capped=" + cappedNames)
                + (incompleteNames.isEmpty() ? "" : " incomplete=" + incompleteNames);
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
