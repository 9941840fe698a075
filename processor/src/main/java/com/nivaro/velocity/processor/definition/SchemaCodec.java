package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.processor.expression.Expression;
import com.nivaro.velocity.processor.expression.ValueType;
import com.nivaro.velocity.processor.window.CalendarWindow;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.hashing.HashAlgorithm;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * The stored form of a {@link CompiledSchema}: a {@code u8} format version, then the members of each definition in the
 * order of the methods below. It is complete, so reading it needs no earlier version, no parser and no time zone data.
 * Every method that reads throws {@link MalformedDataException} for invalid input.
 */
@SuppressWarnings("EnumOrdinal") // The ordinal of a function is stored.
public final class SchemaCodec {
    private static final int VERSION = 1;

    // From feature level 3: a bit in the function's byte, and one in the byte that ends a key.
    private static final int AGGREGATE_HAS_VALUE = 0x80;
    private static final int KEY_LIMITS_VALUES = 1;
    private static final int KEY_IS_LOCAL = 2;

    /** From feature level 3, before the code of a stream's hash algorithm, which is never 0. */
    private static final int FEATURE_SETS_FOLLOW = 0;

    // The rules of a filter. Those of release 0.2.0 are 0.
    private static final int FILTER_LEGACY = 1;
    private static final int FILTER_STANDARD = 2;

    // A further kind of window, such as a year or a week from Sunday, takes a new code.
    private static final int WINDOW_SLIDING = 0;
    private static final int WINDOW_LIFETIME = 1;
    private static final int WINDOW_CALENDAR = 2;
    private static final List<ChronoUnit> CALENDAR_UNITS =
            List.of(ChronoUnit.DAYS, ChronoUnit.WEEKS, ChronoUnit.MONTHS);

    private SchemaCodec() {}

    public static void writeSchema(CompiledSchema schema, ByteWriter writer) {
        writeSchema(schema, TimeZoneTable.INLINE, writer);
    }

    public static void writeSchema(CompiledSchema schema, TimeZoneTable zones, ByteWriter writer) {
        writeStreams(schema.streams(), zones, writer);
        writer.writeLong(schema.fingerprint()).writeList(schema.defects(), (defect, out) -> out.writeString(defect));
    }

    public static CompiledSchema readSchema(ByteReader reader) {
        return readSchema(reader, TimeZoneTable.INLINE);
    }

    public static CompiledSchema readSchema(ByteReader reader, TimeZoneTable zones) {
        return new CompiledSchema(
                readStreams(reader, zones), reader.readLong(), reader.readList(ByteReader::readString));
    }

    public static void writeStreams(List<StreamDefinition> streams, TimeZoneTable zones, ByteWriter writer) {
        writer.writeByte(VERSION).writeList(streams, (stream, out) -> writeStream(stream, zones, out));
    }

    public static List<StreamDefinition> readStreams(ByteReader reader, TimeZoneTable zones) {
        int version = reader.readByte();
        if (version != VERSION) {
            throw new MalformedDataException(
                    "the compiled schema has format version=%s, but this release reads version=%s"
                            .formatted(version, VERSION));
        }
        List<StreamDefinition> streams = FieldCodec.readIndexed(reader, id -> readStream(reader, id, zones));
        FieldCodec.requireValid(!streams.isEmpty(), "list of streams");
        return streams;
    }

    public static void writeAggregate(AggregateDefinition aggregate, TimeZoneTable zones, ByteWriter writer) {
        EventValue value = aggregate.value();
        writer.writeString(aggregate.name())
                .writeByte(aggregate.function().ordinal() | (value == null ? 0 : AGGREGATE_HAS_VALUE));
        if (value != null) {
            value.expression().write(writer);
        } else if (aggregate.field() != null) {
            writer.writeVarLong(aggregate.field().id());
        }
        EventFilter filter = aggregate.filter();
        writer.writeBoolean(filter != null);
        if (filter != null) {
            filter.condition().write(writer.writeString(filter.source()));
            writer.writeByte(
                    filter.isLegacy() ? FILTER_LEGACY : filter.usesStandardComparisons() ? FILTER_STANDARD : 0);
        }
        writeWindow(aggregate.window(), zones, writer);
        writer.writeVarLong(aggregate.cap());
    }

