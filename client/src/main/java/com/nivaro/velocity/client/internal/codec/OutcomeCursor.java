package com.nivaro.velocity.client.internal.codec;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.OpaqueText;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A point in the outcome feed of one stream. Outcomes are numbered within a partition, and a new {@link Timeline} reuses
 * the numbers of lost ones. The cursor so has a count for each timeline that it has met.
 *
 * @param countsByTimeline for each timeline, in the order of meeting them, how many outcomes of each partition have been
 *     consumed, inherited ones included; the counts share only their encoding with tokens
 */
public record OutcomeCursor(String streamName, Map<UUID, Token> countsByTimeline) {
    /** A null {@code text} is the start of the feed. */
    public static OutcomeCursor parse(@Nullable String text, String streamName, UUID clusterId) {
        if (text == null) {
            return create(streamName, List.of(Token.of(clusterId, Map.of())));
        }
        OutcomeCursor cursor = OpaqueText.FORKED_OUTCOME_CURSOR.isFormatOf(text)
                ? OpaqueText.FORKED_OUTCOME_CURSOR.decode(text, in -> create(in.readString(), in.readList(Token::read)))
                : OpaqueText.OUTCOME_CURSOR.decode(text, in -> create(in.readString(), List.of(Token.read(in))));
        if (!cursor.streamName.equals(streamName)) {
            throw new VelocityException(
                    ErrorCode.INVALID_TOKEN,
                    "the cursor belongs to stream '%s', expected '%s'".formatted(cursor.streamName, streamName));
        }
        return cursor;
    }

    /** Returns how many outcomes of the history that {@code timelines} describe have been consumed. */
    public long getConsumedCount(int partition, List<Timeline> timelines) {
        long consumedCount = 0;
        for (int index = 0; index < timelines.size(); index++) {
            Token counts = countsByTimeline.get(timelines.get(index).id());
            if (counts != null) {
                consumedCount =
                        Math.max(consumedCount, Math.min(counts.getOffset(partition), getEnd(timelines, index)));
            }
        }
        return consumedCount;
    }

    /** Predicts {@link #getConsumedCount} before the timelines are known: the count in the newest one. */
    public long getExpectedCount(int partition) {
        return countsByTimeline.values().stream()
                .map(counts -> counts.getOffset(partition))
                .reduce(0L, (earlier, later) -> later > 0 ? later : earlier);
    }

    /** Returns the cursor after the next outcomes, of which {@code addedCounts} has the number by partition. */
    public OutcomeCursor advance(Map<Integer, Long> addedCounts, Map<Integer, List<Timeline>> timelinesByPartition) {
        Map<UUID, Map<Integer, Long>> newCounts = new LinkedHashMap<>();
        countsByTimeline.forEach((id, counts) -> newCounts.put(id, counts.getOffsets()));
        timelinesByPartition.forEach((partition, timelines) -> {
            long consumedCount = getConsumedCount(partition, timelines) + addedCounts.getOrDefault(partition, 0L);
            for (int index = 0; index < timelines.size(); index++) {
                Map<Integer, Long> counts =
                        newCounts.computeIfAbsent(timelines.get(index).id(), id -> new TreeMap<>());
                long count = Math.min(consumedCount, getEnd(timelines, index));
                // A count never falls, because a later restore can bring more of its timeline back.
                if (count > 0) {
                    counts.merge(partition, count, Math::max);
                }
            }
        });
        List<Token> tokens = new ArrayList<>();
        newCounts.forEach((id, counts) -> tokens.add(Token.of(id, counts)));
        return create(streamName, tokens);
    }

    /** Throws {@link ErrorCode#INVALID_TOKEN} unless the cursor comes from this cluster or from a relative of it. */
    public void requireCommonTimeline(UUID clusterId, Collection<List<Timeline>> timelines) {
        if (!countsByTimeline.containsKey(clusterId)
                && timelines.stream()
                        .flatMap(List::stream)
                        .map(Timeline::id)
                        .noneMatch(countsByTimeline::containsKey)) {
            throw new VelocityException(
                    ErrorCode.INVALID_TOKEN,
                    "the cursor comes from cluster %s, which shares no history with cluster %s"
                            .formatted(countsByTimeline.keySet(), clusterId));
        }
    }

    /** Uses the shorter format for as long as there is one timeline. */
    @Override
    public String toString() {
        List<Token> counts = List.copyOf(countsByTimeline.values());
        OpaqueText format = counts.size() == 1 ? OpaqueText.OUTCOME_CURSOR : OpaqueText.FORKED_OUTCOME_CURSOR;
        ByteWriter writer = format.beginEncoding().writeString(streamName);
        if (counts.size() == 1) {
            counts.get(0).write(writer);
        } else {
            writer.writeList(counts, Token::write);
        }
        return format.endEncoding(writer);
    }

    private static OutcomeCursor create(String streamName, List<Token> counts) {
        Map<UUID, Token> countsByTimeline = new LinkedHashMap<>();
        counts.forEach(token -> countsByTimeline.put(token.getClusterId(), token));
        return new OutcomeCursor(streamName, countsByTimeline);
    }

    private static long getEnd(List<Timeline> timelines, int index) {
        return index + 1 < timelines.size() ? timelines.get(index + 1).inheritedCount() : Long.MAX_VALUE;
    }
}
