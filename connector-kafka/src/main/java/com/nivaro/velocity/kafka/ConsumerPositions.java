package com.nivaro.velocity.kafka;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.StaleMemberEpochException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.jspecify.annotations.Nullable;

/**
 * Makes every seek of the consumer, and moves the tracked offsets with it, so that none stays above the position. No
 * seek moves past a record: the consumer resets no position itself, and deleted records are a gap.
 */
final class ConsumerPositions {
    private static final Duration LOOKUP_TIMEOUT = Duration.ofMillis(TopicAdmin.TIMEOUT_MILLIS);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final Consumer<byte[], byte[]> consumer;
    private final TopicAdmin admin;
    private final TopicRegistrations registrations;
    private final GroupProgress progress;
    private final RecordConverter converter;
    private final ConnectorLog log;

    /** Assigned, and paused until their start offsets are known. */
    private final Set<TopicPartition> uninitializedPartitions = new HashSet<>();

    private long nextLookupNanos = System.nanoTime();
    private long seekCount;
    private @Nullable String gapDescription;

    ConsumerPositions(
            Consumer<byte[], byte[]> consumer,
            TopicAdmin admin,
            TopicRegistrations registrations,
            GroupProgress progress,
            RecordConverter converter,
            ConnectorLog log) {
        this.consumer = consumer;
        this.admin = admin;
        this.registrations = registrations;
        this.progress = progress;
        this.converter = converter;
        this.log = log;
    }

    void addPartitions(Collection<TopicPartition> partitions) {
        uninitializedPartitions.addAll(partitions);
        consumer.pause(partitions);
        nextLookupNanos = System.nanoTime();
    }

    void removePartitions(Collection<TopicPartition> partitions) {
        uninitializedPartitions.removeAll(partitions);
        converter.removePartitions(partitions);
        progress.removePartitions(partitions);
    }

    boolean isInitialized(TopicPartition partition) {
        return !uninitializedPartitions.contains(partition);
    }

    long getSeekCount() {
        return seekCount;
    }

    /** Returns the cause and the remedy once Kafka has deleted, or may have deleted, records that were not read. */
    @Nullable
    String findGap() {
        return gapDescription;
    }

