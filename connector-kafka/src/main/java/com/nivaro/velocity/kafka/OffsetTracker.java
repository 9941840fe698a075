package com.nivaro.velocity.kafka;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Finds the offsets that may be committed, given that records complete in the order in which they were polled. */
final class OffsetTracker {
    private final ArrayDeque<PolledBatch> pendingBatches = new ArrayDeque<>();
    private final Map<TopicPartition, OffsetAndMetadata> completedOffsets = new HashMap<>();
    private long polledCount;

    /** {@code nextOffsets} may be committed once {@code endCount} records are complete. */
    private record PolledBatch(long endCount, Map<TopicPartition, OffsetAndMetadata> nextOffsets) {}

    /** {@code nextOffsets} is past the batch's records, and past aborted records and transaction markers. */
    void addBatch(int recordCount, Map<TopicPartition, OffsetAndMetadata> nextOffsets) {
        polledCount += recordCount;
        PolledBatch last = pendingBatches.peekLast();
        if (recordCount == 0 && last != null) {
            last.nextOffsets().putAll(nextOffsets);
        } else {
            pendingBatches.add(new PolledBatch(polledCount, new HashMap<>(nextOffsets)));
        }
    }

    /** Returns the offset of every owned partition that has one. */
    Map<TopicPartition, OffsetAndMetadata> getCommittableOffsets(long completedCount) {
        while (!pendingBatches.isEmpty() && pendingBatches.getFirst().endCount() <= completedCount) {
            completedOffsets.putAll(pendingBatches.remove().nextOffsets());
        }
        return Map.copyOf(completedOffsets);
    }

    /** Forgets partitions that another consumer now owns, whose offsets a commit from here could move backwards. */
    void removePartitions(Collection<TopicPartition> partitions) {
        completedOffsets.keySet().removeAll(partitions);
        pendingBatches.forEach(batch -> batch.nextOffsets().keySet().removeAll(partitions));
    }
}
