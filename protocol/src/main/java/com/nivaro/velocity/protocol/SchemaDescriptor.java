package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.codec.TaggedSections;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The names and types that a client needs to encode requests. The index of an element is its id on the wire. A later
 * version only appends elements, so it still lists the keys, aggregates and decisions that have been dropped.
 *
 * @param lossCount rises when accepted data loss may have taken versions, whose numbers and ids are then used again
 */
public record SchemaDescriptor(long version, List<Stream> streams, long lossCount) {
    /** The section of the extension that describes local keys. */
    private static final int TAG_LOCAL_KEYS = 1;

    public SchemaDescriptor(long version, List<Stream> streams) {
        this(version, streams, 0);
    }

    /** The type of a field or parameter. Every type but {@link #STRING} is an integer on the wire. */
    public enum FieldType {
        STRING,
        INT,
        BOOL,
        TIMESTAMP
    }

    /**
     * A field of an event or a parameter of a decision. Only decisions write a {@code mutable} field. Clients send the
     * keyed hash of a {@code sensitive} one.
     *
     * @param defaultText the default of a string, or null. A client learns only those of an event's fields.
     */
    public record Field(
            String name,
            FieldType type,
            boolean required,
            boolean mutable,
            boolean sensitive,
            @Nullable String defaultText) {
        public Field(String name, FieldType type, boolean required, boolean mutable, boolean sensitive) {
            this(name, type, required, mutable, sensitive, null);
        }

        public Field withDefaultText(@Nullable String text) {
            return new Field(name, type, required, mutable, sensitive, text);
        }

        public Field(String name, FieldType type, boolean required, boolean mutable) {
            this(name, type, required, mutable, false);
        }

        boolean hasSameEncoding(Field other) {
            return withDefaultText(null).equals(other.withDefaultText(null));
        }

        static Field read(ByteReader reader) {
            String name = reader.readString();
            String typeName = reader.readString();
            for (FieldType type : FieldType.values()) {
                if (type.name().equals(typeName)) {
                    return new Field(name, type, reader.readBoolean(), reader.readBoolean(), reader.readBoolean());
                }
            }
            throw new MalformedDataException("unknown type of field " + name);
        }

        void write(ByteWriter writer) {
            writer.writeString(name)
                    .writeString(type.name())
                    .writeBoolean(required)
                    .writeBoolean(mutable)
                    .writeBoolean(sensitive);
        }
    }

    /**
     * A key with aggregates. Its value is that of the fields {@code fieldIds}, of which a composite key has several.
     *
     * @param limitsValues whether an event is refused unless each of these fields is absent or has 1 to 256 bytes
     * @param isLocal whether its first field is the primary key, whose partition stores it
     */
    public record Key(
            String name, List<Integer> fieldIds, List<String> aggregateNames, boolean limitsValues, boolean isLocal) {
        public Key(String name, List<Integer> fieldIds, List<String> aggregateNames, boolean limitsValues) {
            this(name, fieldIds, aggregateNames, limitsValues, false);
        }

        public Key(String name, int fieldId, List<String> aggregateNames) {
            this(name, List.of(fieldId), aggregateNames, true);
        }

        /** Returns the first field, which for the primary key is the only one. */
        public int fieldId() {
            return fieldIds.get(0);
        }

        static Key read(ByteReader reader) {
            return new Key(
                    reader.readString(),
                    reader.readList(ByteReader::readVarInt),
                    reader.readList(ByteReader::readString),
                    reader.readBoolean());
        }

        boolean keepsIdsOf(Key earlier) {
            return name.equals(earlier.name)
                    && fieldIds.equals(earlier.fieldIds)
                    && isLocal == earlier.isLocal
                    && startsWith(aggregateNames, earlier.aggregateNames, String::equals);
        }

        boolean isAmongFields(int fieldCount) {
            return !fieldIds.isEmpty() && fieldIds.stream().allMatch(fieldId -> fieldId < fieldCount);
        }

        void write(ByteWriter writer) {
            writer.writeString(name)
                    .writeList(fieldIds, (fieldId, out) -> out.writeVarLong(fieldId))
                    .writeList(aggregateNames, (text, out) -> out.writeString(text))
                    .writeBoolean(limitsValues);
        }
    }

    /**
     * A declared decision.
     *
     * @param keyIndex the key whose value a request gives: the primary key, or a local one
     */
    public record Decision(String name, List<Field> parameters, int keyIndex) {
        public Decision(String name, List<Field> parameters) {
            this(name, parameters, 0);
        }