    /** Seeks to the start offsets of newly assigned partitions, and returns whether there was one. */
    boolean initializePartitions() {
        if (uninitializedPartitions.isEmpty() || System.nanoTime() - nextLookupNanos < 0) {
            return false;
        }
        Set<TopicPartition> partitions = Set.copyOf(uninitializedPartitions);
        Map<String, Integer> partitionCounts = new HashMap<>();
        Map<String, String> topicIds;
        Map<TopicPartition, OffsetAndMetadata> committed;
        Map<TopicPartition, Long> earliestOffsets;
        try {
            // The ids come first, so that a topic that is replaced afterwards fails the check before a commit.
            topicIds = TopicAdmin.getResult(admin.checkTopics(partitions));
            Set<TopicPartition> allPartitions = new HashSet<>(partitions);
            for (String topic : consumer.subscription()) {
                List<PartitionInfo> infos = consumer.partitionsFor(topic, LOOKUP_TIMEOUT);
                infos.forEach(info -> allPartitions.add(new TopicPartition(topic, info.partition())));
                partitionCounts.put(topic, infos.size());
            }
            committed = addLeaderEpochs(partitions, consumer.committed(allPartitions, LOOKUP_TIMEOUT));
            earliestOffsets = consumer.beginningOffsets(
                    allPartitions.stream()
                            .filter(partition ->
                                    committed.get(partition) == null && topicIds.containsKey(partition.topic()))
                            .toList(),
                    LOOKUP_TIMEOUT);
        } catch (RetriableException | UnknownMemberIdException | StaleMemberEpochException failure) {
            // With group.protocol=consumer, the lookup of a member that has been fenced fails until it has rejoined.
            scheduleLookup(failure);
            return false;
        }
        partitions.forEach(partition -> requireCurrentFormat(partition, committed.get(partition)));
        Map<String, TopicStart> earlierStarts = new HashMap<>();
        for (Map.Entry<String, String> topic : topicIds.entrySet()) {
            List<TopicPartition> topicPartitions = IntStream.range(0, partitionCounts.getOrDefault(topic.getKey(), 0))
                    .mapToObj(index -> new TopicPartition(topic.getKey(), index))
                    .toList();
            TopicStart proposed = new TopicStart(
                    topic.getValue(),
                    System.currentTimeMillis(),
                    progress.computeStartColumns(committed.values(), converter.getFormat()),
                    topicPartitions.stream()
                            .map(partition -> earliestOffsets.getOrDefault(partition, 0L))
                            .toList());
            TopicStart registered = checkRegistration(
                    topic.getKey(),
                    proposed,
                    topicPartitions.stream().anyMatch(partition -> committed.get(partition) != null),
                    GroupProgress.hasColumns(committed.values(), converter.getFormat()));
            if (registered == null) {
                return false;
            } else if (!registered.equals(proposed)) {
                earlierStarts.put(topic.getKey(), registered);
            }
        }
        for (TopicPartition partition : partitions) {
            String topicId = Objects.requireNonNull(topicIds.get(partition.topic()));
            OffsetAndMetadata start = committed.get(partition);
            if (start == null) {
                // The group needs every record of a partition that was added later, so deleted ones are a gap.
                long earliestOffset = Objects.requireNonNull(earliestOffsets.get(partition));
                TopicStart earlierStart = earlierStarts.get(partition.topic());
                boolean isNewerThanGroup = wasAddedLater(partition, topicId, committed)
                        || (earlierStart != null && earlierStart.precedesPartition(topicId, partition.partition()));
                start = createStart(partition, topicId, isNewerThanGroup ? 0 : earliestOffset);
            }
            progress.addPartition(partition, start, topicId, partitionCounts.getOrDefault(partition.topic(), 0));
            seekPartition(partition, start);
        }
        progress.inheritColumns(partitions, committed.values(), converter.getFormat());
        for (TopicPartition partition : partitions) {
            TopicStart earlierStart = earlierStarts.get(partition.topic());
            if (earlierStart != null && committed.get(partition) == null) {
                progress.setColumnsIfAbsent(partition, earlierStart.columns());
            }
        }
        uninitializedPartitions.clear();
        restartReplacedTopics(topicIds);
        return true;
    }

    /** Returns whether a position has moved back. If the brokers do not answer, a later poll fails again. */
    boolean handleOffsetOutOfRange(OffsetOutOfRangeException failure) {
        Map<TopicPartition, Long> positions = new HashMap<>(failure.offsetOutOfRangePartitions());
        positions.keySet().removeAll(uninitializedPartitions);
        Map<TopicPartition, Long> earliestOffsets;
        try {
            earliestOffsets = consumer.beginningOffsets(positions.keySet(), LOOKUP_TIMEOUT);
        } catch (RetriableException _) {
            return false;
        }
        Map<TopicPartition, OffsetAndMetadata> divergentOffsets =
                failure instanceof LogTruncationException truncation ? truncation.divergentOffsets() : Map.of();
        Map<TopicPartition, OffsetAndMetadata> rewindOffsets = new HashMap<>();
        positions.forEach((partition, position) -> {
            long earliestOffset = Objects.requireNonNull(earliestOffsets.get(partition));
            if (position < earliestOffset) {
                gapDescription = describeGap(partition, position, earliestOffset);
            } else {
                rewindOffsets.put(
                        partition, divergentOffsets.getOrDefault(partition, new OffsetAndMetadata(earliestOffset)));
            }
        });
        rewindOffsets.forEach(progress::truncatePartition);
        // Records that have been polled still take effect, although Kafka has lost them.
        converter.removeOffsets(rewindOffsets.keySet());
        seekPartitions("Kafka has truncated or replaced partitions", rewindOffsets);
        return !rewindOffsets.isEmpty();
    }

    /** Reads each topic whose id has changed from its first offset, and returns its partitions. */
    Set<TopicPartition> restartReplacedTopics(Map<String, String> topicIds) {
        Map<TopicPartition, OffsetAndMetadata> rewindOffsets = progress.restartReplacedTopics(topicIds);
        converter.removeOffsets(rewindOffsets.keySet());
        seekPartitions("a topic was deleted and created again", rewindOffsets);
        return rewindOffsets.keySet();
    }

