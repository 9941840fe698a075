package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.codec.ValueHasher;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The aggregates of one key, by name. Immutable. */
public final class Aggregates {
    /** Receives each value of {@link #forEachValue}, so that numbers need no object. */
    public interface Visitor {
        void visitLong(String name, long value);

        void visitDouble(String name, double value);

        /** Receives a {@link BigInteger}, a {@link String}, a {@link Boolean} or null. */
        void visitObject(String name, @Nullable Object value);

        /** Precedes the value of one of {@link #getIncompleteNames}. */
        default void visitIncomplete(String name) {}

        /** Precedes the value of one of {@link #getCappedNames}. */
        default void visitCapped(String name) {}
    }

    private final @Nullable EncodedAggregates encoded;

    /** Null until {@link #encoded} is first needed. Threads that race store equal values, whose fields are final. */
    private @Nullable DecodedAggregates decoded;

    private Aggregates(@Nullable EncodedAggregates encoded, @Nullable DecodedAggregates decoded) {
        this.encoded = encoded;
        this.decoded = decoded;
    }

    /** Like {@link #read}, for the rest of an array that nothing changes. It decodes the values only when they are used. */
    static Aggregates wrap(ByteReader reader, List<String> namesById, ValueHasher hasher, int keyIndex) {
        return new Aggregates(
                new EncodedAggregates(
                        reader.getArray(),
                        reader.getOffset(),
                        new AggregateDecoder(namesById, hasher, keyIndex, null, true)),
                null);
    }

    /** {@code namesById} may be of a later version of the schema than the answer. */
    static Aggregates read(ByteReader reader, List<String> namesById, ValueHasher hasher, int keyIndex) {
        return new Aggregates(null, new AggregateDecoder(namesById, hasher, keyIndex, null).decodeValues(reader));
    }

    /** Reads the rest of an append's answer. A replayed one can list the ids that were hashes when it was first given. */
    static Aggregates readOfAppend(ByteReader reader, List<String> namesById, ValueHasher hasher) {
        int offset = reader.getOffset();
        int length = reader.getRemaining();
        Aggregates aggregates = read(reader, namesById, hasher, 0);
        if (!reader.hasRemaining()) {
            return aggregates;
        }
        AggregateDecoder decoder = new AggregateDecoder(namesById, hasher, 0, reader.readList(ByteReader::readVarInt));
        return new Aggregates(null, decoder.decodeValues(new ByteReader(reader.getArray(), offset, length)));
    }

    Aggregates markAllIncomplete() {
        DecodedAggregates all = getDecoded();
        return new Aggregates(null, new DecodedAggregates(all.names(), all.values(), all.cappedNames(), all.names()));
    }

    /** Passes every value to {@code visitor}, in the order of {@link #getNames}. It is the fastest way to read many. */
    public void forEachValue(Visitor visitor) {
        if (encoded == null) {
            getDecoded().visitValues(visitor);
        } else {
            encoded.decoder.visitValues(encoded.openValues(), visitor);
        }
    }

    /** Returns the aggregates that may lack events: those added to a live schema, and all while the clocks disagree. */
    public List<String> getIncompleteNames() {
        return getDecoded().incompleteNames();
    }

    /** Returns the {@code count_distinct} aggregates that exceed their cap. Their value, cap + 1, is a lower bound. */
    public List<String> getCappedNames() {
        return getDecoded().cappedNames();
    }

    /** Returns the names in the order in which the schema first declared them. */
    public List<String> getNames() {
        return getDecoded().names();
    }

    /**
     * Returns a {@link Long}, a {@link BigInteger} for a sum beyond 64 bits, a {@link Double}, a {@link String} or a
     * {@link Boolean}. It is null for {@code min}, {@code max}, {@code avg}, {@code first} and {@code last} of no events.
     */
    public @Nullable Object getValue(String name) {
        List<String> names = getNames();
        int index = names.indexOf(name);
        if (index < 0) {
            throw new IllegalArgumentException(
                    names.isEmpty()
                            ? "the answer has no aggregates, so none is named '%s'; see AppendResult.hasAggregates"
                                    .formatted(name)
                            : "unknown aggregate '%s'; the key has %s".formatted(name, names));
        }
        return getDecoded().values()[index];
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
        DecodedAggregates all = getDecoded();
        for (int index = 0; index < all.values().length; index++) {
            map.put(all.names().get(index), all.values()[index]);
        }
        return map;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Aggregates aggregates
                && toMap().equals(aggregates.toMap())
                && getCappedNames().equals(aggregates.getCappedNames())
                && getIncompleteNames().equals(aggregates.getIncompleteNames());
    }

    @Override
    public int hashCode() {
        return toMap().hashCode();
    }

    @Override
    public String toString() {
        return toMap()
                + (getCappedNames().isEmpty() ? "" : " capped=" + getCappedNames())
                + (getIncompleteNames().isEmpty() ? "" : " incomplete=" + getIncompleteNames());
    }

    private <T> @Nullable T getValue(String name, Class<T> valueClass) {
        Object value = getValue(name);
        if (value != null && !valueClass.isInstance(value)) {
            throw new IllegalArgumentException(
                    "aggregate '%s' is not a %s".formatted(name, valueClass.getSimpleName()));
        }
        return valueClass.cast(value);
    }

    private DecodedAggregates getDecoded() {
        DecodedAggregates all = decoded;
        if (all == null) {
            EncodedAggregates source = Objects.requireNonNull(encoded);
            all = source.decoder.decodeValues(source.openValues());
            decoded = all;
        }
        return all;
    }

    /** The {@code aggregates} encoding fills {@code array} from {@code offset}. */
    private record EncodedAggregates(byte[] array, int offset, AggregateDecoder decoder) {
        ByteReader openValues() {
            return new ByteReader(array, offset, array.length - offset);
        }
    }
}