        boolean keepsIdsOf(Decision earlier) {
            return name.equals(earlier.name)
                    && keyIndex == earlier.keyIndex
                    && startsWith(parameters, earlier.parameters, Field::hasSameEncoding);
        }

        static Decision read(ByteReader reader) {
            return new Decision(reader.readString(), reader.readList(Field::read));
        }

        void write(ByteWriter writer) {
            writer.writeString(name).writeList(parameters, Field::write);
        }
    }

    /**
     * A stream of events. The first of {@code keys} is the primary key.
     *
     * @param mayHaveQuotedKeys false if the cluster is known to be newer than release 0.1.0, which stored outcomes under
     *     idempotency keys with quotes
     * @param keepsKeySpelling whether a new outcome and its decision id keep the quotes of the idempotency key, as they
     *     did in release 0.1.0
     */
    public record Stream(
            String name,
            List<Field> fields,
            List<Key> keys,
            List<Field> stateFields,
            List<Decision> decisions,
            boolean mayHaveQuotedKeys,
            boolean keepsKeySpelling) {
        public Stream(
                String name,
                List<Field> fields,
                List<Key> keys,
                List<Field> stateFields,
                List<Decision> decisions,
                boolean mayHaveQuotedKeys) {
            this(name, fields, keys, stateFields, decisions, mayHaveQuotedKeys, false);
        }

        public Stream(
                String name, List<Field> fields, List<Key> keys, List<Field> stateFields, List<Decision> decisions) {
            this(name, fields, keys, stateFields, decisions, true);
        }

        public Stream withKeySpelling(boolean newMayHaveQuotedKeys, boolean newKeepsKeySpelling) {
            return new Stream(name, fields, keys, stateFields, decisions, newMayHaveQuotedKeys, newKeepsKeySpelling);
        }

        /** Returns whether the key at {@code keyIndex} is neither the primary key nor a local one. */
        public boolean isSecondaryKey(int keyIndex) {
            return keyIndex > 0 && !keys.get(keyIndex).isLocal;
        }

        private void writeLocalKeys(ByteWriter writer) {
            keys.forEach(key -> writer.writeBoolean(key.isLocal));
            decisions.forEach(decision -> writer.writeVarLong(decision.keyIndex));
        }

        private Stream readLocalKeys(ByteReader reader) {
            List<Key> newKeys = new ArrayList<>(keys);
            newKeys.replaceAll(
                    key -> new Key(key.name, key.fieldIds, key.aggregateNames, key.limitsValues, reader.readBoolean()));
            List<Decision> newDecisions = new ArrayList<>(decisions);
            newDecisions.replaceAll(decision -> new Decision(decision.name, decision.parameters, reader.readVarInt()));
            if (newDecisions.stream().anyMatch(decision -> decision.keyIndex >= keys.size())) {
                throw new MalformedDataException("a decision of stream %s has an unknown key".formatted(name));
            }
            return new Stream(
                    name,
                    fields,
                    List.copyOf(newKeys),
                    stateFields,
                    List.copyOf(newDecisions),
                    mayHaveQuotedKeys,
                    keepsKeySpelling);
        }

        boolean keepsIdsOf(Stream earlier) {
            return name.equals(earlier.name)
                    && startsWith(fields, earlier.fields, Field::hasSameEncoding)
                    && startsWith(keys, earlier.keys, Key::keepsIdsOf)
                    && startsWith(stateFields, earlier.stateFields, Field::hasSameEncoding)
                    && startsWith(decisions, earlier.decisions, Decision::keepsIdsOf);
        }

        static Stream read(ByteReader reader) {
            Stream stream = new Stream(
                    reader.readString(),
                    reader.readList(Field::read),
                    reader.readList(Key::read),
                    reader.readList(Field::read),
                    reader.readList(Decision::read));
            if (stream.keys.isEmpty()
                    || stream.keys.stream().anyMatch(key -> !key.isAmongFields(stream.fields.size()))) {
                throw new MalformedDataException("a key of stream %s is not among its fields".formatted(stream.name));
            }
            return stream;
        }

        void write(ByteWriter writer) {
            writer.writeString(name).writeList(fields, Field::write).writeList(keys, Key::write);
            writer.writeList(stateFields, Field::write).writeList(decisions, Decision::write);
        }
    }

