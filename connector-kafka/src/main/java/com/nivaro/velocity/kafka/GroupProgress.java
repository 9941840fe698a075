package com.nivaro.velocity.kafka;

import com.nivaro.velocity.client.Lineage;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.protocol.VelocityException;
import java.math.BigInteger;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Compares the offsets of the assigned partitions with the history of the cluster, which a restore or an accepted data
 * loss can have moved behind them. See journal/design/kafka-resume.md.
 */
final class GroupProgress {
    private final boolean trustsOffsets;
    private final Map<TopicPartition, ResumePoints> pointsByPartition = new HashMap<>();
    private final Set<TopicPartition> uncheckedPartitions = new HashSet<>();

    /** The offsets that have no mark, such as those of a reset. */
    private final Map<TopicPartition, OffsetAndMetadata> unmarkedOffsets = new HashMap<>();

    /** The records below these offsets were converted with a lower schema version than the group has used before. */
    private final Map<TopicPartition, Long> lostVersionEndOffsets = new HashMap<>();

    /** The union of {@link ColumnDigest#verifiedColumns} of every partition that has been assigned since the last loss. */
    private BigInteger verifiedColumns = BigInteger.ZERO;

    private @Nullable String previousMark;

    GroupProgress(boolean trustsOffsets) {
        this.trustsOffsets = trustsOffsets;
    }

    /** Returns whether a history has been applied since the last assignment. No record may be appended before that. */
    boolean isChecked() {
        return uncheckedPartitions.isEmpty();
    }

    /** {@code topicId} is the current one, which is assumed for an offset that was committed without any. */
    void addPartition(TopicPartition partition, OffsetAndMetadata committed, String topicId, int partitionCount) {
        ResumePoints points = ResumePoints.parse(committed, topicId);
        points.setPartitionCountIfUnknown(partitionCount);
        pointsByPartition.put(partition, points);
        uncheckedPartitions.add(partition);
        if (points.isEmpty()) {
            unmarkedOffsets.put(partition, committed);
            points.setColumns(ColumnDigest.UNKNOWN);
        }
    }

    /**
     * Gives each of {@code partitions} the newest columns in the group's {@code commits}, or those of {@code format} if
     * offsets are trusted. One that is new or was reset also takes the initial and verified columns from there.
     */
    void inheritColumns(Set<TopicPartition> partitions, Collection<OffsetAndMetadata> commits, EventFormat format) {
        ColumnDigest newest = trustsOffsets
                ? ColumnDigest.fromColumns(format.getStreamName(), format.getColumnNames(), format.getSchemaVersion())
                : mergeColumns(commits, format);
        ColumnDigest groupColumns = parseCommits(commits)
                .map(ResumePoints::findColumns)
                .filter(Objects::nonNull)
                .filter(ColumnDigest::isKnown)
                .min(Comparator.comparingInt(ColumnDigest::initialColumnCount))
                .orElse(null);
        for (TopicPartition partition : partitions) {
            ResumePoints points = Objects.requireNonNull(pointsByPartition.get(partition));
            ColumnDigest stored = points.findColumns();
            if (groupColumns != null) {
                points.setColumns(newest.inheritHistory(
                        stored != null && ColumnDigest.isKnown(stored) ? stored : groupColumns, !trustsOffsets));
            }
        }
    }

    /** Gives {@code partition} the columns of the group's {@link TopicStart}, unless a commit has supplied any. */
    void setColumnsIfAbsent(TopicPartition partition, ColumnDigest columns) {
        ResumePoints points = Objects.requireNonNull(pointsByPartition.get(partition));
        points.setColumns(Objects.requireNonNullElse(points.findColumns(), columns));
    }

    /** Returns the columns for a {@link TopicStart}. Trusted offsets drop the fields and versions that {@code format} lacks. */
    ColumnDigest computeStartColumns(Collection<OffsetAndMetadata> commits, EventFormat format) {
        ColumnDigest merged = mergeColumns(commits, format);
        return trustsOffsets ? createDigest(format).inheritHistory(merged, false) : merged;
    }

    /** Returns whether any of {@code commits} records columns of the stream. Those of a reset do not. */
    static boolean hasColumns(Collection<OffsetAndMetadata> commits, EventFormat format) {
        return findNewestColumns(commits, format).isPresent();
    }

