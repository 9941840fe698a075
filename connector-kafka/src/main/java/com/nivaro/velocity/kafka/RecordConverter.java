package com.nivaro.velocity.kafka;

import com.nivaro.velocity.ingest.AppendPipeline;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.RetryPolicy;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * Holds each polled batch until the cluster has confirmed its schema, and then converts it. A record that was produced
 * after a field was added thus keeps that field, also if the connector was paused or disconnected meanwhile.
 */
final class RecordConverter {
    private static final int MAX_BATCH_COUNT = 4;
    private static final int MAX_BATCH_RECORD_COUNT = 2_000;
    private static final int SOURCE_CHECK_RECORD_COUNT = 1_000;

    private final Destination destination;
    private final LatestSchemaReader schemas;
    private final AppendPipeline<ConsumerRecord<byte[], byte[]>> pipeline;
    private final OffsetTracker offsets;
    private final GroupProgress progress;
    private final RetryPolicy retries;
    private final ConnectorLog log;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private final AddedColumnCheck addedColumns;
    private final Set<String> loggedMemberNames = new HashSet<>();
    private RecordBatch openBatch = new RecordBatch();
    private RecordMapping mapping;

    /** Since the mapping was created. */
    private long convertedCount;

    /** A record in flight can have been converted with it. */
    private long highestSchemaVersion;

    private boolean hasCheckedSources;

    private record Batch(RecordBatch records, CompletableFuture<SchemaDescriptor> schema) {}

    RecordConverter(
            RecordMapping mapping,
            Destination destination,
            AppendPipeline<ConsumerRecord<byte[], byte[]>> pipeline,
            OffsetTracker offsets,
            GroupProgress progress,
            RetryPolicy retries,
            ConnectorLog log) {
        this.mapping = mapping;
        this.destination = destination;
        this.pipeline = pipeline;
        this.offsets = offsets;
        this.progress = progress;
        this.retries = retries;
        this.log = log;
        schemas = new LatestSchemaReader(destination);
        addedColumns = new AddedColumnCheck(progress);
    }

    boolean isFull() {
        return batches.size() >= MAX_BATCH_COUNT
                || getPendingCount() + pipeline.getPendingCount() >= AppendPipeline.MAX_PENDING_COUNT
                || sumBatches(RecordBatch::getByteCount) + pipeline.getPendingBytes()
                        >= AppendPipeline.MAX_PENDING_BYTES;
    }

    int getPendingCount() {
        return (int) sumBatches(RecordBatch::getRecordCount);
    }

    boolean canExtendBatch() {
        return openBatch.getRecordCount() < MAX_BATCH_RECORD_COUNT && !isFull();
    }

    void addRecords(ConsumerRecords<byte[], byte[]> records) {
        openBatch.addRecords(records);
    }

    /** Asks the cluster to confirm the schema for the records that have been added since the last call. */
    void closeBatch() {
        if (!openBatch.isEmpty()) {
            batches.add(new Batch(openBatch, schemas.readSchema()));
            openBatch = new RecordBatch();
        }
    }

    /** Forgets the records and offsets of partitions that another consumer now owns, or that are read again. */
    void removePartitions(Collection<TopicPartition> partitions) {
        removeOffsets(partitions);
        if (!partitions.isEmpty()) {
            streamBatches().forEach(batch -> batch.removeRecords(partitions));
        }
    }

    /** Keeps the records of {@code partitions}, but commits no offset for them. */
    void removeOffsets(Collection<TopicPartition> partitions) {
        offsets.removePartitions(partitions);
        streamBatches().forEach(batch -> batch.getNextOffsets().keySet().removeAll(partitions));
    }