    public boolean hasSensitiveField() {
        return streams.stream()
                .anyMatch(stream -> stream.fields().stream().anyMatch(Field::sensitive)
                        || stream.decisions().stream()
                                .flatMap(decision -> decision.parameters().stream())
                                .anyMatch(Field::sensitive));
    }

    public static SchemaDescriptor read(ByteReader reader) {
        long wireVersion = reader.readVarLong();
        long lossCount = LossCounts.getLossCount(wireVersion);
        return new SchemaDescriptor(
                wireVersion - LossCounts.getFirstNumber(lossCount), reader.readList(Stream::read), lossCount);
    }

    /** Returns the number that orders descriptors. Unlike {@link #version}, it also rises across accepted data loss. */
    public long getWireVersion() {
        return LossCounts.getFirstNumber(lossCount) + version;
    }

    /** Returns whether every id of {@code earlier} has the same name and encoding here. */
    public boolean keepsIdsOf(SchemaDescriptor earlier) {
        return startsWith(streams, earlier.streams, Stream::keepsIdsOf);
    }

    private static <T> boolean startsWith(List<T> elements, List<T> prefix, BiPredicate<T, T> matcher) {
        return prefix.size() <= elements.size()
                && IntStream.range(0, prefix.size())
                        .allMatch(index -> matcher.test(elements.get(index), prefix.get(index)));
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(getWireVersion()).writeList(streams, Stream::write);
    }

    /** Returns whether requests are encoded alike for both. The trailer takes no part. */
    public boolean hasSameEncoding(SchemaDescriptor other) {
        ByteWriter bytes = new ByteWriter();
        ByteWriter otherBytes = new ByteWriter();
        write(bytes);
        other.write(otherBytes);
        return Arrays.equals(bytes.toByteArray(), otherBytes.toByteArray());
    }

    /** Writes the defaults of fields and the rules for quoted idempotency keys, which end a frame. */
    public void writeTrailer(ByteWriter writer) {
        for (Stream stream : streams) {
            writer.writeBoolean(stream.mayHaveQuotedKeys);
            for (Field field : stream.fields) {
                writer.writeBoolean(field.defaultText != null);
                if (field.defaultText != null) {
                    writer.writeString(field.defaultText);
                }
            }
        }
        streams.forEach(stream -> writer.writeBoolean(stream.keepsKeySpelling));
    }

    /** Writes what release 0.3.0 has no place for, if there is any, as {@link TaggedSections} at the end of a frame. */
    public void writeExtension(ByteWriter writer) {
        TaggedSections sections = TaggedSections.EMPTY.withSection(TAG_LOCAL_KEYS, content -> {
            if (streams.stream().anyMatch(stream -> stream.keys.stream().anyMatch(Key::isLocal))) {
                streams.forEach(stream -> stream.writeLocalKeys(content));
            }
        });
        if (!sections.isEmpty()) {
            sections.write(writer);
        }
    }

    /** Returns this descriptor with the output of {@link #writeExtension}. It ignores the sections of later releases. */
    public SchemaDescriptor readExtension(ByteReader reader) {
        if (!reader.hasRemaining()) {
            return this;
        }
        TaggedSections sections = TaggedSections.read(reader);
        List<Stream> completeStreams = new ArrayList<>(streams);
        sections.decodeSection(
                TAG_LOCAL_KEYS, content -> completeStreams.replaceAll(stream -> stream.readLocalKeys(content)));
        return new SchemaDescriptor(version, List.copyOf(completeStreams), lossCount);
    }

    /** Returns this descriptor with the output of {@link #writeTrailer}. */
    public SchemaDescriptor readTrailer(ByteReader reader) {

        List<Stream> completeStreams = new ArrayList<>();
        for (Stream stream : streams) {
            boolean mayHaveQuotedKeys = reader.readBoolean();
            List<Field> fields = new ArrayList<>();
            stream.fields.forEach(
                    field -> fields.add(field.withDefaultText(reader.readBoolean() ? reader.readString() : null)));
            completeStreams.add(new Stream(
                    stream.name,
                    List.copyOf(fields),
                    stream.keys,
                    stream.stateFields,
                    stream.decisions,
                    mayHaveQuotedKeys));
        }
        completeStreams.replaceAll(stream -> stream.withKeySpelling(stream.mayHaveQuotedKeys, reader.readBoolean()));
        return new SchemaDescriptor(version, List.copyOf(completeStreams), lossCount);
    }
}