    /** Returns the newest columns in {@code commits}, none of them verified. A new group has those of {@code format}. */
    private static ColumnDigest mergeColumns(Collection<OffsetAndMetadata> commits, EventFormat format) {
        return findNewestColumns(commits, format)
                .orElse(
                        parseCommits(commits).anyMatch(ResumePoints::isEmpty)
                                ? ColumnDigest.UNKNOWN
                                : createDigest(format));
    }

    private static Optional<ColumnDigest> findNewestColumns(Collection<OffsetAndMetadata> commits, EventFormat format) {
        long streamChecksum = createDigest(format).streamChecksum();
        return parseCommits(commits)
                .map(ResumePoints::findColumns)
                .filter(Objects::nonNull)
                .filter(columns -> columns.streamChecksum() == streamChecksum)
                .sorted(Comparator.comparingInt(ColumnDigest::columnCount)
                        .thenComparingLong(ColumnDigest::schemaVersion))
                .reduce((earlier, later) -> later.inheritHistory(earlier, true))
                .map(columns -> columns.withVerifiedColumns(BigInteger.ZERO));
    }

    private static Stream<ResumePoints> parseCommits(Collection<OffsetAndMetadata> commits) {
        return commits.stream().filter(Objects::nonNull).map(commit -> ResumePoints.parse(commit, ""));
    }

    private static ColumnDigest createDigest(EventFormat format) {
        return ColumnDigest.fromColumns(format.getStreamName(), format.getColumnNames(), 0);
    }

    boolean trustsOffsets() {
        return trustsOffsets;
    }

    Set<TopicPartition> getPartitions() {
        return Set.copyOf(pointsByPartition.keySet());
    }

    void removePartitions(Collection<TopicPartition> partitions) {
        pointsByPartition.keySet().removeAll(partitions);
        uncheckedPartitions.removeAll(partitions);
        unmarkedOffsets.keySet().removeAll(partitions);
    }

    /** Withdraws the progress above {@code end}, where Kafka has other records than those that were read. */
    void truncatePartition(TopicPartition partition, OffsetAndMetadata end) {
        unmarkedOffsets.computeIfPresent(partition, (_, offset) -> offset.offset() > end.offset() ? end : offset);
        Objects.requireNonNull(pointsByPartition.get(partition)).truncatePoints(end);
    }

    /** Withdraws all progress in the topics that have another id in {@code topicIds}, and returns their new offsets. */
    Map<TopicPartition, OffsetAndMetadata> restartReplacedTopics(Map<String, String> topicIds) {
        Map<TopicPartition, OffsetAndMetadata> rewindOffsets = new HashMap<>();
        pointsByPartition.replaceAll((partition, points) -> {
            String topicId = topicIds.getOrDefault(partition.topic(), points.getTopicId());
            if (topicId.equals(points.getTopicId())) {
                return points;
            }
            ResumePoints start = ResumePoints.createStart(topicId, 0);
            // The group is older than this topic, so it needs every other partition from offset 0 too.
            start.setPartitionCountIfUnknown(1);
            start.setColumns(points.findColumns());
            rewindOffsets.put(partition, start.createCommit());
            unmarkedOffsets.remove(partition);
            return start;
        });
        return rewindOffsets;
    }

    /**
     * Returns the partitions that must be read again, with the offset from which.
     *
     * @param lineage marked after the last assignment
     * @param completedOffsets every record below them was acknowledged before the mark
     * @throws IllegalStateException if it is unknown which records the cluster holds
     */
    Map<TopicPartition, OffsetAndMetadata> applyHistory(
            Lineage lineage, Map<TopicPartition, OffsetAndMetadata> completedOffsets) {
        // An acknowledgement since the previous mark can be from before the fork.
        boolean hasForked = previousMark != null && lineage.hasForkedSince(previousMark);
        String mark = lineage.getMark();
        Map<TopicPartition, OffsetAndMetadata> rewindOffsets = new HashMap<>();
        pointsByPartition.forEach((partition, points) -> {
            OffsetAndMetadata unmarkedOffset = unmarkedOffsets.get(partition);
            OffsetAndMetadata completed = completedOffsets.get(partition);
            if (unmarkedOffset != null) {
                if (lineage.hasForked() && !trustsOffsets) {
                    throw createUnknownOffsetError(partition);
                }
                points.addPoint(unmarkedOffset, mark);
            } else if (hasForked || uncheckedPartitions.contains(partition)) {
                boolean hasLostPoints = points.removeLostPoints(lineage);
                if (points.isEmpty()) {
                    throw createUnknownOffsetError(partition);
                } else if (hasLostPoints || hasForked) {
                    rewindOffsets.put(partition, points.createCommit());
                }
            } else if (completed != null) {
                points.addPoint(completed, mark);
            }
        });
        if (!rewindOffsets.isEmpty()) {
            // The records that are read again can be older than an added column.
            verifiedColumns = BigInteger.ZERO;
            updateStoredMasks(_ -> BigInteger.ZERO);
        }
        previousMark = mark;
        uncheckedPartitions.clear();
        unmarkedOffsets.clear();
        return rewindOffsets;
    }

