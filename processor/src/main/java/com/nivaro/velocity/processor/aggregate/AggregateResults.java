package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.AggregateFunction;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.expression.MemberValues;
import com.nivaro.velocity.processor.expression.MemberValues.Presence;
import com.nivaro.velocity.processor.window.TableClock;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Derives the values of a key's aggregates from the results that a {@link ColumnStore} has loaded. */
public final class AggregateResults {
    private static final TableClock[] NO_CLOCKS = {};

    // What a complete value usually is. Anything else takes the general path.
    private static final int SHAPE_OTHER = 0;
    private static final int SHAPE_SUM = 1;
    private static final int SHAPE_AVERAGE = 2;
    private static final int SHAPE_DISTINCT_COUNT = 3;
    private static final int SHAPE_SELECTED_INTEGER = 4;
    private static final int SHAPE_DEVIATION = 5;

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
    /** By id: {@code | index in the results of the count of an {@code avg} or a {@code stddev}, or else the cap: 32 | that of the first column: 16 | shape: 16 |}. */
    private final long[] shapes;

    private final ByteWriter verbatimValue = new ByteWriter();

    public AggregateResults(KeyDefinition key, ColumnStore columns) {
        this.key = key;
        this.columns = columns;
        int count = key.aggregateNames().size();
        aggregates = new AggregateDefinition[count];
        columnByAggregate = new int[count];
        lastColumnByAggregate = new int[count];
        allColumnsByAggregate = new int[count][0];
        shapes = new long[count];
        coveragesByAggregate = new Coverage[count][0];
        clocksByAggregate = new TableClock[count][0];
        for (AggregateDefinition aggregate : key.aggregates()) {
            int index = key.aggregateNames().indexOf(aggregate.name());
            List<Integer> indexes = Column.listColumns(aggregate).stream()
                    .map(columns.getColumns()::indexOf)
                    .toList();
            aggregates[index] = aggregate;
            int shape = selectShape(aggregate);
            long argument = shape == SHAPE_AVERAGE || shape == SHAPE_DEVIATION
                    ? columns.getResultIndex(indexes.getLast())
                    : aggregate.cap();
            shapes[index] = argument << Integer.SIZE
                    | (long) columns.getResultIndex(indexes.getFirst()) << Character.SIZE
                    | shape;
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

    /** Writes the {@code aggregates} encoding. */
    void writeValues(ByteWriter answer) {
        answer.writeVarLong(aggregates.length);
        boolean areAllComplete = areAllComplete(columns.getResultTime());
        for (int index = 0; index < aggregates.length; index++) {
            if (areAllComplete && isInteger(shapes[index], columns.getResults())) {
                long low = columns.getResults()[getResultIndex(shapes[index])];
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
        for (int index = 0; index < shapes.length; index++) {
            index = areAllComplete ? writeShapedValues(index, writer) : index;
            if (index < shapes.length) {
                verbatimValue.clear();
                writeValue(index, areAllComplete, verbatimValue);
                CompactValues.writeVerbatim(verbatimValue, writer);
            }
        }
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

    private static int selectShape(AggregateDefinition aggregate) {
        return switch (aggregate.function()) {
            case COUNT, SUM -> SHAPE_SUM;
            case AVG -> SHAPE_AVERAGE;
            case COUNT_DISTINCT -> SHAPE_DISTINCT_COUNT;
            case STDDEV -> SHAPE_DEVIATION;
            case MIN, MAX, FIRST, LAST ->
                aggregate.getValueClass() == Long.class ? SHAPE_SELECTED_INTEGER : SHAPE_OTHER;
        };
    }

    private static int getResultIndex(long shape) {
        return (int) shape >>> Character.SIZE;
    }

    /** Returns whether the loaded value is the integer in the low word of its result. */
    private static boolean isInteger(long shape, long[] results) {
        int resultIndex = getResultIndex(shape);
        return switch ((char) shape) {
            case SHAPE_SUM -> results[resultIndex + 1] == results[resultIndex] >> 63;
            case SHAPE_DISTINCT_COUNT -> results[resultIndex] <= shape >>> Integer.SIZE;
            case SHAPE_SELECTED_INTEGER -> results[resultIndex + 1] != 0;
            default -> false;
        };
    }

    /** Writes complete values from {@code firstIndex} on while they have their usual shape, and returns the index of the next. */
    private int writeShapedValues(int firstIndex, ByteWriter writer) {
        long[] results = columns.getResults();
        int offset = writer.reserveBytes((shapes.length - firstIndex) * CompactValues.MAX_PUT_BYTES);
        byte[] array = writer.getArray();
        int index = firstIndex;
        for (; index < shapes.length; index++) {
            long shape = shapes[index];
            if ((char) shape == SHAPE_OTHER) {
                break;
            }
            long high = results[getResultIndex(shape) + 1];
            long low = results[getResultIndex(shape)];
            int end = (char) shape == SHAPE_SUM && high == 0 && CompactValues.isPayload(low)
                    ? CompactValues.putInteger(array, offset, low)
                    : putOtherShape(index, low, high, array, offset);
            if (end == offset) {
                break;
            }
            offset = end;
        }
        writer.truncate(offset);
        return index;
    }

    /** Returns the offset after the value, or {@code offset} if it does not have its usual shape. */
    private int putOtherShape(int index, long low, long high, byte[] array, int offset) {
        int shape = (char) shapes[index];
        int argument = (int) (shapes[index] >>> Integer.SIZE);
        if (shape == SHAPE_DISTINCT_COUNT) {
            return low <= argument ? CompactValues.putInteger(array, offset, low) : offset;
        }
        if (shape == SHAPE_SUM) {
            return offset;
        }
        long count = shape == SHAPE_SELECTED_INTEGER ? high : columns.getResults()[argument];
        if (count == 0) {
            return CompactValues.putNone(array, offset);
        }
        if (shape == SHAPE_DEVIATION) {
            return CompactValues.putDouble(array, offset, computeDouble(index));
        }
        if (!CompactValues.isPayload(low | count)) {
            return offset;
        }
        if (shape == SHAPE_SELECTED_INTEGER) {
            return CompactValues.putTime(array, offset, low, columns.getResultTime());
        }
        return high == 0 ? CompactValues.putAverage(array, offset, low, count) : offset;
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

    private void writeDouble(int index, ByteWriter answer) {
        if (columns.getLowResult(lastColumnByAggregate[index]) == 0) {
            AggregateValues.writeNone(answer);
        } else {
            AggregateValues.writeDouble(answer, computeDouble(index));
        }
    }

    private double computeDouble(int index) {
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
