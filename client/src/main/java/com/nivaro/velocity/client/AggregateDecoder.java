package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.codec.ValueHasher;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@code aggregates} encoding of one key.
 *
 * @param namesById may be of a later version of the schema than the answer
 * @param hashIds the aggregates whose texts are hashes, or null if {@code hasher} knows them
 * @param mayEndWithHashIds whether the rest of the reader can have that list, after the values
 */
record AggregateDecoder(
        List<String> namesById,
        ValueHasher hasher,
        int keyIndex,
        @Nullable List<Integer> hashIds,
        boolean mayEndWithHashIds) {
    private static final int HASH_LENGTH = 36;

    AggregateDecoder(List<String> namesById, ValueHasher hasher, int keyIndex, @Nullable List<Integer> hashIds) {
        this(namesById, hasher, keyIndex, hashIds, false);
    }

    DecodedAggregates decodeValues(ByteReader reader) {
        Collector collector = new Collector(namesById);
        visitValues(reader, collector);
        return collector.createResult();
    }

    void visitValues(ByteReader reader, Aggregates.Visitor visitor) {
        int count = reader.readCount();
        if (count > namesById.size()) {
            throw new MalformedDataException(
                    "answer has %s aggregates, expected %s".formatted(count, namesById.size()));
        }
        AggregateDecoder decoder = this;
        for (int id = 0; id < count; id++) {
            if (AggregateValues.tryReadLongTag(reader)) {
                visitor.visitLong(namesById.get(id), reader.readSignedVarLong());
            } else {
                Object value = AggregateValues.read(reader);
                if (decoder.mayEndWithHashIds && mayBeHash(value)) {
                    decoder = new AggregateDecoder(namesById, hasher, keyIndex, findHashIds(reader, count - id - 1));
                }
                decoder.visitOtherValue(id, value, visitor);
            }
        }
    }

    private static boolean mayBeHash(@Nullable Object markedValue) {
        return (markedValue instanceof AggregateValues.Incomplete incomplete ? incomplete.value() : markedValue)
                        instanceof String text
                && text.length() == HASH_LENGTH;
    }

    /** Returns the list that follows {@code valueCount} values, or null. It does not advance {@code reader}. */
    private static @Nullable List<Integer> findHashIds(ByteReader reader, int valueCount) {
        ByteReader rest = new ByteReader(reader.getArray(), reader.getOffset(), reader.getRemaining());
        for (int count = 0; count < valueCount; count++) {
            AggregateValues.skipValue(rest);
        }
        return rest.hasRemaining() ? rest.readList(ByteReader::readVarInt) : null;
    }

    private void visitOtherValue(int id, @Nullable Object markedValue, Aggregates.Visitor visitor) {
        String name = namesById.get(id);
        Object value = markedValue;
        if (value instanceof AggregateValues.Incomplete incomplete) {
            visitor.visitIncomplete(name);
            value = incomplete.value();
        }
        if (value instanceof AggregateValues.LowerBound bound) {
            visitor.visitCapped(name);
            value = bound.value();
        }
        if (!(value instanceof AggregateValues.Dropped)) {
            DecodedAggregates.visitValue(name, value instanceof String text ? formatText(id, text) : value, visitor);
        }
    }

    private String formatText(int id, String text) {
        if (hashIds == null) {
            return hasher.formatAggregate(keyIndex, id, text);
        }
        return hashIds.contains(id) ? hasher.formatHash(text) : text;
    }

    /** It shares the schema's list of names unless the answer lacks one of them. */
    private static final class Collector implements Aggregates.Visitor {
        private final List<String> namesById;
        private final @Nullable Object[] values;
        private int count;

        /** Null while the visited names are a prefix of {@link #namesById}. */
        private @Nullable List<String> names;

        private List<String> cappedNames = List.of();
        private List<String> incompleteNames = List.of();

        Collector(List<String> namesById) {
            this.namesById = namesById;
            values = new Object[namesById.size()];
        }

        @Override
        public void visitLong(String name, long value) {
            visitObject(name, value);
        }

        @Override
        public void visitDouble(String name, double value) {
            visitObject(name, value);
        }

        @Override
        public void visitObject(String name, @Nullable Object value) {
            if (names == null && !name.equals(namesById.get(count))) {
                names = new ArrayList<>(namesById.subList(0, count));
            }
            if (names != null) {
                names.add(name);
            }
            values[count++] = value;
        }

        @Override
        public void visitIncomplete(String name) {
            incompleteNames = addName(incompleteNames, name);
        }

        @Override
        public void visitCapped(String name) {
            cappedNames = addName(cappedNames, name);
        }

        DecodedAggregates createResult() {
            boolean hasAll = count == values.length;
            return new DecodedAggregates(
                    hasAll ? namesById : List.copyOf(names == null ? namesById.subList(0, count) : names),
                    hasAll ? values : Arrays.copyOf(values, count),
                    List.copyOf(cappedNames),
                    List.copyOf(incompleteNames));
        }

        private static List<String> addName(List<String> list, String name) {
            List<String> extended = list.isEmpty() ? new ArrayList<>() : list;
            extended.add(name);
            return extended;
        }
    }
}
