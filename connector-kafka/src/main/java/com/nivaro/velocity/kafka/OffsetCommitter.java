package com.nivaro.velocity.kafka;

import com.nivaro.velocity.client.Lineage;
import com.nivaro.velocity.ingest.RetryPolicy;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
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

/** Marks the cluster's history after the completed records, and commits their offsets together with that mark. */
final class OffsetCommitter {
    private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(10);

    /** Without new records, a mark only serves to notice a loss. */
    private static final Duration IDLE_MARK_INTERVAL = Duration.ofSeconds(5);

    private final Consumer<byte[], byte[]> consumer;
    private final Destination destination;
    private final GroupProgress progress;
    private final Supplier<Map<TopicPartition, OffsetAndMetadata>> completedOffsets;
    private final RetryPolicy retries;
    private final ConnectorLog log;
    private @Nullable PendingMark pendingMark;
    private long lastMarkNanos = System.nanoTime();
    private long nextCheckNanos = lastMarkNanos;

    private record PendingMark(Map<TopicPartition, OffsetAndMetadata> offsets, CompletableFuture<Lineage> lineage) {}

    OffsetCommitter(
            Consumer<byte[], byte[]> consumer,
            Destination destination,
            GroupProgress progress,
            Supplier<Map<TopicPartition, OffsetAndMetadata>> completedOffsets,
            RetryPolicy retries,
            ConnectorLog log) {
        this.consumer = consumer;
        this.destination = destination;
        this.progress = progress;
        this.completedOffsets = completedOffsets;
        this.retries = retries;
        this.log = log;
    }

    void addPartitions(Collection<TopicPartition> partitions) {
        Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(Set.copyOf(partitions));
        partitions.forEach(partition -> progress.addPartition(partition, committed.get(partition)));
        // A mark from before now does not contain those of the previous consumer.
        pendingMark = null;
        nextCheckNanos = System.nanoTime();
    }

    /** Starts or finishes a commit without waiting, and returns the partitions to read again, with their offsets. */
    Map<TopicPartition, Long> commitInBackground() {
        long nowNanos = System.nanoTime();
        if (pendingMark == null && nowNanos - nextCheckNanos >= 0) {
            nextCheckNanos = nowNanos + COMMIT_INTERVAL.toNanos();
            Map<TopicPartition, OffsetAndMetadata> offsets = completedOffsets.get();
            if (!progress.isChecked()
                    || progress.isBehind(offsets)
                    || nowNanos - lastMarkNanos >= IDLE_MARK_INTERVAL.toNanos()) {
                lastMarkNanos = nowNanos;
                pendingMark = new PendingMark(offsets, destination.markHistory());
            }
        }
        PendingMark mark = pendingMark;
        if (mark == null || !mark.lineage().isDone()) {
            return Map.of();
        }
        pendingMark = null;
        Map<TopicPartition, Long> rewindOffsets = applyMark(mark);
        Map<TopicPartition, OffsetAndMetadata> commit = progress.createCommit();
        if (!commit.isEmpty()) {
            consumer.commitAsync(commit, (_, exception) -> {
                if (exception != null) {
                    logCommitFailure(exception);
                }
            });
        }
        return rewindOffsets;
    }

    /** Commits what is complete now, if the cluster answers in time. Returns the same as {@link #commitInBackground}. */
    Map<TopicPartition, Long> commitNow() {
        Map<TopicPartition, OffsetAndMetadata> offsets = completedOffsets.get();
        Map<TopicPartition, Long> rewindOffsets = Map.of();
        pendingMark = null;
        if (progress.isBehind(offsets)) {
            PendingMark mark = new PendingMark(offsets, destination.markHistory());
            mark.lineage()
                    .handle((_, _) -> true)
                    .completeOnTimeout(false, COMMIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            rewindOffsets = mark.lineage().isDone() ? applyMark(mark) : Map.of();
        }
        try {
            consumer.commitSync(progress.createCommit(), COMMIT_TIMEOUT);
        } catch (CommitFailedException | RebalanceInProgressException | RetriableException exception) {
            logCommitFailure(exception);
        }
        return rewindOffsets;
    }

    private Map<TopicPartition, Long> applyMark(PendingMark mark) {
        if (mark.lineage().isCompletedExceptionally()) {
            retries.recordFailure(mark.lineage().exceptionNow());
            return Map.of();
        }
        return progress.applyHistory(mark.lineage().resultNow(), mark.offsets());
    }

    private void logCommitFailure(Exception exception) {
        log.writeLine(
                "an offset commit failed, so records may be delivered again as duplicates: " + exception.getMessage());
    }
}
