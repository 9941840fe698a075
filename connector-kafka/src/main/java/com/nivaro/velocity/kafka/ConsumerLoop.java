package com.nivaro.velocity.kafka;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.ingest.AppendPipeline;
import com.nivaro.velocity.ingest.GuardedDuplicates;
import com.nivaro.velocity.ingest.IngestCounts;
import com.nivaro.velocity.ingest.RetryPolicy;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.StaleMemberEpochException;
import org.apache.kafka.common.errors.UnknownMemberIdException;

/**
 * Moves records from a consumer to an {@link AppendPipeline}, and commits an offset only when every earlier record is
 * acknowledged or durable in the dead-letter topic. Confined to one thread, except for {@link #getStatus}.
 */
final class ConsumerLoop implements ConsumerRebalanceListener {
    private static final Duration BUSY_POLL_TIMEOUT = Duration.ofMillis(2);
    private static final Duration IDLE_POLL_TIMEOUT = Duration.ofMillis(100);

    /** A younger record is not late because of an outage. Some cross the end of every calendar window in flight. */
    private static final Duration MAX_NORMAL_DELAY = Duration.ofSeconds(10);

    private final Consumer<byte[], byte[]> consumer;
    private final DeadLetterWriter deadLetters;
    private final RejectionLog rejections;
    private final RecordConverter converter;
    private final Duration drainTimeout;
    private final ConnectorLog log;
    private final AppendPipeline<ConsumerRecord<byte[], byte[]>> pipeline;
    private final OffsetTracker offsets = new OffsetTracker();
    private final GroupProgress progress;
    private final RetryPolicy retries;
    private final TopicRegistrations registrations;
    private final ConsumerPositions positions;
    private final OffsetCommitter committer;
    private final EndDetector endDetector;
    private boolean isClosing;
    private volatile ConnectorStatus status = new ConnectorStatus(new IngestCounts(0, 0, 0, 0), 0, 0, Set.of());

    /** {@code drainTimeout} is how long a rebalance or a shutdown waits for the appends in flight. */
    ConsumerLoop(
            Consumer<byte[], byte[]> consumer,
            TopicAdmin admin,
            DeadLetterWriter deadLetters,
            RecordMapping mapping,
            Destination destination,
            GroupProgress progress,
            Duration drainTimeout,
            ConnectorLog log) {
        this.consumer = consumer;
        this.deadLetters = deadLetters;
        this.drainTimeout = drainTimeout;
        this.log = log;
        rejections = new RejectionLog(log);
        pipeline = new AppendPipeline<>(event -> appendEvent(destination, event), this::rejectRecord, log::writeLine);
        if (!mapping.canReadTime()) {
            pipeline.setMissingTimeRemedy("replace --map time=none with a source of the time");
        }
        if (!mapping.rejectsLateEvents()) {
            pipeline.stopAtLateEvents(
                    record -> System.currentTimeMillis() - record.timestamp() > MAX_NORMAL_DELAY.toMillis(),
                    record -> "record %s-%s@%s".formatted(record.topic(), record.partition(), record.offset()));
        }
        this.progress = progress;
        retries = new RetryPolicy(log::writeLine);
        converter = new RecordConverter(mapping, destination, pipeline, offsets, progress, retries, log);
        registrations = new TopicRegistrations(destination, log);
        positions = new ConsumerPositions(consumer, admin, registrations, progress, converter, log);
        committer = new OffsetCommitter(
                consumer, destination, admin, positions, progress, this::getCompletedOffsets, retries, log);
        endDetector = new EndDetector(consumer, admin, log);
    }

    /** Keeps polling while the pipeline is full, with every partition paused, so that an outage causes no rebalance. */
    void pollRecords() {
        pipeline.processOutcomes();
        String gap = positions.findGap();
        if (gap == null && positions.initializePartitions()) {
            committer.restartMark();
        }
        registrations.renewRegistrations();
        committer.commitInBackground();
        convertBatches();
        rejections.endIntervalIfDue();
        // The records that have been polled are finished first, because Kafka may have deleted them too.
        if (gap != null && getPendingCount() == 0) {
            committer.commitNow();
            throw new IllegalStateException(gap);
        }
        // With group.protocol=consumer, another thread can remove a lost partition from the consumer's own assignment.
        Set<TopicPartition> assignment = status.assignment();
        if (isFull() || gap != null) {
            consumer.pause(assignment);
        } else {
            consumer.resume(consumer.paused().stream()
                    .filter(assignment::contains)
                    .filter(positions::isInitialized)
                    .toList());
        }
        Duration timeout = getPendingCount() > 0 || !progress.isChecked() ? BUSY_POLL_TIMEOUT : IDLE_POLL_TIMEOUT;
        while (pollConsumer(timeout) && converter.canExtendBatch()) {
            timeout = Duration.ZERO;
        }
        converter.closeBatch();
        convertBatches();
        status = new ConnectorStatus(
                pipeline.getCounts(),
                getPendingCount(),
                pipeline.getRetryCount() + retries.getFailureCount(),
                status.assignment());
    }

