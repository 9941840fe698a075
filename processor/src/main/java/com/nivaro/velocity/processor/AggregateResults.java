package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.AggregateDefinition;
import com.nivaro.velocity.processor.schema.AggregateFunction;
import com.nivaro.velocity.protocol.AggregateValues;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Derives the values of a key's aggregates from the results that a {@link ColumnStore} has loaded. */
final class AggregateResults {
    private final AggregateDefinition[] aggregates;
    private final ColumnStore columns;
    private final int[] columnByAggregate;

    /** The count of an {@code avg}. */
    private final int[] lastColumnByAggregate;

    AggregateResults(List<AggregateDefinition> definitions, ColumnStore columns) {
        aggregates = definitions.toArray(AggregateDefinition[]::new);
        this.columns = columns;
        List<List<Column>> columnLists =
                definitions.stream().map(Column::listColumns).toList();
        columnByAggregate = columnLists.stream()
                .mapToInt(list -> columns.getColumns().indexOf(list.getFirst()))
                .toArray();
        lastColumnByAggregate = columnLists.stream()
                .mapToInt(list -> columns.getColumns().indexOf(list.getLast()))
                .toArray();
    }

    /** Writes the {@code aggregates} encoding. */
    void writeValues(ByteWriter answer) {
        answer.writeVarLong(aggregates.length);
        for (int index = 0; index < aggregates.length; index++) {
            int column = columnByAggregate[index];
            AggregateFunction function = aggregates[index].function();
            if (function == AggregateFunction.COUNT || function == AggregateFunction.SUM) {
                AggregateValues.writeInteger(answer, columns.getLowResult(column), columns.getHighResult(column));
            } else {
                writeOtherValue(index, answer);
            }
        }
    }

    /** Returns the values that an expression can read: all but null and sums beyond 64 bits. */
    Map<String, Object> getValuesByName() {
        ByteWriter encoded = new ByteWriter();
        writeValues(encoded);
        ByteReader reader = new ByteReader(encoded.getArray(), 0, encoded.getSize());
        Map<String, Object> values = new HashMap<>();
        int count = reader.readCount();
        for (int index = 0; index < count; index++) {
            Object value = AggregateValues.read(reader);
            if (value instanceof AggregateValues.LowerBound bound) {
                values.put(aggregates[index].name(), bound.value());
            } else if (value != null && !(value instanceof BigInteger)) {
                values.put(aggregates[index].name(), value);
            }
        }
        return values;
    }

    private void writeOtherValue(int index, ByteWriter answer) {
        AggregateDefinition aggregate = aggregates[index];
        int column = columnByAggregate[index];
        long low = columns.getLowResult(column);
        long high = columns.getHighResult(column);
        if (aggregate.function() == AggregateFunction.AVG) {
            writeAverage(low, high, columns.getLowResult(lastColumnByAggregate[index]), answer);
        } else if (aggregate.function() == AggregateFunction.COUNT_DISTINCT) {
            AggregateValues.writeCount(answer, low, low > aggregate.cap());
        } else if (high == 0) {
            AggregateValues.writeNone(answer);
        } else if (aggregate.getValueClass() == String.class) {
            AggregateValues.writeText(answer, columns.getTextResult(column));
        } else if (aggregate.getValueClass() == Boolean.class) {
            AggregateValues.writeBoolean(answer, low != 0);
        } else {
            AggregateValues.writeInteger(answer, low, low >> 63);
        }
    }

    private static void writeAverage(long low, long high, long count, ByteWriter answer) {
        if (count == 0) {
            AggregateValues.writeNone(answer);
        } else {
            double sum = high == low >> 63
                    ? (double) low
                    : AggregateValues.toBigInteger(low, high).doubleValue();
            AggregateValues.writeDouble(answer, sum / (double) count);
        }
    }
}
