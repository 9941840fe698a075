package com.nivaro.velocity.kafka;

import com.nivaro.velocity.ingest.IngestCounts;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Serves {@code /metrics}. A scrape asks the brokers for the lag, because a paused consumer learns no end offsets. */
final class ConnectorMetrics {
    private static final long BROKER_TIMEOUT_SECONDS = 3;

    private final Admin admin;
    private final String groupId;
    private final Supplier<ConnectorStatus> status;

    ConnectorMetrics(Admin admin, String groupId, Supplier<ConnectorStatus> status) {
        this.admin = admin;
        this.groupId = groupId;
        this.status = status;
    }

    HTTPServer startServer(InetSocketAddress address) throws IOException {
        PrometheusRegistry registry = new PrometheusRegistry();
        GaugeWithCallback.builder()
                .name("velocity_kafka_lag_records")
                .help("Last stable offset minus committed offset, for each assigned partition")
                .labelNames("topic", "partition")
                .callback(this::collectLag)
                .register(registry);
        GaugeWithCallback.builder()
                .name("velocity_kafka_pending_records")
                .help("Records that have been polled and have no definite outcome yet")
                .callback(callback -> callback.call(status.get().pendingCount()))
                .register(registry);
        CounterWithCallback.builder()
                .name("velocity_kafka_records_total")
                .help("Records by outcome")
                .labelNames("outcome")
                .callback(callback -> {
                    IngestCounts counts = status.get().counts();
                    callback.call((double) counts.appliedCount(), "applied");
                    callback.call((double) counts.duplicateCount(), "duplicate");
                    callback.call((double) counts.declinedCount(), "declined");
                    callback.call((double) counts.rejectedCount(), "rejected");
                })
                .register(registry);
        CounterWithCallback.builder()
                .name("velocity_kafka_retries_total")
                .help("Appends repeated after a timeout, an outage or overload")
                .callback(callback -> callback.call((double) status.get().retryCount()))
                .register(registry);
        try {
            return HTTPServer.builder()
                    .hostname(address.getHostString())
                    .port(address.getPort())
                    .registry(registry)
                    .buildAndStart();
        } catch (IOException exception) {
            throw new IOException(
                    "cannot listen on --metrics-address %s:%s: %s"
                            .formatted(address.getHostString(), address.getPort(), exception.getMessage()),
                    exception);
        }
    }

    private void collectLag(GaugeWithCallback.Callback callback) {
        Set<TopicPartition> partitions = status.get().assignment();
        try {
            Map<TopicPartition, OffsetAndMetadata> committedOffsets =
                    waitForAnswer(admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata());
            Map<TopicPartition, ListOffsetsResultInfo> startOffsets = listOffsets(partitions, OffsetSpec.earliest());
            listOffsets(partitions, OffsetSpec.latest()).forEach((partition, end) -> {
                OffsetAndMetadata committed = committedOffsets.get(partition);
                long nextOffset = Math.max(
                        committed == null ? 0 : committed.offset(),
                        startOffsets.getOrDefault(partition, end).offset());
                reportLag(callback, partition, (double) Math.max(0, end.offset() - nextOffset));
            });
        } catch (ExecutionException | TimeoutException _) {
            partitions.forEach(partition -> reportLag(callback, partition, Double.NaN));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static void reportLag(GaugeWithCallback.Callback callback, TopicPartition partition, double lag) {
        callback.call(lag, partition.topic(), Integer.toString(partition.partition()));
    }

    private Map<TopicPartition, ListOffsetsResultInfo> listOffsets(Set<TopicPartition> partitions, OffsetSpec spec)
            throws ExecutionException, InterruptedException, TimeoutException {
        Map<TopicPartition, OffsetSpec> specs =
                partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> spec));
        return waitForAnswer(admin.listOffsets(specs, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                .all());
    }

    private static <T> T waitForAnswer(Future<T> answer)
            throws ExecutionException, InterruptedException, TimeoutException {
        return answer.get(BROKER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
