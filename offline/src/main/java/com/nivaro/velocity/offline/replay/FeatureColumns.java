package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.offline.export.ExportColumns;
import com.nivaro.velocity.offline.table.Column;
import com.nivaro.velocity.offline.table.FieldColumns;
import com.nivaro.velocity.offline.table.Row;
import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.AppendBody;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The columns that a replay writes: each event with its outcome and its features. Confined to one thread. */
public final class FeatureColumns {
    private static final byte[] NO_PREFIX = {};

    private final StreamDefinition stream;
    private final List<KeyDefinition> keys;
    private final List<Column> columns = new ArrayList<>();
    private final byte[] hashPrefix;
    private final int idColumn;
    private final int timeColumn;
    private final FieldColumns fields;
    private final int logTimeColumn;

    /** Each is followed by that of its reason. */
    private final int outcomeColumn;

    private final int recordedOutcomeColumn;

    /** By index in {@link #keys}. */
    private final int[] firstFeatureColumns;

    private final FieldValues values;
    private final AppendBody append = new AppendBody();
    private final ByteWriter buffer = new ByteWriter();
    private final ByteReader reader = new ByteReader();

    /** {@code hashPrefix} precedes each sensitive value. */
    public FeatureColumns(StreamDefinition stream, List<KeyDefinition> keys, String hashPrefix) {
        this.stream = stream;
        this.keys = keys;
        this.hashPrefix = hashPrefix.getBytes(StandardCharsets.UTF_8);
        idColumn = Column.addColumn(columns, "id", Column.Type.STRING, true);
        timeColumn = Column.addColumn(columns, "time", Column.Type.TIMESTAMP, true);
        SchemaDescriptor.Stream descriptor = stream.toDescriptor();
        fields = new FieldColumns(
                columns,
                descriptor.fields(),
                field -> !field.mutable(),
                field -> EventFormat.isKeyField(descriptor, field),
                "",
                hashPrefix);
        logTimeColumn = Column.addColumn(columns, ExportColumns.LOG_TIME, Column.Type.TIMESTAMP, true);
        outcomeColumn = addOutcomeColumns("");
        recordedOutcomeColumn = addOutcomeColumns("_recorded");
        firstFeatureColumns = new int[keys.size()];
        for (int index = 0; index < keys.size(); index++) {
            firstFeatureColumns[index] = columns.size();
            for (AggregateDefinition aggregate : keys.get(index).aggregates()) {
                Column.addColumn(
                        columns,
                        keys.get(index).name() + "__" + aggregate.name(),
                        getType(aggregate),
                        isHash(aggregate));
            }
        }
        values = new FieldValues(stream.fields());
    }

    public List<Column> getColumns() {
        return List.copyOf(columns);
    }

    /** {@code event} has been applied. The features of a key that it lacks stay absent. */
    void fillRow(ReplayRow event, Row row) {
        row.clearValues();
        ByteReader body = Objects.requireNonNull(AppendBody.findBody(event.type, reader.wrap(event.body)));
        append.read(body);
        values.loadFields(event.body, body.getOffset(), body.getRemaining());
        buffer.clear();
        values.writeFields(buffer);
        fields.setValues(reader.wrap(buffer.getArray(), 0, buffer.getSize()), row);
        reader.wrap(event.body, append.getIdOffset(), append.getKeyEndOffset() - append.getIdOffset());
        row.setPackedText(idColumn, NO_PREFIX, reader);
        fields.setText(stream.getPrimaryKey().field().id(), reader, row);
        row.setNumber(timeColumn, append.getTime());
        row.setNumber(logTimeColumn, event.logTime);
        setOutcome(outcomeColumn, event.decisionIndex == StreamDefinition.NO_DECISION ? null : event.reason, row);
        setOutcome(recordedOutcomeColumn, event.recordedReason, row);
        for (reader.wrap(event.ownValues); reader.hasRemaining(); ) {
            setFeatures(reader.readVarInt(), row);
        }
        for (int setIndex = 0; setIndex < event.secondaryValues.length; setIndex++) {
            byte[] aggregates = event.secondaryValues[setIndex];
            if (aggregates != null) {
                reader.wrap(aggregates);
                setFeatures(setIndex, row);
            }
        }
    }

    /** Consumes the {@code aggregates} of one key. */
    private void setFeatures(int setIndex, Row row) {
        int firstColumn = firstFeatureColumns[setIndex];
        for (int index = 0, count = reader.readCount(); index < count; index++) {
            if (AggregateValues.tryReadLongTag(reader)) {
                row.setNumber(firstColumn + index, reader.readSignedVarLong());
            } else if (AggregateValues.tryReadDoubleTag(reader)) {
                row.setDouble(firstColumn + index, Double.longBitsToDouble(reader.readLong()));
            } else {
                setOtherFeature(keys.get(setIndex).aggregates().get(index), firstColumn + index, row);
            }
        }
    }

    private void setOtherFeature(AggregateDefinition aggregate, int column, Row row) {
        switch (AggregateValues.read(reader)) {
            case null -> {}
            case Boolean flag -> row.setNumber(column, flag ? 1 : 0);
            case String text ->
                row.setText(column, isHash(aggregate) ? new String(hashPrefix, StandardCharsets.UTF_8) + text : text);
            case AggregateValues.LowerBound bound -> row.setNumber(column, bound.value());
            case BigInteger sum -> row.setWideNumber(column, sum);
            case Object other ->
                throw new IllegalStateException(
                        "%s has the value %s".formatted(columns.get(column).name(), other));
        }
    }

    private int addOutcomeColumns(String prefix) {
        Column.addColumn(columns, prefix + ExportColumns.OUTCOME, Column.Type.STRING, false);
        return Column.addColumn(columns, prefix + ExportColumns.REASON, Column.Type.STRING, false) - 1;
    }

    private static void setOutcome(int column, @Nullable String reason, Row row) {
        if (reason != null) {
            row.setText(column, reason.isEmpty() ? ExportColumns.APPROVED : ExportColumns.DECLINED);
            if (!reason.isEmpty()) {
                row.setText(column + 1, reason);
            }
        }
    }

    private static boolean isHash(AggregateDefinition aggregate) {
        return aggregate.field() != null && aggregate.field().sensitive();
    }

    private static Column.Type getType(AggregateDefinition aggregate) {
        return Map.<Class<?>, Column.Type>of(
                        String.class,
                        Column.Type.STRING,
                        Double.class,
                        Column.Type.DOUBLE,
                        Boolean.class,
                        Column.Type.BOOL)
                .getOrDefault(aggregate.getValueClass(), Column.Type.INT);
    }
}
