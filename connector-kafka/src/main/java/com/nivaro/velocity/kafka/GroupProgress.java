package com.nivaro.velocity.kafka;

import com.nivaro.velocity.client.Lineage;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Compares the offsets of the assigned partitions with the history of the cluster, which a restore or an accepted data
 * loss can have moved behind them. See journal/kafka-resume.md.
 */
final class GroupProgress {
    private final boolean trustsOffsets;
    private final Map<TopicPartition, ResumePoints> pointsByPartition = new HashMap<>();
    private final Set<TopicPartition> uncheckedPartitions = new HashSet<>();

    /** The offsets that release 0.1.0 or an operator has committed, which have no mark. */
    private final Map<TopicPartition, Long> unmarkedOffsets = new HashMap<>();

    private @Nullable String previousMark;

    GroupProgress(boolean trustsOffsets) {
        this.trustsOffsets = trustsOffsets;
    }

    /** Returns whether a history has been applied since the last assignment. No record may be appended before that. */
    boolean isChecked() {
        return uncheckedPartitions.isEmpty();
    }

    void addPartition(TopicPartition partition, @Nullable OffsetAndMetadata committed) {
        ResumePoints points = ResumePoints.parse(committed == null ? "" : committed.metadata());
        pointsByPartition.put(partition, points);
        uncheckedPartitions.add(partition);
        if (committed != null && (points.isEmpty() || points.getOffset() != committed.offset())) {
            pointsByPartition.put(partition, new ResumePoints());
            unmarkedOffsets.put(partition, committed.offset());
        }
    }

    void removePartitions(Collection<TopicPartition> partitions) {
        pointsByPartition.keySet().removeAll(partitions);
        uncheckedPartitions.removeAll(partitions);
        unmarkedOffsets.keySet().removeAll(partitions);
    }

    /** Records where a new group starts. */
    void recordPoll(ConsumerRecords<?, ?> records) {
        for (TopicPartition partition : records.partitions()) {
            ResumePoints points = pointsByPartition.get(partition);
            if (points != null && points.isEmpty() && !unmarkedOffsets.containsKey(partition)) {
                points.addPoint(records.records(partition).getFirst().offset(), ResumePoints.START_MARK);
            }
        }
    }

    /**
     * Returns the partitions that must be read again, with the offset from which.
     *
     * @param lineage marked after the last assignment
     * @param completedOffsets every record below them was acknowledged before the mark
     * @throws IllegalStateException if it is unknown which records the cluster holds
     */
    Map<TopicPartition, Long> applyHistory(Lineage lineage, Map<TopicPartition, OffsetAndMetadata> completedOffsets) {
        // An acknowledgement since the previous mark can be from before the fork.
        boolean hasForked = previousMark != null && lineage.hasForkedSince(previousMark);
        String mark = lineage.getMark();
        Map<TopicPartition, Long> rewindOffsets = new HashMap<>();
        pointsByPartition.forEach((partition, points) -> {
            Long unmarkedOffset = unmarkedOffsets.get(partition);
            OffsetAndMetadata completed = completedOffsets.get(partition);
            if (unmarkedOffset != null) {
                if (lineage.hasForked() && !trustsOffsets) {
                    throw createUnknownOffsetError(partition);
                }
                points.addPoint(unmarkedOffset, mark);
            } else if (!points.isEmpty() && (hasForked || uncheckedPartitions.contains(partition))) {

                boolean hasLostPoints = points.removeLostPoints(lineage);
                if (points.isEmpty()) {
                    throw createUnknownOffsetError(partition);
                } else if (hasLostPoints || hasForked) {
                    rewindOffsets.put(partition, points.getOffset());
                }
            } else if (completed != null) {
                // A new group that has read only transaction markers has no point yet.
                points.addPoint(completed.offset(), points.isEmpty() ? ResumePoints.START_MARK : mark);
            }
        });
        previousMark = mark;
        uncheckedPartitions.clear();
        unmarkedOffsets.clear();
        return rewindOffsets;
    }

    /** Returns the offset of every checked partition that has one, so that a commit also repairs an earlier failed one. */
    Map<TopicPartition, OffsetAndMetadata> createCommit() {
        Map<TopicPartition, OffsetAndMetadata> commit = new HashMap<>();
        pointsByPartition.forEach((partition, points) -> {
            if (!points.isEmpty() && !uncheckedPartitions.contains(partition)) {
                commit.put(partition, points.createCommit());
            }
        });
        return commit;
    }

    /** Returns whether any of {@code completedOffsets} is above its last point. */
    boolean isBehind(Map<TopicPartition, OffsetAndMetadata> completedOffsets) {
        return completedOffsets.entrySet().stream().anyMatch(entry -> {
            ResumePoints points = pointsByPartition.get(entry.getKey());
            return points != null
                    && (points.isEmpty()
                            || points.getOffset() < entry.getValue().offset());
        });
    }

    private static IllegalStateException createUnknownOffsetError(TopicPartition partition) {
        return new IllegalStateException(
                ("the cluster was restored from a backup, has accepted data loss or is another cluster, and the group's offset of %s does not say which records it still holds;"
                                + " reset the group to a time before the lost interval (kafka-consumer-groups.sh --reset-offsets --to-datetime), and run the connector once with --trust-offsets")
                        .formatted(partition));
    }
}
