package com.nivaro.velocity.processor.change;

import com.nivaro.velocity.processor.aggregate.Column;
import com.nivaro.velocity.processor.definition.AggregateFunction;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.SchemaProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates the memory of a new column in one zone, with the sizes in {@code docs/reference/aggregates.md}. */
record MemoryEstimate(
        long eventCount,
        long timeSpanMillis,
        long keyCount,
        long keyWindowMillis,
        List<SchemaProgress.TimeSample> samples,
        long asOf) {
    private static final int BYTES_PER_KEY = 57;

    /** Keys differ, so a part of them outgrows the record well before the mean does. */
    private static final int MAX_MEAN_RECORD_ENTRY_COUNT = 32;

    private static final int MAX_RECORD_BUCKET_COUNT = 900;

    /** The expected number of running extremes among n random values is about ln n. */
    private static final int TYPICAL_EXTREME_COUNT = 4;

    /** {@code previousKey} is null for a new key name, each of whose events is assumed to have another value. */
    static MemoryEstimate create(int streamId, @Nullable KeyDefinition previousKey, List<SchemaProgress> partitions) {
        List<SchemaProgress.Stream> streams = partitions.stream()
                .filter(partition -> streamId < partition.streams().size())
                .map(partition -> partition.streams().get(streamId))
                .toList();
        long eventCount =
                streams.stream().mapToLong(SchemaProgress.Stream::eventCount).sum();
        // One old event stretches the span of its partition, so this is the median.
        long[] spans = streams.stream()
                .filter(stream -> stream.eventCount() > 0)
                .mapToLong(SchemaProgress.Stream::timeSpanMillis)
                .sorted()
                .toArray();
        long timeSpanMillis = spans.length == 0 ? 0 : spans[spans.length / 2];
        List<SchemaProgress.TimeSample> samples = partitions.stream()
                .flatMap(partition ->
                        partition.timeSamples().stream().skip(streamId).limit(1))
                .toList();
        long asOf = partitions.stream()
                .flatMap(partition -> partition.expiries().stream())
                .mapToLong(SchemaProgress.Expiry::asOf)
                .max()
                .orElse(0);
        if (previousKey == null || previousKey.aggregates().isEmpty()) {
            return new MemoryEstimate(eventCount, timeSpanMillis, eventCount, Long.MAX_VALUE, samples, asOf);
        }
        return new MemoryEstimate(
                eventCount,
                timeSpanMillis,
                streams.stream()
                        .flatMap(stream -> stream.keyCounts().stream()
                                .skip(previousKey.index())
                                .limit(1))
                        .mapToLong(Long::longValue)
                        .sum(),
                previousKey.aggregates().stream()
                        .mapToLong(aggregate -> aggregate.window().getTypicalLengthMillis())
                        .max()
                        .orElseThrow(),
                samples,
                asOf);
    }

    /** Assumes that the window has at least the events of an even spread over their time span, and that all match the condition. */
    long estimateBytes(Column column) {
        double spanMillis = Math.max(1, timeSpanMillis);
        double coveredMillis = Math.min(spanMillis, (double) column.window().getTypicalLengthMillis());
        double events = estimateEventCount(column.window().getCutoff(asOf), coveredMillis / spanMillis);
        double keys = keyCount == 0
                ? events
                : Math.min(events, (double) keyCount * Math.max(1, coveredMillis / (double) keyWindowMillis));
        double buckets = column.window() instanceof TimeWindow.Sliding sliding
                ? Math.max(1, coveredMillis / (double) sliding.resolutionMillis())
                : 1;
        double entriesPerKey = switch (column.function()) {
            case COUNT, SUM, AVG, STDDEV, FIRST -> buckets;
            case MIN, MAX -> Math.min(buckets, TYPICAL_EXTREME_COUNT);
            case COUNT_DISTINCT -> column.cap() + 1.0;
            case LAST -> 1;
        };
        boolean isWide = column.isText()
                || column.function() == AggregateFunction.SUM
                || column.function() == AggregateFunction.FIRST
                || column.function() == AggregateFunction.COUNT_DISTINCT;
        double entries = Math.min(events, keys * entriesPerKey);
        boolean isInRecord = entries <= keys * MAX_MEAN_RECORD_ENTRY_COUNT
                || (column.function().isInvertible() && buckets <= MAX_RECORD_BUCKET_COUNT);
        int recordEntryBytes = column.isText() ? 20 : 8;
        return Math.round(keys * BYTES_PER_KEY + (entries - keys) * (isInRecord ? recordEntryBytes : isWide ? 24 : 16));
    }

    private double estimateEventCount(long cutoff, double evenFraction) {
        double coveredCount = 0;
        long unsampledCount = eventCount;
        for (SchemaProgress.TimeSample sample : samples) {
            coveredCount += (double) sample.eventCount()
                    * (double) sample.times().stream()
                            .filter(time -> time > cutoff)
                            .count()
                    / Math.max(1, sample.times().size());
            unsampledCount -= sample.eventCount();
        }
        return Math.max((double) eventCount * evenFraction, coveredCount + (double) unsampledCount * evenFraction);
    }
}