    /**
     * Stores the columns with which the records below {@code nextOffsets} are about to be converted. Only those
     * partitions are checked, because another one may have been assigned after the batch's schema was confirmed.
     *
     * @throws IllegalStateException if the conversion would drop a field that the group has stored before
     */
    void recordColumns(
            String streamName,
            List<String> columnNames,
            long schemaVersion,
            Map<TopicPartition, OffsetAndMetadata> nextOffsets) {
        ColumnDigest current = ColumnDigest.fromColumns(streamName, columnNames, schemaVersion);
        pointsByPartition.forEach((partition, points) -> {
            ColumnDigest stored = points.findColumns();
            if (trustsOffsets
                    || stored == null
                    || stored.namesChecksum() == current.namesChecksum()
                    || !stored.hasColumnsMissingFrom(streamName, columnNames)) {
                ColumnDigest next = stored == null ? current : current.inheritHistory(stored, !trustsOffsets);
                points.setColumns(next);
                verifiedColumns = verifiedColumns.or(next.verifiedColumns());
                OffsetAndMetadata end = nextOffsets.get(partition);
                if (end != null && next.schemaVersion() > schemaVersion) {
                    lostVersionEndOffsets.put(partition, end.offset());
                }
            } else if (nextOffsets.containsKey(partition)) {
                throw new IllegalStateException(
                        ("the group has read %s with %s columns of stream %s, which differ from the cluster's, %s, because a restore has lost schema versions;"
                                        + " add the lost fields with `velocity schema apply`, and start the connector again. If none is missing, or to drop them, run all of the group's connectors once with --trust-offsets")
                                .formatted(partition, stored.columnCount(), streamName, columnNames));
            }
        });
        updateStoredMasks(verifiedColumns::or);
    }

    boolean isColumnVerified(int column) {
        return verifiedColumns.testBit(column);
    }

    /** Records that the cluster has validated a value of {@code column}. */
    void markColumnVerified(int column) {
        verifiedColumns = verifiedColumns.setBit(column);
        updateStoredMasks(verifiedColumns::or);
    }

    /** Returns how many columns the stream had when the group began. Later ones can collide with ignored members. */
    int getInitialColumnCount() {
        return pointsByPartition.values().stream()
                .map(ResumePoints::findColumns)
                .filter(Objects::nonNull)
                .mapToInt(ColumnDigest::initialColumnCount)
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    /**
     * Throws {@link IllegalStateException} if a lost schema version may have accepted the rejected record.
     *
     * @param hasVersionDecreased whether the cluster has lost a version with which this process has converted records
     */
    void requireNoLostVersion(
            TopicPartition partition, long offset, VelocityException rejection, boolean hasVersionDecreased) {
        if (hasVersionDecreased || offset < lostVersionEndOffsets.getOrDefault(partition, 0L)) {
            throw new IllegalStateException(
                    ("record %s@%s: %s. The group has read with a higher schema version than the cluster has, as after a restore;"
                                    + " run `velocity schema apply` with the latest schema, and start the connector again. If the cluster has that schema, run all of the group's connectors once with --trust-offsets")
                            .formatted(partition, offset, rejection.getMessage()));
        }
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

    private void updateStoredMasks(UnaryOperator<BigInteger> update) {
        for (ResumePoints points : pointsByPartition.values()) {
            ColumnDigest stored = points.findColumns();
            if (stored != null && ColumnDigest.isKnown(stored)) {
                points.setColumns(stored.withVerifiedColumns(update.apply(stored.verifiedColumns())));
            }
        }
    }

    private static IllegalStateException createUnknownOffsetError(TopicPartition partition) {
        return new IllegalStateException(
                ("the cluster was restored from a backup, has accepted data loss or is another cluster, and the group's offset of %s does not say which records it still holds;"
                                + " reset the group to a time before the lost interval (kafka-consumer-groups.sh --reset-offsets --to-datetime), and run the connector once with --trust-offsets")
                        .formatted(partition));
    }
}
