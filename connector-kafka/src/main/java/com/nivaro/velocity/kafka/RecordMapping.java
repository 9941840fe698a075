package com.nivaro.velocity.kafka;

import static com.nivaro.velocity.ingest.EventFormat.TIME_COLUMN;
import static com.nivaro.velocity.ingest.EventFormat.createInputError;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.IntegerFormat;
import com.nivaro.velocity.ingest.JsonMapping;
import com.nivaro.velocity.ingest.SourcePath;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.input.StrictText;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Converts a Kafka record to an event. The result depends only on the record and the schema, so a redelivery is a
 * duplicate. Confined to one thread.
 */
public final class RecordMapping {
    private static final String NO_SOURCE = "none";
    private static final String TIMESTAMP_SOURCE = "timestamp";

    private final EventFormat format;
    private final Map<String, String> sources;
    private final JsonMapping valueMapping;
    private final JsonMapping keyMapping;
    private final List<TextSource> textSources = new ArrayList<>();
    private final BitSet seenTextColumns = new BitSet();
    private final SourcePath timeSource;

    private record TextSource(int column, Function<ConsumerRecord<byte[], byte[]>, @Nullable String> reader) {}

    /** {@code sources} has the source of each column that is not the value's member of the same name. */
    public RecordMapping(EventFormat format, Map<String, String> sources) {
        this.format = format;
        this.sources = sources;
        valueMapping = new JsonMapping(format, true);
        keyMapping = new JsonMapping(format, true);
        sources.keySet().forEach(name -> format.getColumn("--map", name));
        for (int column = 0; column < format.getColumnNames().size(); column++) {
            addSource(column, getSource(format.getColumnNames().get(column)).path());
        }
        timeSource = getSource("time");
    }

    /** Returns the mapping for {@code schema}, which is this one if that is not newer. */
    RecordMapping withSchema(SchemaDescriptor schema) {
        EventFormat newest = format.withSchema(schema);
        return newest.equals(format) ? this : new RecordMapping(newest, sources);
    }

    public String getStreamName() {
        return format.getStreamName();
    }

    EventFormat getFormat() {
        return format;
    }

    List<String> getColumnNames() {
        return format.getColumnNames();
    }

    boolean rejectsLateEvents() {
        return format.rejectsLateEvents();
    }

    boolean canReadTime() {
        return !timeSource.path().equals(NO_SOURCE);
    }

    String describeSchema() {
        return format.describeSchema();
    }

    /** Returns the sources that {@code --map} names and that no record has had so far. */
    List<String> listUnseenSources() {
        return sources.keySet().stream()
                .filter(name -> getSource(name).isExpected())
                .filter(name -> {
                    int column = format.getColumn("--map", name);
                    return !(valueMapping.hasSeenMember(column)
                            || keyMapping.hasSeenMember(column)
                            || seenTextColumns.get(column));
                })
                .map(sources::get)
                .toList();
    }

    /** Returns the members that records have had so far, and that are the source of no column. */
    Stream<String> streamIgnoredMembers() {
        return Stream.concat(
                valueMapping.getIgnoredPaths().stream().map(path -> "value." + path),
                keyMapping.getIgnoredPaths().stream().map(path -> "key." + path));
    }

    /** Throws {@code VelocityException} if the record is invalid. */
    Event createEvent(ConsumerRecord<byte[], byte[]> record) {
        return format.createEvent(readValues(record));
    }

    /** Returns the value of each column. Throws {@code VelocityException} for an invalid record, and {@link IllegalStateException} for a missing option. */
    @Nullable
    Object[] readValues(ConsumerRecord<byte[], byte[]> record) {
        @Nullable String[] row = format.createRow();
        readJson("value", record.value(), valueMapping, row);
        readJson("key", record.key(), keyMapping, row);
        for (TextSource source : textSources) {
            row[source.column()] = source.reader().apply(record);
            if (row[source.column()] != null) {
                seenTextColumns.set(source.column());
            }
        }
        @Nullable Object[] values;
        try {
            timeSource.requireTime(row[TIME_COLUMN]);
            values = format.parseRow(row, false);
        } catch (VelocityException rejection) {
            requireMinorUnits(record, row);
            throw rejection;
        }
        if (values[TIME_COLUMN] == null && record.timestamp() >= 0 && canReadTime()) {
            values[TIME_COLUMN] = record.timestamp();
        }
        return values;
    }