    /** {@code fields} are those of the aggregate's stream. */
    public static AggregateDefinition readAggregate(
            ByteReader reader, List<FieldDefinition> fields, TimeZoneTable zones) {
        String name = reader.readString();
        int header = reader.readByte();
        int ordinal = header & ~AGGREGATE_HAS_VALUE;
        FieldCodec.requireValid(
                ordinal < AggregateFunction.values().length
                        && header != (AggregateFunction.COUNT.ordinal() | AGGREGATE_HAS_VALUE),
                "function code=" + header);
        AggregateFunction function = AggregateFunction.values()[ordinal];
        EventValue value = header == ordinal
                ? null
                : EventValue.create(
                        Expression.read(reader, Members.listAggregateMembers(fields), ValueType.INT), fields);
        FieldDefinition field =
                function == AggregateFunction.COUNT || value != null ? null : FieldCodec.readReference(reader, fields);
        EventFilter filter = reader.readBoolean() ? readFilter(reader, fields) : null;
        return new AggregateDefinition(
                name, function, field, value, filter, readWindow(reader, zones), reader.readVarInt());
    }

    private static EventFilter readFilter(ByteReader reader, List<FieldDefinition> fields) {
        String source = reader.readString();
        Expression condition = Expression.read(reader, Members.listAggregateMembers(fields), ValueType.BOOL);
        int rules = reader.readByte();
        FieldCodec.requireValid(rules <= FILTER_STANDARD, "filter rules=" + rules);
        return EventFilter.create(source, condition, fields, rules == FILTER_LEGACY, rules == FILTER_STANDARD);
    }

    private static void writeStream(StreamDefinition stream, TimeZoneTable zones, ByteWriter writer) {
        writer.writeString(stream.name())
                .writeList(stream.fields(), FieldCodec::writeField)
                .writeList(stream.keys(), (key, out) -> writeKey(key, zones, out))
                .writeList(stream.stateFields(), FieldCodec::writeField)
                .writeList(stream.decisions(), DecisionCodec::writeDecision)
                .writeVarLong(stream.requiredDecisionIndex() + 1L)
                .writeVarLong(stream.retentionMillis());
        if (!stream.featureSets().isEmpty()) {
            writer.writeByte(FEATURE_SETS_FOLLOW).writeList(stream.featureSets(), SchemaCodec::writeFeatureSet);
        }
        stream.hashAlgorithm().write(writer);
    }

    private static StreamDefinition readStream(ByteReader reader, int streamId, TimeZoneTable zones) {
        String name = reader.readString();
        List<FieldDefinition> fields = FieldCodec.readFields(reader);
        List<KeyDefinition> keys =
                FieldCodec.readIndexed(reader, index -> readKey(reader, streamId, index, fields, zones));
        FieldCodec.requireValid(
                !keys.isEmpty()
                        && keys.stream()
                                .filter(KeyDefinition::isLocal)
                                .allMatch(key -> key.index() > 0
                                        && key.fields().size() > 1
                                        && key.field().id()
                                                == keys.getFirst().field().id()),
                "list of keys");
        List<FieldDefinition> stateFields = FieldCodec.readFields(reader);
        FieldCodec.requireValid(
                stateFields.stream()
                        .allMatch(field -> field.keyIndex() < keys.size()
                                && !keys.get(field.keyIndex()).isSecondary()),
                "key of a state field");
        List<DecisionDefinition> decisions =
                reader.readList(new DecisionCodec(fields, stateFields, keys)::readDecision);
        int requiredDecisionIndex = reader.readVarInt() - 1;
        FieldCodec.requireValid(requiredDecisionIndex < decisions.size(), "required decision");
        long retentionMillis = reader.readVarLong();
        List<FeatureSetDefinition> featureSets = readFeatureSets(reader, keys);
        return new StreamDefinition(
                streamId,
                name,
                fields,
                keys,
                stateFields,
                decisions,
                requiredDecisionIndex,
                retentionMillis,
                HashAlgorithm.read(reader),
                featureSets);
    }

