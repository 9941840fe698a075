package com.nivaro.velocity.server.metrics;

import com.nivaro.velocity.server.threads.NodeThreads;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The metrics of one node, and the thread that renders them. Every label value is fixed when its metric is added. Thread-safe. */
public final class MetricsRegistry implements AutoCloseable {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final ExecutorService scrapeThread =
            Executors.newSingleThreadExecutor(NodeThreads.createFactory("metrics"));

    /** Callers share the scrape that has not started, so the thread's queue holds at most one. */
    private @Nullable CompletableFuture<byte[]> queuedScrape;

    public Counter addCounter(String name, String help) {
        return Counter.builder().name(name).help(help).withoutExemplars().register(registry);
    }

    /** Adds a series for each of {@code labelValues}. An enum constant is written in lower case. */
    public <L> Function<L, CounterDataPoint> addCounters(
            String name, String help, String labelName, List<L> labelValues) {
        Counter counter = Counter.builder()
                .name(name)
                .help(help)
                .labelNames(labelName)
                .withoutExemplars()
                .register(registry);
        return createSeries(labelValues, counter::labelValues);
    }

    public DurationHistogram addHistogram(String name, String help) {
        DurationHistogram histogram = new DurationHistogram();
        addHistogramCollector(name, help, Map.of(Labels.EMPTY, histogram));
        return histogram;
    }

    /** Adds a histogram for each of {@code labelValues}. */
    public <L> Function<L, DurationHistogram> addHistograms(
            String name, String help, String labelName, List<L> labelValues) {
        Map<Labels, DurationHistogram> histograms = new HashMap<>();
        Function<L, DurationHistogram> series = createSeries(
                labelValues,
                text -> histograms.computeIfAbsent(Labels.of(labelName, text), _ -> new DurationHistogram()));
        addHistogramCollector(name, help, histograms);
        return series;
    }

    /** Returns the text format of a scrape that starts after this call. */
    public synchronized CompletableFuture<byte[]> scrapeAsync() {
        if (queuedScrape == null) {
            queuedScrape = CompletableFuture.supplyAsync(this::renderMetrics, scrapeThread);
        }
        return queuedScrape;
    }

    @Override
    public void close() {
        scrapeThread.close();
    }

    PrometheusRegistry getPrometheusRegistry() {
        return registry;
    }

    private byte[] renderMetrics() {
        synchronized (this) {
            queuedScrape = null;
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, registry.scrape());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.toByteArray();
    }

    private void addHistogramCollector(String name, String help, Map<Labels, DurationHistogram> histograms) {
        Collector collector = () -> {
            HistogramSnapshot.Builder snapshot =
                    HistogramSnapshot.builder().name(name).help(help);
            histograms.forEach((labels, histogram) -> snapshot.dataPoint(histogram.createDataPoint(labels)));
            return snapshot.build();
        };
        registry.register(collector);
    }

    private static <L, S> Function<L, S> createSeries(List<L> labelValues, Function<String, S> factory) {
        Map<L, S> series = new HashMap<>();
        labelValues.forEach(
                value -> series.put(value, factory.apply(String.valueOf(value).toLowerCase(Locale.ROOT))));
        return value -> Objects.requireNonNull(series.get(value));
    }
}