    boolean isUnmappedOptionalField(int column) {
        SchemaDescriptor.Field field = format.getField(column);
        return column != TIME_COLUMN && !field.required() && !sources.containsKey(field.name());
    }

    boolean isValidWithout(ConsumerRecord<byte[], byte[]> record, List<String> columnNames) {
        Map<String, String> otherSources = new HashMap<>(sources);
        columnNames.forEach(name -> otherSources.put(name, NO_SOURCE));
        try {
            new RecordMapping(format, otherSources).createEvent(record);
            return true;
        } catch (VelocityException _) {
            return false;
        }
    }

    /** A topic that has 7.5 also has 7 for 7.00, which would be stored as 7 minor units without any error. */
    private void requireMinorUnits(ConsumerRecord<byte[], byte[]> record, @Nullable String[] row) {
        String name = format.findFieldInMajorUnits(row);
        if (name != null) {
            throw new IllegalStateException(
                    ("record %s-%s@%s: %s. To dead-letter such a record instead, set --decimals %s=0."
                                    + " Earlier whole numbers of that field were stored as minor units")
                            .formatted(
                                    record.topic(),
                                    record.partition(),
                                    record.offset(),
                                    IntegerFormat.describeDecimalsOption(name),
                                    name));
        }
    }

    private SourcePath getSource(String name) {
        String source = sources.get(name);
        if (source == null) {
            return new SourcePath("value." + name, false);
        }
        return source.equals(NO_SOURCE) || source.equals(TIMESTAMP_SOURCE)
                ? new SourcePath(source, false)
                : SourcePath.parse(source);
    }

    private void addSource(int column, String source) {
        String path = source.substring(source.indexOf('.') + 1);
        if (source.startsWith("value.")) {
            valueMapping.addMember(path, column);
        } else if (source.startsWith("key.")) {
            keyMapping.addMember(path, column);
        } else if (source.matches("(key|header\\..+)(:int|:text)?")) {
            addBytesSource(column, source);
        } else if (source.equals(TIMESTAMP_SOURCE)) {
            // An absent time is the record's timestamp. Other columns get ISO 8601, which no --time-unit changes.
            if (column != TIME_COLUMN) {
                textSources.add(new TextSource(
                        column,
                        record -> record.timestamp() < 0
                                ? null
                                : Instant.ofEpochMilli(record.timestamp()).toString()));
            }
        } else if (!source.equals(NO_SOURCE) || format.getField(column).required()) {
            throw new IllegalArgumentException(
                    "--map %s=%s: expected value.PATH, key, key.PATH, header.NAME, timestamp, or none for an optional field"
                            .formatted(format.getColumnNames().get(column), source));
        }
    }

    private void addBytesSource(int column, String source) {
        String name = source.replaceFirst(":(int|text)$", "");
        BiFunction<String, byte[], String> decoder = switch (source.substring(name.length())) {
            case ":int" -> RecordBytes::decodeInteger;
            case ":text" -> StrictText::decodeUtf8;
            default -> RecordBytes::decodeString;
        };
        String headerName = name.substring(name.indexOf('.') + 1);
        textSources.add(new TextSource(column, record -> {
            byte[] bytes = name.equals("key") ? record.key() : findHeader(record, headerName);
            return bytes == null ? null : decoder.apply(name, bytes);
        }));
    }

    private static byte @Nullable [] findHeader(ConsumerRecord<byte[], byte[]> record, String name) {
        byte[] value = null;
        for (Header header : record.headers().headers(name)) {
            if (value != null && !Arrays.equals(value, header.value())) {
                throw createInputError("header.%s occurs twice, with different values".formatted(name));
            }
            value = header.value();
        }
        return value;
    }

    private static void readJson(String source, byte @Nullable [] json, JsonMapping mapping, @Nullable String[] row) {
        if (mapping.isEmpty()) {
            return;
        }
        if (json == null) {
            throw createInputError("the record has no " + source);
        }
        mapping.readRow(source, json, RecordBytes.findJsonOffset(source, json), row);
    }
}
