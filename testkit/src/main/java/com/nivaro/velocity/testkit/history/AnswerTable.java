package com.nivaro.velocity.testkit.history;

import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.testkit.history.RowTable.Column;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The {@link AggregateAnswer}s of one key name, each with the source offsets that it lists. Thread-safe. */
final class AnswerTable {
    private static final int NO_PARTITION = -1;

    private static final Column KEY = Column.createFirst(Integer.BYTES);
    private static final Column SENT_NANOS = KEY.createNext(Long.BYTES);
    private static final Column RECEIVED_NANOS = SENT_NANOS.createNext(Long.BYTES);
    private static final Column MAX_STALENESS_MILLIS = RECEIVED_NANOS.createNext(Integer.BYTES);
    private static final Column MINIMUM_PARTITION = MAX_STALENESS_MILLIS.createNext(Integer.BYTES);
    private static final Column MINIMUM_EPOCH = MINIMUM_PARTITION.createNext(Integer.BYTES);
    private static final Column MINIMUM_OFFSET = MINIMUM_EPOCH.createNext(Long.BYTES);
    private static final Column PARTITION = MINIMUM_OFFSET.createNext(Integer.BYTES);
    private static final Column EPOCH = PARTITION.createNext(Integer.BYTES);
    private static final Column OFFSET = EPOCH.createNext(Long.BYTES);
    private static final Column AS_OF_MILLIS = OFFSET.createNext(Long.BYTES);
    private static final Column IS_STALE = AS_OF_MILLIS.createNext(Byte.BYTES);
    private static final Column STALENESS_MILLIS = IS_STALE.createNext(Long.BYTES);
    private static final Column COUNT = STALENESS_MILLIS.createNext(Long.BYTES);
    private static final Column SPEND = COUNT.createNext(Long.BYTES);

    private final RowTable table;
    private final Column[] sourceColumns;

    /** By row, of the few answers that are partial. */
    private final Map<Integer, List<Integer>> missingSources = new ConcurrentHashMap<>();

    private final IntFunction<String> keyDescriber;

    AnswerTable(Arena arena, int sourceCount, IntFunction<String> keyDescriber) {
        this.keyDescriber = keyDescriber;
        sourceColumns = new Column[sourceCount];
        Column lastColumn = SPEND;
        for (int source = 0; source < sourceCount; source++) {
            lastColumn = lastColumn.createNext(Long.BYTES);
            sourceColumns[source] = lastColumn;
        }
        table = new RowTable(arena, lastColumn);
    }

    int addAnswer(AggregateAnswer answer) {
        int row = table.addRow();
        Position minimum = answer.minimumPosition();
        table.set(row, KEY, answer.key());
        table.set(row, SENT_NANOS, answer.sentNanos());
        table.set(row, RECEIVED_NANOS, answer.receivedNanos());
        table.set(row, MAX_STALENESS_MILLIS, answer.maxStalenessMillis());
        table.set(row, MINIMUM_PARTITION, minimum == null ? NO_PARTITION : minimum.partition());
        table.set(row, MINIMUM_EPOCH, minimum == null ? 0 : minimum.epoch());
        table.set(row, MINIMUM_OFFSET, minimum == null ? 0 : minimum.offset());
        table.set(row, PARTITION, answer.position().partition());
        table.set(row, EPOCH, answer.position().epoch());
        table.set(row, OFFSET, answer.position().offset());
        table.set(row, AS_OF_MILLIS, answer.asOfMillis());
        table.set(row, IS_STALE, answer.stale() ? 1 : 0);
        table.set(row, STALENESS_MILLIS, answer.stalenessMillis());
        table.set(row, COUNT, answer.count());
        table.set(row, SPEND, answer.spend());
        return row;
    }

    void setSourceOffset(int row, int source, long offset) {
        table.set(row, sourceColumns[source], offset);
    }

    void setMissingSources(int row, List<Integer> sources) {
        if (!sources.isEmpty()) {
            missingSources.put(row, sources);
        }
    }

    List<Integer> getMissingSources(int row) {
        return missingSources.getOrDefault(row, List.of());
    }

    AggregateAnswer getAnswer(int row) {
        int minimumPartition = table.getInt(row, MINIMUM_PARTITION);
        return new AggregateAnswer(
                getKey(row),
                table.get(row, SENT_NANOS),
                table.get(row, RECEIVED_NANOS),
                table.get(row, MAX_STALENESS_MILLIS),
                minimumPartition == NO_PARTITION
                        ? null
                        : new Position(minimumPartition, table.get(row, MINIMUM_EPOCH), table.get(row, MINIMUM_OFFSET)),
                new Position(getPartition(row), table.get(row, EPOCH), getOffset(row)),
                getAsOfMillis(row),
                table.get(row, IS_STALE) != 0,
                table.get(row, STALENESS_MILLIS),
                table.get(row, COUNT),
                table.get(row, SPEND));
    }

    int getKey(int row) {
        return table.getInt(row, KEY);
    }

    int getPartition(int row) {
        return table.getInt(row, PARTITION);
    }

    long getOffset(int row) {
        return table.get(row, OFFSET);
    }

    long getAsOfMillis(int row) {
        return table.get(row, AS_OF_MILLIS);
    }

    int getSourceCount() {
        return sourceColumns.length;
    }

    /** Returns the offset through which the answer reflects the events that were appended to {@code partition}. */
    long getReflectedOffset(int row, int partition) {
        if (sourceColumns.length > 0) {
            return table.get(row, sourceColumns[partition]);
        }
        return partition == getPartition(row) ? getOffset(row) : 0;
    }

    void reserveRows() {
        table.reserveRows();
    }

    int getRowCount() {
        return table.getRowCount();
    }

    IntStream streamRows() {
        return table.streamRows();
    }

    long getByteCount() {
        return table.getByteCount();
    }

    String describeAnswer(int row) {
        long[] sourceOffsets = Arrays.stream(sourceColumns)
                .mapToLong(column -> table.get(row, column))
                .toArray();
        return keyDescriber.apply(getKey(row)) + " " + getAnswer(row)
                + (sourceOffsets.length == 0 ? "" : " sourceOffsets=" + Arrays.toString(sourceOffsets))
                + (missingSources.containsKey(row) ? " missingSources=" + getMissingSources(row) : "");
    }
}
