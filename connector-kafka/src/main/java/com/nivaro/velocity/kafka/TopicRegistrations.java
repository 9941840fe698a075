package com.nivaro.velocity.kafka;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Keeps the {@link TopicStart} of each topic in the cluster. See journal/bugs/kafka/kafka-offsets-deleted-with-their-topic.md. */
final class TopicRegistrations {
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(5);

    private final Destination destination;
    private final ConnectorLog log;
    private final Map<String, String> valuesByTopic = new HashMap<>();
    private long nextRenewalNanos = System.nanoTime();

    TopicRegistrations(Destination destination, ConnectorLog log) {
        this.destination = destination;
        this.log = log;
    }

    /**
     * Returns the start that the group has registered earlier, or otherwise registers and returns {@code proposed}.
     *
     * @param hasColumns whether the group has offsets in {@code topic}, and commits that record its columns
     * @throws VelocityException with {@code NOT_FOUND} if an earlier start may be lost, unless {@code hasColumns} or {@code isForced}
     */
    TopicStart registerTopic(String topic, TopicStart proposed, boolean hasColumns, boolean isForced) {
        String value = proposed.formatText();
        return waitForStart(topic, value, destination.registerTopic(topic, value, isForced), hasColumns || isForced);
    }

    /** Replaces the columns of {@code registered}, and returns the result. */
    TopicStart replaceColumns(String topic, TopicStart registered, ColumnDigest columns) {
        String value = new TopicStart(registered.topicId(), registered.timeMillis(), columns, registered.offsets())
                .formatText();
        return waitForStart(topic, value, destination.replaceTopic(topic, value), true);
    }

    private TopicStart waitForStart(
            String topic, String proposedValue, CompletableFuture<String> answer, boolean isOptional) {
        String value = proposedValue;
        try {
            value = answer.join();
        } catch (CompletionException failure) {
            if (!(failure.getCause() instanceof VelocityException refusal)) {
                throw failure;
            }
            if (!isOptional || refusal.getCode() != ErrorCode.NOT_FOUND) {
                throw refusal;
            }
            log.writeLine("the group is not registered for topic %s: %s".formatted(topic, refusal.getMessage()));
        }
        valuesByTopic.put(topic, value);
        return TopicStart.parse(value);
    }

    /**
     * Repeats the registrations without waiting, so that one that was refused is stored once the cluster takes it. None is forced, because
     * its columns can precede a field that a data loss has erased together with it.
     */
    void renewRegistrations() {
        if (System.nanoTime() - nextRenewalNanos >= 0) {
            nextRenewalNanos = System.nanoTime() + RENEWAL_INTERVAL.toNanos();
            valuesByTopic.forEach((topic, value) -> {
                var _ = destination.registerTopic(topic, value, false);
            });
        }
    }
}
