package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.StateDigest;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.window.tree.Descriptor;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Measures the memory of a stream's aggregates by adding sample events to the windows of one partition. Log time is the
 * latest event time so far. No decision runs, so every event is approved and its mutable fields have their defaults.
 */
public final class WindowSample implements AutoCloseable {
    public static final long MAX_TIME = Descriptor.MAX_TIME;

    private static final int EVENTS_PER_SWEEP = 64;

    private final StreamDefinition stream;
    private final WindowInputLog inputLog = new WindowInputLog(new StateDigest());
    private final PartitionWindows windows;
    private final EventStatistics statistics = new EventStatistics();
    private final FieldValues values;
    private final AggregatedEvent event;
    private final WindowOperation primaryKey = new WindowOperation();
    private final ByteWriter recordKey = new ByteWriter();
    private final ByteWriter fields = new ByteWriter();
    private final ByteWriter keyValue = new ByteWriter();

    public WindowSample(Schema schema, StreamDefinition stream) {
        this.stream = stream;
        windows = new PartitionWindows(schema, 1, 0, inputLog, () -> true);
        values = new FieldValues(stream.fields());
        event = new AggregatedEvent(stream);
    }

    /** {@code valueByName} returns the string, long or boolean of an immutable field, or null if it is optional and absent. */
    public void addEvent(String id, long time, Function<String, @Nullable Object> valueByName) {
        statistics.addEvent(KeyWindows.requireValidTime(time));
        loadEvent(id, time, valueByName);
        for (KeyWindows key : windows.listWindows(stream.id())) {
            if (key.hasKey(event) && key.loadEvent(event)) {
                keyValue.clear();
                key.writeKey(event, keyValue);
                key.addLoadedEvent(
                        key.wrapKey(keyValue.getArray(), 0, keyValue.getSize()),
                        time,
                        statistics.getLatestTime(),
                        false);
            }
        }
        if (statistics.getCount() % EVENTS_PER_SWEEP == 0) {
            windows.sweep(statistics.getLatestTime());
        }
    }

    public EventStatistics getStatistics() {
        return statistics;
    }

    /** Returns the memory at the latest event time, without what has expired by then. */
    public List<AggregateMemory> measureAggregates() {
        windows.listWindows(stream.id())
                .forEach(key -> key.getColumns().getRecords().requestSweep());
        while (windows.sweep(statistics.getLatestTime())) {
            // Each call frees a slice.
        }
        return AggregateMemory.listAggregates(windows).stream()
                .filter(memory -> memory.stream().equals(stream.name()))
                .toList();
    }

    @Override
    public void close() {
        windows.close();
        inputLog.close();
    }

    private void loadEvent(String id, long time, Function<String, @Nullable Object> valueByName) {
        recordKey.clear();
        fields.clear();
        PackedText.write(recordKey.writeBytes(RecordKeys.createEventKey(stream.id(), new byte[0], 0, 0)), id);
        primaryKey.keyOffset = recordKey.getSize();
        for (FieldDefinition field : stream.fields()) {
            Object value = field.mutable() ? null : valueByName.apply(field.name());
            if (value != null && field.id() == stream.getPrimaryKey().field().id()) {
                writeValue(field, value, recordKey);
            } else if (value != null) {
                FieldValues.writeHeader(field, fields);
                writeValue(field, value, fields);
            }
        }
        primaryKey.keyLength = recordKey.getSize() - primaryKey.keyOffset;
        values.loadFields(fields.getArray(), 0, fields.getSize());
        event.wrap(recordKey.getArray(), 0, primaryKey, time, values, true);
    }

    /** Any hash of a sensitive value has the size of the one that a cluster would store. */
    private static void writeValue(FieldDefinition field, Object value, ByteWriter writer) {
        switch (value) {
            case String text
            when field.sensitive() ->
                PackedText.writeUuid(writer, UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)));
            case String text -> PackedText.write(writer, text);
            case Boolean flag -> writer.writeSignedVarLong(flag ? 1 : 0);
            default -> writer.writeSignedVarLong((Long) value);
        }
    }
}