    /** Passes the confirmed batches to the pipeline, in order. Never blocks. */
    void convertBatches() {
        while (!batches.isEmpty()
                && batches.getFirst().schema().isDone()
                && !pipeline.isFull()
                && !isWaitingForProbe()) {
            if (batches.getFirst().schema().isCompletedExceptionally()) {
                if (retries.isRetryDue()) {
                    scheduleRetry(batches.getFirst().schema().exceptionNow());
                    batches.addFirst(new Batch(batches.remove().records(), schemas.readSchema()));
                }
                return;
            }
            Batch batch = batches.getFirst();
            followSchema(batch.schema().resultNow());
            progress.recordColumns(
                    mapping.getStreamName(),
                    mapping.getColumnNames(),
                    batch.schema().resultNow().version(),
                    batch.records().getNextOffsets());
            addedColumns.updateColumns(mapping);
            convertFirstBatch();
            logIgnoredMembers();
            if (convertedCount >= SOURCE_CHECK_RECORD_COUNT) {
                logUnseenSources();
            }
        }
    }

    /** Called before a commit, so that it has the columns that the last record has verified. */
    void recordProbeOutcome() {
        if (!isWaitingForProbe()) {
            addedColumns.completeProbe();
        }
    }

    EventFormat getFormat() {
        return mapping.getFormat();
    }

    /** Throws {@link IllegalStateException} if a change of the schema, and not the record, may have caused the rejection. */
    void checkRejection(ConsumerRecord<byte[], byte[]> record, VelocityException cause) {
        if (mapping.isValidWithout(record, List.of())) {
            progress.requireNoLostVersion(
                    new TopicPartition(record.topic(), record.partition()),
                    record.offset(),
                    cause,
                    destination.getSchemaVersion() < highestSchemaVersion);
        }
        addedColumns.checkRejection(record, cause);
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

    private void scheduleRetry(Throwable failure) {
        if (failure instanceof VelocityException refusal && refusal.getCode() == ErrorCode.RESTORE_NOT_ACCEPTED) {
            retries.scheduleRetry(String.valueOf(refusal.getMessage()));
        } else {
            retries.recordFailure(failure);
        }
    }

    /** A misspelled optional field is otherwise dropped unnoticed. */
    private void logIgnoredMembers() {
        List<String> names =
                mapping.streamIgnoredMembers().filter(loggedMemberNames::add).toList();
        if (!names.isEmpty()) {
            log.writeLine("ignoring the members %s, which are the source of no field".formatted(names));
        }
    }

    /** A probe is the last input of the pipeline. */
    private boolean isWaitingForProbe() {
        return addedColumns.hasProbe() && pipeline.getPendingCount() > 0;
    }

    /** The records after a probe stay in the batch, and so do its offsets. */
    private void convertFirstBatch() {
        RecordBatch batch = batches.getFirst().records();
        int recordCount = 0;
        while (batch.getRecordCount() > 0 && !addedColumns.hasProbe()) {
            ConsumerRecord<byte[], byte[]> record = batch.removeFirstRecord();
            pipeline.addInput(
                    record, DeadLetterWriter.getByteCount(record), () -> addedColumns.createEvent(mapping, record));
            recordCount++;
        }
        convertedCount += recordCount;
        if (batch.getRecordCount() > 0) {
            offsets.addBatch(recordCount, Map.of());
        } else {
            offsets.addBatch(recordCount, batch.getNextOffsets());
            batches.remove();
        }
    }

    private Stream<RecordBatch> streamBatches() {
        return Stream.concat(batches.stream().map(Batch::records), Stream.of(openBatch));
    }

    private long sumBatches(ToLongFunction<RecordBatch> size) {
        long sum = size.applyAsLong(openBatch);
        for (Batch batch : batches) {
            sum += size.applyAsLong(batch.records());
        }
        return sum;
    }

    private void followSchema(SchemaDescriptor schema) {
        highestSchemaVersion = Math.max(highestSchemaVersion, schema.version());
        RecordMapping newest = mapping.withSchema(schema);
        if (!newest.equals(mapping)) {
            mapping = newest;
            convertedCount = 0;
            log.writeLine(mapping.describeSchema());
        }
    }
}
