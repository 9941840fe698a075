package com.nivaro.velocity.kafka;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How a consumer group began to read a topic. The cluster stores it, because the brokers can delete the group's offsets.
 *
 * @param timeMillis tells a stored start from a proposed one that is otherwise equal
 * @param columns those of the group at the registration, which can name a field that only an earlier cluster had
 * @param offsets by partition; the group needs no record below them
 */
record TopicStart(String topicId, long timeMillis, ColumnDigest columns, List<Long> offsets) {
    /** Keeps the text within one request. A further partition counts as added later. */
    private static final int MAX_PARTITION_COUNT = 3_000;

    TopicStart {
        offsets = offsets.stream().limit(MAX_PARTITION_COUNT).toList();
    }

    static TopicStart parse(String text) {
        String[] parts = text.split(" ", -1);
        return new TopicStart(
                parts[0],
                Long.parseLong(parts[1]),
                ColumnDigest.parse(parts[2]),
                Stream.of(parts).skip(3).map(Long::valueOf).toList());
    }

    String formatText() {
        return offsets.stream()
                .map(offset -> " " + offset)
                .collect(Collectors.joining("", topicId + " " + timeMillis + " " + columns.formatText(), ""));
    }

    /** Returns whether the group began before {@code partition} of the topic {@code currentTopicId} existed. */
    boolean precedesPartition(String currentTopicId, int partition) {
        return !topicId.equals(currentTopicId) || partition >= offsets.size();
    }

    /** Returns the partitions that both starts have, and in which {@code later} would skip records. */
    List<Integer> listPartitionsBehind(TopicStart later) {
        return IntStream.range(0, later.offsets.size())
                .filter(partition -> !precedesPartition(later.topicId, partition)
                        && offsets.get(partition) < later.offsets.get(partition))
                .boxed()
                .toList();
    }
}
