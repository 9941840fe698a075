package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.aggregate.ValueCompiler.Shape;
import com.nivaro.velocity.processor.aggregate.ValueCompiler.ValuePlan;
import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.AggregateFunction;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.MemberValues;
import com.nivaro.velocity.processor.expression.MemberValues.Presence;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.window.TableClock;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Derives the values of a key's aggregates from the results that a {@link ColumnStore} has loaded. */
public final class AggregateResults {
    private static final TableClock[] NO_CLOCKS = {};

    /** The code for many more ids, nearly all of which are dropped, would exceed the size of a method. */
    private static final int MAX_COMPILED_ID_COUNT = 1024;

    private static final ValuePlan UNCOMPILED_PLAN = new ValuePlan(0, Shape.OTHER, 0, 0);

    /** By id; null for one that has been dropped. */
    private final @Nullable AggregateDefinition[] aggregates;

    private final ColumnStore columns;
    private final int[] columnByAggregate;

    /** The count of an {@code avg} or a {@code stddev}. */
    private final int[] lastColumnByAggregate;

    private final int[][] allColumnsByAggregate;

    /** The coverages of the aggregate's columns that were added to a live schema. */
    private final Coverage[][] coveragesByAggregate;

    private final TableClock[][] clocksByAggregate;

    private final Coverage[] allCoverages;
    private final KeyDefinition key;
    /** By id. */
    private final ValuePlan[] plans;

    /** Null until the first values for a retry, which most versions never write. */
    private ValueCompiler.@Nullable ValueCode code;

    private final ByteWriter verbatimValue = new ByteWriter();

    /** The ids of the aggregates that return primary keys, which {@link #tombstones} may hide. */
    private final BitSet primaryKeyIds = new BitSet(0);

    private Supplier<Tombstones> tombstones = () -> Tombstones.EMPTY;

    public AggregateResults(KeyDefinition key, ColumnStore columns) {
        this.key = key;
        this.columns = columns;
        int count = key.aggregateNames().size();
        aggregates = new AggregateDefinition[count];
        columnByAggregate = new int[count];
        lastColumnByAggregate = new int[count];
        allColumnsByAggregate = new int[count][];
        Arrays.fill(allColumnsByAggregate, new int[0]);
        plans = new ValuePlan[count];
        Arrays.setAll(
                plans, id -> count > MAX_COMPILED_ID_COUNT ? UNCOMPILED_PLAN : new ValuePlan(id, Shape.OTHER, 0, 0));
        coveragesByAggregate = new Coverage[count][];
        Arrays.fill(coveragesByAggregate, new Coverage[0]);
        clocksByAggregate = new TableClock[count][];
        Arrays.fill(clocksByAggregate, NO_CLOCKS);
        Map<Column, Integer> indexByColumn = new HashMap<>();
        columns.getColumns().forEach(column -> indexByColumn.put(column, indexByColumn.size()));
        for (AggregateDefinition aggregate : key.aggregates()) {
            int index = key.aggregateNames().indexOf(aggregate.name());
            List<Integer> indexes = Column.listColumns(aggregate).stream()
                    .map(column -> Objects.requireNonNull(indexByColumn.get(column)))
                    .toList();
            aggregates[index] = aggregate;
            Shape shape = selectShape(aggregate);
            int argument = shape == Shape.AVERAGE || shape == Shape.DEVIATION
                    ? columns.getResultIndex(indexes.getLast())
                    : aggregate.cap();
            plans[index] = new ValuePlan(index, shape, columns.getResultIndex(indexes.getFirst()), argument);
            clocksByAggregate[index] = indexes.stream().map(columns::getClock).toArray(TableClock[]::new);
            columnByAggregate[index] = indexes.getFirst();
            lastColumnByAggregate[index] = indexes.getLast();
            allColumnsByAggregate[index] =
                    indexes.stream().mapToInt(Integer::intValue).toArray();
            coveragesByAggregate[index] = indexes.stream()
                    .map(columns::findCoverage)
                    .filter(Objects::nonNull)
                    .toArray(Coverage[]::new);
        }
        allCoverages = Arrays.stream(coveragesByAggregate)
                .flatMap(Arrays::stream)
                .distinct()
                .toArray(Coverage[]::new);
    }