    /** {@code rewindOffsets} is the result of {@link GroupProgress#applyHistory}. */
    void rewindAfterDataLoss(Map<TopicPartition, OffsetAndMetadata> rewindOffsets) {
        converter.removePartitions(rewindOffsets.keySet());
        seekPartitions(
                "the cluster was restored from a backup, has accepted data loss or is another cluster, or two of its zones have restarted",
                rewindOffsets);
    }

    /** Returns the group's start in {@code topic}, or null after it has scheduled a retry or found a gap. */
    private @Nullable TopicStart checkRegistration(
            String topic, TopicStart proposed, boolean hasOffsets, boolean hasColumns) {
        // A registration shows that no field was lost, so it waits until a lost schema has been applied again or
        // dropped.
        boolean isForced = progress.trustsOffsets()
                || (hasOffsets && hasColumns && !proposed.columns().isNewerThan(converter.getFormat()));
        TopicStart registered;
        try {
            registered = registrations.registerTopic(topic, proposed, hasOffsets && hasColumns, isForced);
            // A new cluster also accepts a registration with columns that it lacks.
            if (progress.trustsOffsets() && registered.columns().isNewerThan(converter.getFormat())) {
                registered = registrations.replaceColumns(
                        topic, registered, proposed.columns().inheritHistory(registered.columns(), false));
            }
        } catch (VelocityException refusal) {
            if (refusal.getCode() == ErrorCode.NOT_FOUND && hasOffsets) {
                throw new IllegalStateException(describeUnknownColumns(topic, refusal), refusal);
            } else if (refusal.getCode() == ErrorCode.NOT_FOUND) {
                gapDescription = describeUnknownGroup(topic, refusal);
            } else if (refusal.isRetryable()) {
                scheduleLookup(refusal);
            } else {
                throw refusal;
            }
            return null;
        }
        if (!hasOffsets && !registered.topicId().equals(proposed.topicId())) {
            log.writeLine(
                    "topic %s was deleted, with any unread records, and created again since the group began; reading again from offset 0"
                            .formatted(topic));
        }
        List<Integer> partitionsWithGap = registered.listPartitionsBehind(proposed);
        if (!partitionsWithGap.isEmpty()) {
            gapDescription = describeExpiredOffsets(topic, partitionsWithGap);
            return null;
        }
        return registered;
    }

    private void requireCurrentFormat(TopicPartition partition, @Nullable OffsetAndMetadata commit) {
        if (commit != null && ResumePoints.isV020Format(commit) && !progress.trustsOffsets()) {
            throw new IllegalStateException(
                    ("release 0.2.0 has committed the group's offset in %s, which therefore cannot show whether records are missing below it."
                                    + " If the topic has been truncated or replaced, or the cluster has been restored or has lost data, reset the group to a time before that"
                                    + " (kafka-consumer-groups.sh --reset-offsets --to-datetime). Otherwise run the connector once with --trust-offsets")
                            .formatted(partition));
        }
    }

    /** Gives the offsets of {@code partitions} that lack one, as after a reset, the epoch that reveals a later truncation. */
    private Map<TopicPartition, OffsetAndMetadata> addLeaderEpochs(
            Set<TopicPartition> partitions, Map<TopicPartition, OffsetAndMetadata> committed) {
        List<TopicPartition> partitionsWithoutEpoch = partitions.stream()
                .filter(partition -> {
                    OffsetAndMetadata commit = committed.get(partition);
                    return commit != null
                            && commit.offset() > 0
                            && commit.leaderEpoch().isEmpty();
                })
                .toList();
        Map<TopicPartition, OffsetAndMetadata> ends =
                TopicAdmin.getResult(admin.readHighWatermarks(partitionsWithoutEpoch));
        Map<TopicPartition, OffsetAndMetadata> result = new HashMap<>(committed);
        for (TopicPartition partition : partitionsWithoutEpoch) {
            OffsetAndMetadata commit = Objects.requireNonNull(committed.get(partition));
            OffsetAndMetadata end = Objects.requireNonNull(ends.get(partition));
            // An offset beyond the end must stay out of range, so that the whole partition is read again.
            if (commit.offset() <= end.offset()) {
                result.put(partition, new OffsetAndMetadata(commit.offset(), end.leaderEpoch(), commit.metadata()));
            }
        }
        return result;
    }

