package com.nivaro.velocity.kafka;

import static com.nivaro.velocity.ingest.EventFormat.createInputError;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.JsonMapping;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Converts a Kafka record to an event. The result depends only on the record, so a redelivery is a duplicate. */
public final class RecordMapping {
    private static final String NO_SOURCE = "none";

    private final EventFormat format;
    private final JsonMapping valueMapping = new JsonMapping(true);
    private final JsonMapping keyMapping = new JsonMapping(true);
    private final List<TextSource> textSources = new ArrayList<>();
    private final boolean usesRecordTimestamp;

    private record TextSource(int column, Function<ConsumerRecord<byte[], byte[]>, @Nullable String> reader) {}

    /** {@code sources} has the source of each column that is not the value's member of the same name. */
    public RecordMapping(EventFormat format, Map<String, String> sources) {
        this.format = format;
        sources.keySet().forEach(name -> format.getColumn("--map", name));
        List<String> columnNames = format.getColumnNames();
        for (int column = 0; column < columnNames.size(); column++) {
            addSource(column, sources.getOrDefault(columnNames.get(column), "value." + columnNames.get(column)));
        }
        usesRecordTimestamp = !NO_SOURCE.equals(sources.get("time"));
    }

    /** Throws {@code VelocityException} if the record is invalid. */
    Event createEvent(ConsumerRecord<byte[], byte[]> record) {
        @Nullable String[] row = format.createRow();
        readJson("value", record.value(), valueMapping, row);
        readJson("key", record.key(), keyMapping, row);
        for (TextSource source : textSources) {
            row[source.column()] = source.reader().apply(record);
        }
        return format.createEvent(row, usesRecordTimestamp ? record.timestamp() : EventFormat.NO_TIME);
    }

    private void addSource(int column, String source) {
        String path = source.substring(source.indexOf('.') + 1);
        if (source.startsWith("value.")) {
            valueMapping.addMember(path, column);
        } else if (source.startsWith("key.")) {
            keyMapping.addMember(path, column);
        } else if (source.startsWith("header.")) {
            textSources.add(new TextSource(column, record -> {
                Header header = record.headers().lastHeader(path);
                return header == null ? null : decodeText(source, header.value());
            }));
        } else if (source.equals("key")) {
            textSources.add(new TextSource(column, record -> decodeText(source, record.key())));
        } else if (source.equals("timestamp")) {
            // An absent time is the record's timestamp. Other columns get ISO 8601, which no --time-unit changes.
            if (column != EventFormat.TIME_COLUMN) {
                textSources.add(new TextSource(
                        column,
                        record -> record.timestamp() < 0
                                ? null
                                : Instant.ofEpochMilli(record.timestamp()).toString()));
            }
        } else if (!source.equals(NO_SOURCE) || format.isRequired(column)) {
            throw new IllegalArgumentException(
                    "--map %s=%s: expected value.PATH, key, key.PATH, header.NAME, timestamp, or none for an optional field"
                            .formatted(format.getColumnNames().get(column), source));
        }
    }

    private static void readJson(String source, byte @Nullable [] json, JsonMapping mapping, @Nullable String[] row) {
        if (mapping.isEmpty()) {
            return;
        }
        if (json == null) {
            throw createInputError("the record has no " + source);
        }
        mapping.readRow(json, row);
    }

    private static @Nullable String decodeText(String source, byte @Nullable [] bytes) {
        try {
            return bytes == null
                    ? null
                    : UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException _) {
            throw createInputError(source + " is not valid UTF-8");
        }
    }
}
