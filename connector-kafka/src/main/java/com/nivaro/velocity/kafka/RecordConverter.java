package com.nivaro.velocity.kafka;

import com.nivaro.velocity.ingest.AppendPipeline;
import com.nivaro.velocity.ingest.RetryPolicy;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Holds each polled batch until the cluster has confirmed its schema, and then converts it. A record that was produced
 * after a field was added thus keeps that field, also if the connector was paused or disconnected meanwhile.
 */
final class RecordConverter {
    private static final int MAX_BATCH_COUNT = 4;
    private static final int SOURCE_CHECK_RECORD_COUNT = 1_000;

    private final Destination destination;
    private final AppendPipeline<ConsumerRecord<byte[], byte[]>> pipeline;
    private final OffsetTracker offsets;
    private final RetryPolicy retries;
    private final ConnectorLog log;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private RecordMapping mapping;

    /** Since the mapping was created. */
    private long convertedCount;

    private boolean hasCheckedSources;

    private record Batch(ConsumerRecords<byte[], byte[]> records, CompletableFuture<SchemaDescriptor> schema) {}

    RecordConverter(
            RecordMapping mapping,
            Destination destination,
            AppendPipeline<ConsumerRecord<byte[], byte[]>> pipeline,
            OffsetTracker offsets,
            RetryPolicy retries,
            ConnectorLog log) {
        this.mapping = mapping;
        this.destination = destination;
        this.pipeline = pipeline;
        this.offsets = offsets;
        this.retries = retries;
        this.log = log;
    }

    boolean isFull() {
        return batches.size() >= MAX_BATCH_COUNT
                || getPendingCount() + pipeline.getPendingCount() >= AppendPipeline.MAX_PENDING_COUNT;
    }

    int getPendingCount() {
        return batches.stream().mapToInt(batch -> batch.records().count()).sum();
    }

    /** A batch without records can still advance the offsets, past aborted records and transaction markers. */
    void addBatch(ConsumerRecords<byte[], byte[]> records) {
        if (!records.isEmpty() || !records.nextOffsets().isEmpty()) {
            batches.add(new Batch(records, destination.refreshSchema()));
        }
    }

    /** Forgets the records and offsets of partitions that another consumer now owns, or that are read again. */
    void removePartitions(Collection<TopicPartition> partitions) {
        offsets.removePartitions(partitions);
        for (int count = batches.size(); count > 0; count--) {
            Batch batch = batches.remove();
            Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> records = batch.records().partitions().stream()
                    .filter(partition -> !partitions.contains(partition))
                    .collect(Collectors.toMap(partition -> partition, batch.records()::records));
            Map<TopicPartition, OffsetAndMetadata> nextOffsets =
                    new HashMap<>(batch.records().nextOffsets());
            nextOffsets.keySet().removeAll(partitions);
            batches.add(new Batch(new ConsumerRecords<>(records, nextOffsets), batch.schema()));
        }
    }

    /** Passes the confirmed batches to the pipeline, in order. Never blocks. */
    void convertBatches() {
        while (!batches.isEmpty() && batches.getFirst().schema().isDone() && !pipeline.isFull()) {
            if (batches.getFirst().schema().isCompletedExceptionally()) {
                if (retries.isRetryDue()) {
                    retries.recordFailure(batches.getFirst().schema().exceptionNow());
                    batches.addFirst(new Batch(batches.remove().records(), destination.refreshSchema()));
                }
                return;
            }
            Batch batch = batches.remove();
            followSchema(batch.schema().resultNow());
            for (ConsumerRecord<byte[], byte[]> record : batch.records()) {
                pipeline.addInput(record, DeadLetterWriter.getByteCount(record), () -> mapping.createEvent(record));
            }
            offsets.addBatch(batch.records().count(), batch.records().nextOffsets());
            convertedCount += batch.records().count();
            if (convertedCount >= SOURCE_CHECK_RECORD_COUNT) {
                logUnseenSources();
            }
        }
    }

    /** Reports a probably misspelled {@code --map} once. A single record may lack an optional field. */
    void logUnseenSources() {
        if (convertedCount > 0 && !hasCheckedSources) {
            hasCheckedSources = true;
            List<String> sources = mapping.listUnseenSources();
            if (!sources.isEmpty()) {
                log.writeLine("none of %s records has %s; check --map, or end a rare source with '?'"
                        .formatted(convertedCount, sources));
            }
        }
    }

    private void followSchema(SchemaDescriptor schema) {
        RecordMapping newest = mapping.withSchema(schema);
        if (!newest.equals(mapping)) {
            mapping = newest;
            convertedCount = 0;
            log.writeLine(mapping.describeSchema());
        }
    }
}