    private static void writeFeatureSet(FeatureSetDefinition set, ByteWriter writer) {
        writer.writeString(set.name()).writeList(set.keyIndexes(), (index, out) -> out.writeVarLong(index));
    }

    private static List<FeatureSetDefinition> readFeatureSets(ByteReader reader, List<KeyDefinition> keys) {
        if (!reader.hasRemaining() || reader.getArray()[reader.getOffset()] != FEATURE_SETS_FOLLOW) {
            return List.of();
        }
        reader.readByte();
        return reader.readList(set -> new FeatureSetDefinition(
                set.readString(),
                set.readList(key -> FieldCodec.readReference(key, keys).index())));
    }

    private static void writeKey(KeyDefinition key, TimeZoneTable zones, ByteWriter writer) {
        writer.writeString(key.name())
                .writeList(key.fields(), (field, out) -> out.writeVarLong(field.id()))
                .writeList(key.aggregates(), (aggregate, out) -> writeAggregate(aggregate, zones, out))
                .writeList(key.aggregateNames(), (name, out) -> out.writeString(name))
                .writeByte((key.limitsValues() ? KEY_LIMITS_VALUES : 0) | (key.isLocal() ? KEY_IS_LOCAL : 0));
    }

    private static KeyDefinition readKey(
            ByteReader reader, int streamId, int index, List<FieldDefinition> fields, TimeZoneTable zones) {
        String name = reader.readString();
        List<FieldDefinition> keyFields = reader.readList(input -> FieldCodec.readReference(input, fields));
        List<AggregateDefinition> aggregates = reader.readList(input -> readAggregate(input, fields, zones));
        List<String> aggregateNames = reader.readList(ByteReader::readString);
        int flags = reader.readByte();
        KeyDefinition key = new KeyDefinition(
                streamId,
                index,
                name,
                keyFields,
                aggregates,
                aggregateNames,
                (flags & KEY_LIMITS_VALUES) != 0,
                (flags & KEY_IS_LOCAL) != 0);
        FieldCodec.requireValid(
                flags <= (KEY_LIMITS_VALUES | KEY_IS_LOCAL)
                        && !key.fields().isEmpty()
                        && key.fields().stream().allMatch(FieldDefinition::isText)
                        && key.aggregates().stream()
                                .map(AggregateDefinition::name)
                                .allMatch(key.aggregateNames()::contains),
                "key " + key.name());
        return key;
    }

    private static void writeWindow(TimeWindow window, TimeZoneTable zones, ByteWriter writer) {
        switch (window) {
            case TimeWindow.Sliding sliding ->
                writer.writeByte(WINDOW_SLIDING)
                        .writeVarLong(sliding.lengthMillis())
                        .writeVarLong(sliding.resolutionMillis());
            case TimeWindow.Lifetime _ -> writer.writeByte(WINDOW_LIFETIME);
            case CalendarWindow calendar ->
                zones.writeZone(
                        calendar.getZone(),
                        writer.writeByte(WINDOW_CALENDAR).writeByte(CALENDAR_UNITS.indexOf(calendar.getUnit())));
        }
    }

    private static TimeWindow readWindow(ByteReader reader, TimeZoneTable zones) {
        int kind = reader.readByte();
        return switch (kind) {
            case WINDOW_SLIDING -> {
                TimeWindow.Sliding sliding = new TimeWindow.Sliding(reader.readVarLong(), reader.readVarLong());
                FieldCodec.requireValid(
                        sliding.resolutionMillis() > 0 && sliding.resolutionMillis() <= sliding.lengthMillis(),
                        "window");
                yield sliding;
            }
            case WINDOW_LIFETIME -> new TimeWindow.Lifetime();
            case WINDOW_CALENDAR ->
                new CalendarWindow(FieldCodec.readReference(reader, CALENDAR_UNITS), zones.readZone(reader));
            default -> throw new MalformedDataException("unknown window kind=%s".formatted(kind));
        };
    }
}
