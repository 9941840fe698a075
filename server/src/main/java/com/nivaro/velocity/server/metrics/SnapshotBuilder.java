package com.nivaro.velocity.server.metrics;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** Collects the values of one scrape that are read rather than recorded. */
final class SnapshotBuilder {
    private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

    void addGauge(String name, String help, double value) {
        addGauges(name, help, Map.of(Labels.EMPTY, value), Double::doubleValue);
    }

    void addGauge(String name, String help, long value) {
        addGauge(name, help, (double) value);
    }

    <T> void addGauges(String name, String help, Map<Labels, T> sources, ToDoubleFunction<T> valueGetter) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
        sources.forEach((labels, source) -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(valueGetter.applyAsDouble(source))
                .build()));
        snapshots.metricSnapshot(gauge.build());
    }

    <T> void addIntegerGauges(String name, String help, Map<Labels, T> sources, ToLongFunction<T> valueGetter) {
        addGauges(name, help, sources, source -> (double) valueGetter.applyAsLong(source));
    }

    /** The exported name is {@code baseName} followed by {@code _total}. */
    void addCounter(String baseName, String help, long value) {
        snapshots.metricSnapshot(CounterSnapshot.builder()
                .name(baseName)
                .help(help)
                .dataPoint(
                        CounterDataPointSnapshot.builder().value((double) value).build())
                .build());
    }

    MetricSnapshots buildSnapshots() {
        return snapshots.build();
    }
}
