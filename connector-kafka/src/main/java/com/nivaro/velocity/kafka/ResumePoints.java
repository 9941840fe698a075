package com.nivaro.velocity.kafka;

import com.nivaro.velocity.client.Lineage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * The offsets of one Kafka partition at which the connector can resume, stored in the metadata of its committed offset.
 * The cluster holds every record below a point's offset as long as its history contains the point's mark. The points
 * thin out with age, so that a restore repeats records in proportion to those that it lost.
 */
final class ResumePoints {
    /** The mark of the offset at which the group started, which every history contains. */
    static final String START_MARK = "start";

    private static final String FORMAT = "velocity1";
    private static final Pattern METADATA = Pattern.compile(FORMAT + "( [0-9]{1,18}:[\\w-]+)++");
    private static final int MAX_POINT_COUNT = 16;

    /** Half of the default of the brokers' {@code offset.metadata.max.bytes}. */
    private static final int MAX_METADATA_LENGTH = 2_048;

    /** By rising offset. */
    private final List<Point> points = new ArrayList<>();

    private record Point(long offset, String mark) {}

    /** Returns no point for metadata that something else has written. */
    static ResumePoints parse(String metadata) {
        ResumePoints result = new ResumePoints();
        if (METADATA.matcher(metadata).matches()) {
            for (String point : metadata.substring(FORMAT.length() + 1).split(" ", -1)) {
                String[] parts = point.split(":", 2);
                result.points.add(new Point(Long.parseLong(parts[0]), parts[1]));
            }
        }
        return result;
    }

    boolean isEmpty() {
        return points.isEmpty();
    }

    long getOffset() {
        return points.getLast().offset();
    }

    /** Does nothing unless {@code offset} is above the last one, whose older mark survives more restores. */
    void addPoint(long offset, String mark) {
        if (points.isEmpty() || offset > getOffset()) {
            points.add(new Point(offset, mark));
        }
        while (points.size() > MAX_POINT_COUNT
                || (points.size() > 2 && formatMetadata().length() > MAX_METADATA_LENGTH)) {
            points.remove((int) IntStream.range(1, points.size() - 1)
                    .boxed()
                    .min(Comparator.comparingDouble(this::computeRemovalCost))
                    .orElseThrow());
        }
    }

    /** Removes the points whose records {@code lineage} may lack, and returns whether there was one. */
    boolean removeLostPoints(Lineage lineage) {
        return points.removeIf(point -> !point.mark().equals(START_MARK) && !lineage.contains(point.mark()));
    }

    OffsetAndMetadata createCommit() {
        return new OffsetAndMetadata(getOffset(), formatMetadata());
    }

    /** The gap that a removal leaves, relative to its distance from the newest point. */
    private double computeRemovalCost(int index) {
        long gapEnd = points.get(index + 1).offset();
        return (gapEnd - points.get(index - 1).offset()) / (getOffset() - gapEnd + 1.0);
    }

    private String formatMetadata() {
        return points.stream()
                .map(point -> " " + point.offset() + ":" + point.mark())
                .collect(Collectors.joining("", FORMAT, ""));
    }
}
