package com.nivaro.velocity.kafka;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/** Tells whether a consumer has read everything. Its lag is 0 at an open transaction too, whatever records follow. */
final class EndDetector {
    private final Consumer<byte[], byte[]> consumer;
    private final TopicAdmin admin;
    private final ConnectorLog log;

    /** Read once, when the lag first is 0, so that later transactions cannot postpone the end for ever. */
    private Map<TopicPartition, Long> highWatermarks = Map.of();

    private long seekCount;
    private boolean hasLoggedWait;

    EndDetector(Consumer<byte[], byte[]> consumer, TopicAdmin admin, ConnectorLog log) {
        this.consumer = consumer;
        this.admin = admin;
        this.log = log;
    }

    /** {@code currentSeekCount} changes with every assignment and seek, after which the watermarks are outdated. */
    boolean isAtEnd(Set<TopicPartition> partitions, long currentSeekCount) {
        // A negative lag is a position beyond the end, which the next poll reports.
        if (!partitions.stream()
                .allMatch(partition -> consumer.currentLag(partition).orElse(1) == 0)) {
            return false;
        }
        boolean isAtEnd;
        try {
            if (seekCount != currentSeekCount) {
                highWatermarks = TopicAdmin.getResult(admin.readHighWatermarks(partitions)).entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, end -> end.getValue().offset()));
                seekCount = currentSeekCount;
            }
            isAtEnd = partitions.stream()
                    .allMatch(partition -> consumer.position(partition) >= highWatermarks.getOrDefault(partition, 0L));
        } catch (RetriableException | LogTruncationException _) {
            return false;
        }
        if (!isAtEnd && !hasLoggedWait) {
            hasLoggedWait = true;
            log.writeLine("reading up to the offsets %s, which waits for any open transaction before them"
                    .formatted(highWatermarks));
        }
        return isAtEnd;
    }
}