    /** Makes a {@code first} or {@code last} of a secondary key answer null in place of an erased primary key. No decision reads those. */
    void hideErasedKeys(StreamDefinition stream, Supplier<Tombstones> source) {
        tombstones = source;
        for (int id = 0; key.isSecondary() && id < aggregates.length; id++) {
            AggregateDefinition aggregate = aggregates[id];
            primaryKeyIds.set(id, aggregate != null && stream.returnsPrimaryKey(aggregate));
        }
    }

    /** Leaves out the {@link InexactColumns}, which no backfill corrects and no pending version waits for. */
    public List<SchemaProgress.IncompleteAggregate> listIncompleteAggregates(long asOf) {
        if (haveAllEvents(asOf)) {
            return List.of();
        }
        List<SchemaProgress.IncompleteAggregate> incomplete = new ArrayList<>();
        for (int index = 0; index < aggregates.length; index++) {
            if (!areComplete(clocksByAggregate[index], coveragesByAggregate[index], asOf)) {
                long completionTime = LongStream.concat(
                                Arrays.stream(coveragesByAggregate[index]).mapToLong(Coverage::estimateCompletionTime),
                                Arrays.stream(clocksByAggregate[index]).mapToLong(TableClock::getCompletionTime))
                        .max()
                        .orElseThrow();
                incomplete.add(new SchemaProgress.IncompleteAggregate(
                        key.name(), key.aggregateNames().get(index), completionTime));
            }
        }
        return incomplete;
    }

    /** Returns whether {@link #listIncompleteAggregates} has an element. */
    public boolean hasIncompleteAggregate(long asOf) {
        return IntStream.range(0, aggregates.length)
                .anyMatch(index -> !areComplete(clocksByAggregate[index], coveragesByAggregate[index], asOf));
    }

    /** Writes the {@code aggregates} encoding. */
    void writeValues(ByteWriter answer) {
        answer.writeVarLong(aggregates.length);
        boolean areAllComplete = areAllComplete(columns.getResultTime());
        for (int index = 0; index < aggregates.length; index++) {
            if (areAllComplete && isInteger(plans[index], columns.getResults())) {
                long low = columns.getResults()[plans[index].resultIndex()];
                AggregateValues.writeInteger(answer, low, low >> 63);
            } else {
                writeValue(index, areAllComplete, answer);
            }
        }
    }

    /** Writes what {@link CompactValues#expandValues} turns into the bytes of {@link #writeValues}. */
    void writeCompactValues(ByteWriter writer) {
        writer.writeVarLong(aggregates.length);
        boolean areAllComplete = areAllComplete(columns.getResultTime());
        if (areAllComplete && plans.length <= MAX_COMPILED_ID_COUNT && tryWriteShapedValues(writer)) {
            return;
        }
        for (int index = 0; index < aggregates.length; index++) {
            verbatimValue.clear();
            writeValue(index, areAllComplete, verbatimValue);
            int offset = writer.reserveBytes(Long.BYTES + verbatimValue.getSize());
            writer.truncate(CompactValues.putVerbatim(writer.getArray(), offset, verbatimValue));
        }
    }

    /** A step of the generated code, for a complete value. Returns the offset after it, or -1 if it is too long. */
    int putVerbatim(int index, byte[] array, int offset) {
        verbatimValue.clear();
        writeValue(index, /* areAllComplete= */ true, verbatimValue);
        return Long.BYTES + verbatimValue.getSize() <= CompactValues.MAX_PUT_BYTES
                ? CompactValues.putVerbatim(array, offset, verbatimValue)
                : -1;
    }

    /** Returns the memory of each aggregate, by id. Those that have a column in common divide its memory equally. */
    long[] estimateBytes() {
        int[] useCounts = new int[columns.getColumns().size()];
        Arrays.stream(allColumnsByAggregate).flatMapToInt(Arrays::stream).forEach(column -> useCounts[column]++);
        long[] bytes = new long[aggregates.length];
        for (int index = 0; index < bytes.length; index++) {
            for (int column : allColumnsByAggregate[index]) {
                bytes[index] += columns.estimateBytes(column) / useCounts[column];
            }
        }
        return bytes;
    }

