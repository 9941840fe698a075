package com.nivaro.velocity.kafka;

import com.nivaro.velocity.client.Lineage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of one Kafka partition at which the connector can resume, stored in the metadata of its committed offset.
 * The cluster holds every record below a point's offset as long as its history contains the point's mark. The points
 * thin out with age, so that a restore repeats records in proportion to those that it lost. The topic id and the leader
 * epoch tell whether the offsets still name the same records.
 */
final class ResumePoints {
    /** The mark of the offset at which the group started, which every history contains. */
    static final String START_MARK = "start";

    private static final String FORMAT = "velocity2";

    private static final Pattern METADATA = Pattern.compile(FORMAT
            + " (?<topicId>[\\w-]+)(?:/(?<partitionCount>[0-9]{1,9}))?(?:/(?<columns>" + ColumnDigest.PATTERN
            + "))?(?<points>(?: [0-9]{1,18}:" + PackedMarks.PREFIX + "?[\\w-]+)++)");

    private static final int MAX_POINT_COUNT = 16;

    /** The default of the brokers' {@code offset.metadata.max.bytes}. */
    private static final int BROKER_METADATA_LIMIT = 4_096;

    /** Only the oldest and the newest point are kept beyond this. */
    private static final int MAX_METADATA_LENGTH = BROKER_METADATA_LIMIT / 2;

    /** By rising offset. */
    private final List<Point> points = new ArrayList<>();

    private final String topicId;

    /** Of the last record that was read. It also serves earlier points, which a truncation cannot reach before it. */
    private Optional<Integer> leaderEpoch = Optional.empty();

    /** Of the topic when the group began to read this partition, or 0 if that is unknown. */
    private int partitionCount;

    private @Nullable ColumnDigest columns;

    /** {@code mark} is a result of {@link PackedMarks#packMark}. */
    private record Point(long offset, String mark) {
        boolean isLost(Lineage lineage) {
            return !mark.equals(START_MARK) && !lineage.contains(PackedMarks.unpackMark(mark));
        }
    }

    ResumePoints(String topicId) {
        this.topicId = topicId;
    }

    static ResumePoints createStart(String topicId, long offset) {
        ResumePoints result = new ResumePoints(topicId);
        result.addPoint(new OffsetAndMetadata(offset), START_MARK);
        return result;
    }

    /** Returns no point for an offset that something else has committed. */
    static ResumePoints parse(OffsetAndMetadata committed, String defaultTopicId) {
        Matcher metadata = METADATA.matcher(committed.metadata());
        if (!metadata.matches()) {
            return new ResumePoints(defaultTopicId);
        }
        ResumePoints result = new ResumePoints(metadata.group("topicId"));
        for (String point : metadata.group("points").substring(1).split(" ", -1)) {
            String[] parts = point.split(":", 2);
            result.points.add(new Point(Long.parseLong(parts[0]), parts[1]));
        }
        result.partitionCount = Integer.parseInt(Objects.requireNonNullElse(metadata.group("partitionCount"), "0"));
        String columnsText = metadata.group("columns");
        result.columns = columnsText == null ? null : ColumnDigest.parse(columnsText);
        result.leaderEpoch = committed.leaderEpoch();
        return result.getOffset() == committed.offset() ? result : new ResumePoints(defaultTopicId);
    }

    /** Returns whether {@code committed} has neither a topic id nor a leader epoch, because release 0.2.0 wrote it. */
    static boolean isV020Format(OffsetAndMetadata committed) {
        return committed.metadata().startsWith("velocity1 ");
    }

    String getTopicId() {
        return topicId;
    }

    void setPartitionCountIfUnknown(int currentCount) {
        partitionCount = partitionCount == 0 ? currentCount : partitionCount;
    }

    /** Returns whether the group read this topic, or an earlier one of its name, before {@code partition} existed. */
    boolean precedesPartition(String currentTopicId, int partition) {
        return !topicId.equals(currentTopicId) || (partitionCount > 0 && partition >= partitionCount);
    }

    /** Returns the columns of the newest schema that the group has used, or null if it has converted no record. */
    @Nullable
    ColumnDigest findColumns() {
        return columns;
    }

    void setColumns(@Nullable ColumnDigest newColumns) {
        columns = newColumns;
    }

    boolean isEmpty() {
        return points.isEmpty();
    }

    long getOffset() {
        return points.getLast().offset();
    }

    /** Does nothing unless {@code offset} is above the last one, whose older mark survives more restores. */
    void addPoint(OffsetAndMetadata offset, String mark) {
        if (points.isEmpty() || offset.offset() > getOffset()) {
            points.add(new Point(offset.offset(), PackedMarks.packMark(mark)));
            leaderEpoch = offset.leaderEpoch();
        }
        while (points.size() > MAX_POINT_COUNT
                || (points.size() > 2 && formatMetadata(points).length() > MAX_METADATA_LENGTH)) {
            points.remove((int) IntStream.range(1, points.size() - 1)
                    .boxed()
                    .min(Comparator.comparingDouble(this::computeRemovalCost))
                    .orElseThrow());
        }
        // If even one point exceeds the default limit, the operator has had to raise it.
        if (points.size() == 2
                && formatMetadata(points).length() > BROKER_METADATA_LIMIT
                && formatMetadata(points.subList(1, 2)).length() <= BROKER_METADATA_LIMIT) {
            points.removeFirst();
        }
    }

    /** Replaces the points above {@code end} with one at it, because their offsets now name other records. */
    void truncatePoints(OffsetAndMetadata end) {
        points.stream()
                .filter(point -> point.offset() > end.offset())
                .findFirst()
                .ifPresent(firstRemoved -> {
                    points.removeIf(point -> point.offset() > end.offset());
                    addPoint(end, PackedMarks.unpackMark(firstRemoved.mark()));
                    leaderEpoch = end.leaderEpoch();
                });
    }

    /** Removes the points whose records {@code lineage} may lack, and returns whether there was one. */
    boolean removeLostPoints(Lineage lineage) {
        return points.removeIf(point -> point.isLost(lineage));
    }

    OffsetAndMetadata createCommit() {
        return new OffsetAndMetadata(getOffset(), leaderEpoch, formatMetadata(points));
    }

    /** The gap that a removal leaves, relative to its distance from the newest point. */
    private double computeRemovalCost(int index) {
        long gapEnd = points.get(index + 1).offset();
        return (gapEnd - points.get(index - 1).offset()) / (getOffset() - gapEnd + 1.0);
    }

    private String formatMetadata(List<Point> selectedPoints) {
        String header =
                FORMAT + " " + topicId + "/" + partitionCount + (columns == null ? "" : "/" + columns.formatText());
        return selectedPoints.stream()
                .map(point -> " " + point.offset() + ":" + point.mark())
                .collect(Collectors.joining("", header, ""));
    }
}