    /** Returns whether every record of the assigned partitions has a definite outcome. */
    boolean isAtEnd() {
        return getPendingCount() == 0
                && progress.isChecked()
                && !status.assignment().isEmpty()
                && status.assignment().stream().allMatch(positions::isInitialized)
                && positions.findGap() == null
                && endDetector.isAtEnd(status.assignment(), positions.getSeekCount());
    }

    ConnectorStatus getStatus() {
        return status;
    }

    /** Waits for the appends in flight, and commits. Whatever remains is delivered again, to this or another consumer. */
    IngestCounts drainAndCommit() {
        long deadlineNanos = System.nanoTime() + drainTimeout.toNanos();
        converter.closeBatch();
        do {
            convertBatches();
            pipeline.waitForOutcomes();
        } while ((progress.isChecked() ? getPendingCount() : pipeline.getPendingCount()) > 0
                && System.nanoTime() - deadlineNanos < 0);
        committer.commitNow();
        return pipeline.getCounts();
    }

    /** Keeps the revocation that closing the consumer causes from waiting a second time, or after a failure. */
    void prepareClose() {
        isClosing = true;
        rejections.endInterval();
        converter.logUnseenSources();
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        positions.addPartitions(partitions);
        status = new ConnectorStatus(
                status.counts(), status.pendingCount(), status.retryCount(), Set.copyOf(consumer.assignment()));
        log.writeLine("assigned partitions: "
                + status.assignment().stream()
                        .map(TopicPartition::toString)
                        .sorted()
                        .toList());
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        if (!isClosing) {
            drainAndCommit();
        }
        onPartitionsLost(partitions);
    }

    // Appends still in flight continue: each is applied once, whichever consumer's attempt arrives first.
    @Override
    public void onPartitionsLost(Collection<TopicPartition> partitions) {
        positions.removePartitions(partitions);
        Set<TopicPartition> remaining = new HashSet<>(status.assignment());
        remaining.removeAll(partitions);
        status = new ConnectorStatus(status.counts(), status.pendingCount(), status.retryCount(), remaining);
    }

    private boolean isFull() {
        return pipeline.isFull() || converter.isFull();
    }

    private int getPendingCount() {
        return pipeline.getPendingCount() + converter.getPendingCount();
    }

    private CompletableFuture<AppendResult> appendEvent(Destination destination, Event event) {
        return GuardedDuplicates.appendEvent(destination::appendEvent, converter.getFormat(), event);
    }

    private void rejectRecord(ConsumerRecord<byte[], byte[]> record, VelocityException cause) {
        converter.checkRejection(record, cause);
        deadLetters.sendRecord(record, cause);
        rejections.logRejection(record, cause);
    }

    /** Returns whether the poll had records. */
    private boolean pollConsumer(Duration timeout) {
        try {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(timeout);
            converter.addRecords(records);
            return !records.isEmpty();
        } catch (NoOffsetForPartitionException | UnknownMemberIdException | StaleMemberEpochException _) {
            // Only a partition that is not initialized has no position, which a fenced member cannot look up.
            return false;
        } catch (OffsetOutOfRangeException failure) {
            if (positions.handleOffsetOutOfRange(failure)) {
                committer.commitNow();
            }
            return false;
        }
    }

    private void convertBatches() {
        if (progress.isChecked()) {
            converter.convertBatches();
        }
    }

    private Map<TopicPartition, OffsetAndMetadata> getCompletedOffsets() {
        deadLetters.waitUntilDurable();
        converter.recordProbeOutcome();
        return offsets.getCommittableOffsets(pipeline.getCounts().getTotalCount());
    }
}
