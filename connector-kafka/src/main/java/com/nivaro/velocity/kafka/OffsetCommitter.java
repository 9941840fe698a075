package com.nivaro.velocity.kafka;

import com.nivaro.velocity.client.Lineage;
import com.nivaro.velocity.ingest.RetryPolicy;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Marks the cluster's history after the completed records, checks that their topics are neither replaced nor compacted, and commits
 * their offsets together with that mark.
 */
final class OffsetCommitter {
    private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(10);

    /** Without new records, a mark only serves to notice a loss. */
    private static final Duration IDLE_MARK_INTERVAL = Duration.ofSeconds(5);

    private final Consumer<byte[], byte[]> consumer;
    private final Destination destination;
    private final TopicAdmin admin;
    private final ConsumerPositions positions;
    private final GroupProgress progress;
    private final Supplier<Map<TopicPartition, OffsetAndMetadata>> completedOffsets;
    private final RetryPolicy retries;
    private final ConnectorLog log;
    private @Nullable PendingMark pendingMark;
    private long lastMarkNanos = System.nanoTime();
    private long nextCheckNanos = lastMarkNanos;

    private record PendingMark(
            Map<TopicPartition, OffsetAndMetadata> offsets,
            CompletableFuture<Lineage> lineage,
            CompletableFuture<Map<String, String>> topicIds) {}

    OffsetCommitter(
            Consumer<byte[], byte[]> consumer,
            Destination destination,
            TopicAdmin admin,
            ConsumerPositions positions,
            GroupProgress progress,
            Supplier<Map<TopicPartition, OffsetAndMetadata>> completedOffsets,
            RetryPolicy retries,
            ConnectorLog log) {
        this.consumer = consumer;
        this.destination = destination;
        this.admin = admin;
        this.positions = positions;
        this.progress = progress;
        this.completedOffsets = completedOffsets;
        this.retries = retries;
        this.log = log;
    }

    /** Called after an assignment. A mark from before it does not contain those of the previous consumer. */
    void restartMark() {
        pendingMark = null;
        nextCheckNanos = System.nanoTime();
    }

    /** Starts or finishes a commit without waiting. Either method of committing can move positions back. */
    void commitInBackground() {
        long nowNanos = System.nanoTime();
        if (pendingMark == null && nowNanos - nextCheckNanos >= 0) {
            nextCheckNanos = nowNanos + COMMIT_INTERVAL.toNanos();
            Map<TopicPartition, OffsetAndMetadata> offsets = completedOffsets.get();
            if (!progress.isChecked()
                    || progress.isBehind(offsets)
                    || nowNanos - lastMarkNanos >= IDLE_MARK_INTERVAL.toNanos()) {
                lastMarkNanos = nowNanos;
                pendingMark = new PendingMark(
                        offsets, destination.markHistory(), admin.checkTopics(progress.getPartitions()));
            }
        }
        PendingMark mark = pendingMark;
        if (mark == null || !mark.lineage().isDone() || !mark.topicIds().isDone()) {
            return;
        }
        pendingMark = null;
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(mark.offsets());
        if (!checkTopicIds(mark.topicIds(), offsets)) {
            return;
        }
        applyMark(mark.lineage(), offsets);
        Map<TopicPartition, OffsetAndMetadata> commit = progress.createCommit();
        if (!commit.isEmpty()) {
            consumer.commitAsync(commit, (_, exception) -> {
                if (exception != null) {
                    logCommitFailure(exception);
                }
            });
        }
    }

    /** Commits what is complete now, if the cluster and the brokers answer in time. */
    void commitNow() {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(completedOffsets.get());
        pendingMark = null;
        if (!checkTopicIds(admin.checkTopics(progress.getPartitions()), offsets)) {
            return;
        }
        if (progress.isBehind(offsets)) {
            CompletableFuture<Lineage> lineage = destination.markHistory();
            lineage.handle((_, _) -> true)
                    .completeOnTimeout(false, COMMIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            if (lineage.isDone()) {
                applyMark(lineage, offsets);
            }
        }
        try {
            consumer.commitSync(progress.createCommit(), COMMIT_TIMEOUT);
        } catch (CommitFailedException | RebalanceInProgressException | RetriableException exception) {
            logCommitFailure(exception);
        }
    }

    /** Removes the partitions of replaced topics from {@code offsets}. Returns false if the brokers did not answer. */
    private boolean checkTopicIds(
            CompletableFuture<Map<String, String>> topicIds, Map<TopicPartition, OffsetAndMetadata> offsets) {
        try {
            offsets.keySet().removeAll(positions.restartReplacedTopics(TopicAdmin.getResult(topicIds)));
            return true;
        } catch (RetriableException exception) {
            logCommitFailure(exception);
            return false;
        }
    }

    private void applyMark(CompletableFuture<Lineage> lineage, Map<TopicPartition, OffsetAndMetadata> offsets) {
        if (lineage.isCompletedExceptionally()) {
            retries.recordFailure(lineage.exceptionNow());
        } else {
            positions.rewindAfterDataLoss(progress.applyHistory(lineage.resultNow(), offsets));
        }
    }

    private void logCommitFailure(Exception exception) {
        log.writeLine(
                "an offset commit failed, so records may be delivered again as duplicates: " + exception.getMessage());
    }
}
