package com.nivaro.velocity.processor.change;

import com.nivaro.velocity.processor.aggregate.Column;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.AggregateFunction;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.AggregateHistory;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.window.HashedDistinctTable;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the JVM heap that a schema takes in one replica once events have reached every part of it. The sizes are measured
 * with a node's JVM options; see {@code journal/design/schema-heap.md}.
 */
public final class HeapEstimate {
    /** The rest of the heap is for the log, requests and the collector. */
    private static final int HEAP_DIVISOR = 2;

    private static final long STREAM_BYTES = 12_000;
    private static final long FIELD_BYTES = 250;
    private static final long DECISION_BYTES = 1100;
    private static final long DECISION_FIELD_BYTES = 50;
    private static final long KEY_BYTES = 11_000;
    private static final long AGGREGATE_NAME_BYTES = 50;
    private static final long SECTION_BYTES = 700;
    private static final long TREE_BYTES = 2900;
    private static final long HASHED_DISTINCT_BYTES = 6000;
    private static final long DISTINCT_TREE_BYTES = 7300;
    private static final long RUNNING_COUNT_BYTES = 5400;
    private static final long RUNNING_SUM_BYTES = 14_500;
    private static final long COVERAGE_BYTES_PER_SOURCE = 2L * Long.BYTES;

    /** A checkpoint has a copy of the compiled schema, and each dropped section keeps a reference. */
    private static final long BYTES_PER_COMPILED_BYTE = 2;

    private HeapEstimate() {}

    /**
     * Throws {@link VelocityException} if {@code next} could exhaust the heap of the node with the most replicas. A version
     * whose declarations need no more than those of {@code previous}, which is null for a new cluster, is always accepted.
     */
    public static void requireFit(@Nullable Schema previous, Schema next, ClusterLayout layout, long heapBytes) {
        int partitionCount = layout.getPartitionCount();
        long replicaCount = layout.getNodes().stream()
                .mapToLong(node -> IntStream.range(0, partitionCount)
                        .filter(partition -> layout.hasReplica(partition, node.id()))
                        .count())
                .max()
                .orElse(0);
        long declaredBytes = estimateBytes(next, partitionCount);
        long replicaBytes = declaredBytes + estimateHistoryBytes(next);
        if (replicaCount * replicaBytes > heapBytes / HEAP_DIVISOR
                && (previous == null || declaredBytes > estimateBytes(previous, partitionCount))) {
            throw new VelocityException(
                    ErrorCode.TOO_LARGE,
                    ("the schema can need %s MiB of JVM heap on a node with %s replicas, above the limit of %s MiB, which is half"
                                    + " of the heap; declare fewer aggregates or keys, change fewer at a time, or raise -Xmx on every node")
                            .formatted(
                                    (replicaCount * replicaBytes) >> 20,
                                    replicaCount,
                                    (heapBytes / HEAP_DIVISOR) >> 20));
        }
    }

    /** This part grows with almost every version, and the size of the metadata bounds it. */
    private static long estimateHistoryBytes(Schema schema) {
        long nameCount = schema.getStreams().stream()
                .flatMap(stream -> stream.keys().stream())
                .mapToLong(key -> key.aggregateNames().size())
                .sum();
        return BYTES_PER_COMPILED_BYTE * schema.getSource().compiled().length + AGGREGATE_NAME_BYTES * nameCount;
    }

    private static long estimateBytes(Schema schema, int partitionCount) {
        long bytes = 0;
        Map<List<Integer>, List<AggregateDefinition>> initialByKey = new HashMap<>();
        Map<List<Integer>, List<AggregateDefinition>> latestByKey = new HashMap<>();
        for (AggregateHistory.Entry entry : schema.getHistory().entries()) {
            List<Integer> keyId = List.of(entry.streamId(), entry.keyIndex());
            initialByKey.putIfAbsent(keyId, entry.isInitial() ? entry.aggregates() : List.of());
            latestByKey.put(keyId, entry.aggregates());
        }
        for (StreamDefinition stream : schema.getStreams()) {
            int fieldCount = stream.fields().size() + stream.stateFields().size();
            bytes += STREAM_BYTES + FIELD_BYTES * fieldCount;
            for (DecisionDefinition decision : stream.decisions()) {
                bytes += DECISION_BYTES
                        + DECISION_FIELD_BYTES
                                * (fieldCount + decision.parameters().size());
            }
            for (KeyDefinition key : stream.keys()) {
                List<Integer> keyId = List.of(stream.id(), key.index());
                bytes += KEY_BYTES
                        + estimateColumnBytes(
                                Set.copyOf(KeyWindows.listColumns(latestByKey.getOrDefault(keyId, List.of()))),
                                Set.copyOf(KeyWindows.listColumns(initialByKey.getOrDefault(keyId, List.of()))),
                                key.isSecondary() ? partitionCount : 1);
            }
        }
        return bytes;
    }

    private static long estimateColumnBytes(Set<Column> columns, Set<Column> initialColumns, int sourceCount) {
        long bytes = 0;
        Map<TimeWindow, Long> sharedBytesByWindow = new HashMap<>();
        for (Column column : columns) {
            boolean isInitial = initialColumns.contains(column);
            bytes += isInitial ? 0 : COVERAGE_BYTES_PER_SOURCE * sourceCount;
            if (isInitial && column.isReplayed()) {
                boolean isCount = column.function() == AggregateFunction.COUNT;
                sharedBytesByWindow.merge(
                        column.window(), isCount ? RUNNING_COUNT_BYTES : RUNNING_SUM_BYTES, Math::max);
                // A guard keeps the expired entries in a tree.
                bytes += TREE_BYTES;
            } else if (column.function().isInvertible()) {
                sharedBytesByWindow.merge(column.window(), SECTION_BYTES, Math::max);
                bytes += TREE_BYTES;
            } else {
                bytes += SECTION_BYTES
                        + (column.function() != AggregateFunction.COUNT_DISTINCT
                                ? TREE_BYTES
                                : column.cap() <= HashedDistinctTable.MAX_CAP
                                        ? HASHED_DISTINCT_BYTES
                                        : DISTINCT_TREE_BYTES);
            }
        }
        return bytes
                + sharedBytesByWindow.values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
    }
}
