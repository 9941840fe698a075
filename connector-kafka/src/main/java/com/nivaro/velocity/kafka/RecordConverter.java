package com.nivaro.velocity.kafka;

import com.nivaro.velocity.ingest.AppendPipeline;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;

/**
 * Holds each polled batch until the cluster has confirmed its schema, and then converts it. A record that was produced
 * after a field was added thus keeps that field, also if the connector was paused or disconnected meanwhile.
 */
final class RecordConverter {
    private static final int MAX_BATCH_COUNT = 4;
    private static final int SOURCE_CHECK_RECORD_COUNT = 1_000;
    private static final long FAILURE_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Destination destination;
    private final AppendPipeline<ConsumerRecord<byte[], byte[]>> pipeline;
    private final ConnectorLog log;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private RecordMapping mapping;
    private int pendingCount;
    private long retryCount;
    private long nextFailureLogNanos = System.nanoTime();

    /** Since the mapping was created. */
    private long convertedCount;

    private boolean hasCheckedSources;

    private record Batch(ConsumerRecords<byte[], byte[]> records, CompletableFuture<SchemaDescriptor> schema) {}

    RecordConverter(
            RecordMapping mapping,
            Destination destination,
            AppendPipeline<ConsumerRecord<byte[], byte[]>> pipeline,
            ConnectorLog log) {
        this.mapping = mapping;
        this.destination = destination;
        this.pipeline = pipeline;
        this.log = log;
    }

    boolean isFull() {
        return batches.size() >= MAX_BATCH_COUNT;
    }

    int getPendingCount() {
        return pendingCount;
    }

    long getRetryCount() {
        return retryCount;
    }

    void addBatch(ConsumerRecords<byte[], byte[]> records) {
        if (!records.isEmpty()) {
            batches.add(new Batch(records, destination.refreshSchema()));
            pendingCount += records.count();
        }
    }

    /** Passes the confirmed batches to the pipeline, in order. Never blocks. */
    void convertBatches() {
        while (!batches.isEmpty() && batches.getFirst().schema().isDone() && !pipeline.isFull()) {
            Batch batch = batches.remove();
            if (batch.schema().isCompletedExceptionally()) {
                handleFailure(batch.schema().exceptionNow());
                batches.addFirst(new Batch(batch.records(), destination.refreshSchema()));
                return;
            }
            followSchema(batch.schema().resultNow());
            for (ConsumerRecord<byte[], byte[]> record : batch.records()) {
                pipeline.addInput(record, DeadLetterWriter.getByteCount(record), () -> mapping.createEvent(record));
            }
            pendingCount -= batch.records().count();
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

    private void handleFailure(Throwable failure) {
        if (!(failure instanceof VelocityException refusal && refusal.isRetryable())) {
            throw new CompletionException(failure);
        }
        retryCount++;
        if (System.nanoTime() - nextFailureLogNanos >= 0) {
            nextFailureLogNanos = System.nanoTime() + FAILURE_LOG_INTERVAL_NANOS;
            log.writeLine("retrying after %s: %s".formatted(refusal.getCode().getExternalName(), refusal.getMessage()));
        }
    }
}