    /** Loads one aggregate of a key. The values of the others become undefined. */
    public void loadAggregate(int index, WindowKey value, long asOf) {
        for (int column : allColumnsByAggregate[index]) {
            columns.loadResult(column, value, asOf);
        }
    }

    public TimeWindow getWindow(int index) {
        return getAggregate(index).window();
    }

    /** An expression can read all but null, incomplete values and sums beyond 64 bits. */
    public Presence getPresence(int index) {
        AggregateDefinition aggregate = getAggregate(index);
        long low = columns.getLowResult(columnByAggregate[index]);
        long high = columns.getHighResult(columnByAggregate[index]);
        boolean hasValue = switch (aggregate.function()) {
            case COUNT, SUM -> high == low >> 63;
            case AVG, STDDEV -> columns.getLowResult(lastColumnByAggregate[index]) != 0;
            case COUNT_DISTINCT -> true;
            case MIN, MAX, FIRST, LAST -> high != 0;
        };
        if (!hasValue || !isComplete(index, columns.getResultTime())) {
            return Presence.ABSENT;
        }
        boolean isCapped = aggregate.function() == AggregateFunction.COUNT_DISTINCT && low > aggregate.cap();
        return isCapped ? Presence.LOWER_BOUND : Presence.EXACT;
    }

    /** Returns a value that is present, as {@link MemberValues#getNumber} does. */
    public long getNumber(int index) {
        return getAggregate(index).getValueClass() == Double.class
                ? Double.doubleToLongBits(computeDouble(index))
                : columns.getLowResult(columnByAggregate[index]);
    }

    public ByteWriter getText(int index) {
        return columns.getTextResult(columnByAggregate[index]);
    }

    private AggregateDefinition getAggregate(int index) {
        return Objects.requireNonNull(aggregates[index]);
    }

    private boolean isComplete(int index, long asOf) {
        return areComplete(clocksByAggregate[index], coveragesByAggregate[index], asOf) && asOf >= getExactTime(index);
    }

    private boolean areAllComplete(long asOf) {
        return columns.inexactColumns.isEmpty() && haveAllEvents(asOf);
    }

    /** The result can also be false because of a column that only a pending version has. */
    private boolean haveAllEvents(long asOf) {
        return asOf >= columns.getStore().getLatestCompletionTime() && areComplete(NO_CLOCKS, allCoverages, asOf);
    }

    /** Returns the time from which no accepted data loss affects the aggregate, or 0. */
    private long getExactTime(int index) {
        InexactColumns inexact = columns.inexactColumns;
        return inexact.isEmpty()
                ? 0
                : Arrays.stream(allColumnsByAggregate[index])
                        .mapToLong(column ->
                                inexact.getCompletionTime(columns.getColumns().get(column)))
                        .max()
                        .orElse(0);
    }

    private static boolean areComplete(TableClock[] clocks, Coverage[] coverages, long asOf) {
        for (TableClock clock : clocks) {
            if (asOf < clock.getCompletionTime()) {
                return false;
            }
        }
        for (Coverage coverage : coverages) {
            if (!coverage.isComplete(asOf)) {
                return false;
            }
        }
        return true;
    }

    /** The columns of an {@code avg} or a {@code stddev} can have been added at different times. */
    private boolean coversOneSetOfEvents(int index) {
        Coverage[] coverages = coveragesByAggregate[index];
        return coverages.length == allColumnsByAggregate[index].length
                && Arrays.stream(coverages)
                        .allMatch(coverage -> coverage.hasSameEvents(coverages[0]) && !coverage.isDamaged());
    }