    private void scheduleLookup(RuntimeException failure) {
        log.writeLine("retrying the lookup of the offsets of %s: %s"
                .formatted(uninitializedPartitions, failure.getMessage()));
        nextLookupNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
    }

    private void seekPartitions(String cause, Map<TopicPartition, OffsetAndMetadata> rewindOffsets) {
        if (!rewindOffsets.isEmpty()) {
            Map<TopicPartition, Long> offsets = new HashMap<>();
            rewindOffsets.forEach((partition, offset) -> offsets.put(partition, offset.offset()));
            log.writeLine("%s; reading again from the offsets %s".formatted(cause, offsets));
            rewindOffsets.forEach(this::seekPartition);
        }
    }

    /** The leader epoch in {@code offset} makes the consumer check that the partition has not been truncated below it. */
    private void seekPartition(TopicPartition partition, OffsetAndMetadata offset) {
        consumer.seek(partition, offset);
        seekCount++;
    }

    private static boolean wasAddedLater(
            TopicPartition partition, String topicId, Map<TopicPartition, OffsetAndMetadata> committed) {
        return committed.entrySet().stream()
                .filter(other -> other.getKey().topic().equals(partition.topic()) && other.getValue() != null)
                .anyMatch(other -> ResumePoints.parse(other.getValue(), topicId)
                        .precedesPartition(topicId, partition.partition()));
    }

    private OffsetAndMetadata createStart(TopicPartition partition, String topicId, long earliestOffset) {
        if (earliestOffset > 0) {
            log.writeLine(
                    "the group has no offset for %s, and starts at %s because Kafka has deleted the earlier records; if the group is not new, its offsets have expired (offsets.retention.minutes) or were deleted with an earlier topic of that name, and records may be lost"
                            .formatted(partition, earliestOffset));
        }
        return ResumePoints.createStart(topicId, earliestOffset).createCommit();
    }

    private static String describeUnknownGroup(String topic, VelocityException refusal) {
        return ("the group has no offset in topic %s, and may not be new: %s. If it has read a topic of this name before, apply the latest schema with `velocity schema apply`, and import any"
                        + " unread events that Kafka has deleted. In either case, run the connector once with --trust-offsets to start at the earliest offsets")
                .formatted(topic, refusal.getMessage());
    }

    private static String describeUnknownColumns(String topic, VelocityException refusal) {
        return ("the group's offsets in topic %s do not record its fields, and it is not registered: %s. Apply the latest schema with `velocity schema apply`. Unless no record is missing,"
                        + " reset the group to a time before any lost interval (kafka-consumer-groups.sh --reset-offsets --to-datetime). Then run the connector once with --trust-offsets")
                .formatted(topic, refusal.getMessage());
    }

    private static String describeExpiredOffsets(String topic, List<Integer> partitions) {
        return "the group's offsets in the partitions %s of %s have expired or were deleted, and Kafka has deleted records there, which the cluster may lack; %s"
                .formatted(partitions, topic, describeRemedy(topic, partitions));
    }

    private static String describeGap(TopicPartition partition, long position, long earliestOffset) {
        return "Kafka has deleted the offsets %s to %s of %s, which the cluster may lack; %s"
                .formatted(
                        position,
                        earliestOffset - 1,
                        partition,
                        describeRemedy(partition.topic(), List.of(partition.partition())));
    }

    private static String describeRemedy(String topic, List<Integer> partitions) {
        return ("import those events from their source, or accept their loss,"
                        + " then stop the group's connectors, run kafka-consumer-groups.sh --topic %s:%s --reset-offsets --to-earliest --execute, and start them again")
                .formatted(topic, partitions.stream().map(String::valueOf).collect(Collectors.joining(",")));
    }
}