    private void writeValue(int index, boolean areAllComplete, ByteWriter answer) {
        AggregateDefinition aggregate = aggregates[index];
        if (aggregate == null) {
            AggregateValues.writeDropped(answer);
            return;
        }
        if (!areAllComplete && !isComplete(index, columns.getResultTime())) {
            AggregateValues.writeIncompleteMark(answer);
            if (coveragesByAggregate[index].length > 0 && !coversOneSetOfEvents(index)) {
                writeValueOfNoEvents(aggregate.function(), answer);
                return;
            }
        }
        int column = columnByAggregate[index];
        AggregateFunction function = aggregate.function();
        if (function == AggregateFunction.COUNT || function == AggregateFunction.SUM) {
            AggregateValues.writeInteger(answer, columns.getLowResult(column), columns.getHighResult(column));
        } else {
            writeOtherValue(aggregate, index, answer);
        }
    }

    private static Shape selectShape(AggregateDefinition aggregate) {
        return switch (aggregate.function()) {
            case COUNT, SUM -> Shape.SUM;
            case AVG -> Shape.AVERAGE;
            case COUNT_DISTINCT -> Shape.DISTINCT_COUNT;
            case STDDEV -> Shape.DEVIATION;
            case MIN, MAX, FIRST, LAST ->
                aggregate.getValueClass() == Long.class ? Shape.SELECTED_INTEGER : Shape.OTHER;
        };
    }

    /** Returns whether the loaded value is the integer in the low word of its result. */
    private static boolean isInteger(ValuePlan value, long[] results) {
        int index = value.resultIndex();
        if (value.shape() == Shape.SUM) {
            return results[index + 1] == results[index] >> 63;
        }
        return value.shape() == Shape.DISTINCT_COUNT
                ? results[index] <= value.argument()
                : value.shape() == Shape.SELECTED_INTEGER && results[index + 1] != 0;
    }

    /** Writes all values, which are complete, or returns false without a change. */
    private boolean tryWriteShapedValues(ByteWriter writer) {
        if (code == null) {
            code = ValueCompiler.compileValues(List.of(plans));
        }
        int start = writer.reserveBytes(plans.length * CompactValues.MAX_PUT_BYTES);
        int end = code.putValues(this, columns.getResults(), writer.getArray(), start, columns.getResultTime());
        writer.truncate(Math.max(start, end));
        return end >= 0;
    }

    private static void writeValueOfNoEvents(AggregateFunction function, ByteWriter answer) {
        switch (function) {
            case COUNT, SUM, COUNT_DISTINCT -> AggregateValues.writeInteger(answer, 0, 0);
            case AVG, STDDEV, MIN, MAX, FIRST, LAST -> AggregateValues.writeNone(answer);
        }
    }

    private void writeOtherValue(AggregateDefinition aggregate, int index, ByteWriter answer) {
        int column = columnByAggregate[index];
        long low = columns.getLowResult(column);
        long high = columns.getHighResult(column);
        if (aggregate.getValueClass() == Double.class) {
            writeDouble(index, answer);
        } else if (aggregate.function() == AggregateFunction.COUNT_DISTINCT) {
            AggregateValues.writeCount(answer, low, low > aggregate.cap());
        } else if (high == 0
                || (primaryKeyIds.get(index)
                        && tombstones
                                .get()
                                .containsKey(key.streamId(), getText(index).getArray(), 0))) {
            AggregateValues.writeNone(answer);
        } else if (aggregate.getValueClass() == String.class) {
            AggregateValues.writeText(answer, columns.getTextResult(column));
        } else if (aggregate.getValueClass() == Boolean.class) {
            AggregateValues.writeBoolean(answer, low != 0);
        } else {
            AggregateValues.writeInteger(answer, low, low >> 63);
        }
    }

    private void writeDouble(int index, ByteWriter answer) {
        if (columns.getLowResult(lastColumnByAggregate[index]) == 0) {
            AggregateValues.writeNone(answer);
        } else {
            AggregateValues.writeDouble(answer, computeDouble(index));
        }
    }

    double computeDouble(int index) {
        if (getAggregate(index).function() == AggregateFunction.STDDEV) {
            return StandardDeviation.compute(columns, allColumnsByAggregate[index]);
        }
        long low = columns.getLowResult(columnByAggregate[index]);
        long high = columns.getHighResult(columnByAggregate[index]);
        double sum = high == low >> 63
                ? (double) low
                : AggregateValues.toBigInteger(low, high).doubleValue();
        return sum / (double) columns.getLowResult(lastColumnByAggregate[index]);
    }
}
