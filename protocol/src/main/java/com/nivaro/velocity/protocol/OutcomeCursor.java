package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A point in the outcome feed of one stream. Outcomes are numbered within a partition, and a new {@link Timeline} reuses
 * the numbers of lost ones. The cursor so has a count for each timeline that it has met. Histories can also part within a
 * timeline, so it has the {@linkplain FeedHistory.Mark marks} of each partition's last epochs too.
 *
 * @param countsByTimeline for each timeline, in the order of meeting them, how many outcomes of each partition have been
 *     consumed, inherited ones included; the counts share only their encoding with tokens
 * @param clusterId the cluster that is being read, and in which alone {@code marksByPartition} hold
 */
public record OutcomeCursor(
        String streamName,
        UUID clusterId,
        Map<UUID, Token> countsByTimeline,
        SortedMap<Integer, List<FeedHistory.Mark>> marksByPartition) {
    /** A null {@code text} is the start of the feed. */
    public static OutcomeCursor parse(@Nullable String text, String streamName, UUID clusterId) {
        if (text == null) {
            return create(streamName, clusterId, List.of(Token.of(clusterId, Map.of())), new TreeMap<>());
        }
        OpaqueText format = Stream.of(OpaqueText.EPOCH_OUTCOME_CURSOR, OpaqueText.FORKED_OUTCOME_CURSOR)
                .filter(candidate -> candidate.isFormatOf(text))
                .findFirst()
                .orElse(OpaqueText.OUTCOME_CURSOR);
        OutcomeCursor cursor = format.decode(
                text,
                in -> create(
                        in.readString(),
                        clusterId,
                        format == OpaqueText.OUTCOME_CURSOR ? List.of(Token.read(in)) : in.readList(Token::read),
                        format == OpaqueText.EPOCH_OUTCOME_CURSOR ? readMarks(in, clusterId) : new TreeMap<>()));
        if (!cursor.streamName.equals(streamName)) {
            throw new VelocityException(
                    ErrorCode.INVALID_TOKEN,
                    "the cursor belongs to stream '%s', expected '%s'".formatted(cursor.streamName, streamName));
        }
        return cursor;
    }

    /** Returns how many outcomes of {@code history} have been consumed. If that is uncertain, it returns fewer. */
    public long getConsumedCount(int partition, FeedHistory history) {
        List<Timeline> timelines = history.timelines();
        long consumedCount = 0;
        for (int index = 0; index < timelines.size(); index++) {
            Token counts = countsByTimeline.get(timelines.get(index).id());
            if (counts != null) {
                consumedCount =
                        Math.max(consumedCount, Math.min(counts.getOffset(partition), getEnd(timelines, index)));
            }
        }
        return history.getSharedCount(marksByPartition.getOrDefault(partition, List.of()), consumedCount);
    }

    /** Predicts {@link #getConsumedCount} before the timelines are known: the count in the newest one. */
    public long getExpectedCount(int partition) {
        return countsByTimeline.values().stream()
                .map(counts -> counts.getOffset(partition))
                .reduce(0L, (earlier, later) -> later > 0 ? later : earlier);
    }

    /** Returns the cursor after the next outcomes, of which {@code addedCounts} has the number by partition. */
    public OutcomeCursor advance(Map<Integer, Long> addedCounts, Map<Integer, FeedHistory> historyByPartition) {
        Map<UUID, Map<Integer, Long>> newCounts = new LinkedHashMap<>();
        countsByTimeline.forEach((id, counts) -> newCounts.put(id, counts.getOffsets()));
        SortedMap<Integer, List<FeedHistory.Mark>> newMarks = new TreeMap<>(marksByPartition);
        historyByPartition.forEach((partition, history) -> {
            long consumedCount = getConsumedCount(partition, history) + addedCounts.getOrDefault(partition, 0L);
            newMarks.put(partition, history.listMarks(consumedCount));
            List<Timeline> timelines = history.timelines();
            for (int index = 0; index < timelines.size(); index++) {
                Map<Integer, Long> counts =
                        newCounts.computeIfAbsent(timelines.get(index).id(), id -> new TreeMap<>());
                long count = Math.min(consumedCount, getEnd(timelines, index));
                // A later restore can bring more of an ended timeline back. The current one's count falls with a
                // rollback.
                if (index == timelines.size() - 1) {
                    counts.remove(partition);
                }
                if (count > 0) {
                    counts.merge(partition, count, Math::max);
                }
            }
        });
        List<Token> tokens = new ArrayList<>();
        newCounts.forEach((id, counts) -> tokens.add(Token.of(id, counts)));
        newMarks.values().removeIf(List::isEmpty);
        return create(streamName, clusterId, tokens, newMarks);
    }

    /** Returns this cursor as release 0.3.0 reads it. After accepted data loss, it can repeat more outcomes. */
    public OutcomeCursor withoutMarks() {
        return new OutcomeCursor(streamName, clusterId, countsByTimeline, new TreeMap<>());
    }

    /** Throws {@link ErrorCode#INVALID_TOKEN} unless the cursor comes from this cluster or from a relative of it. */
    public void requireCommonTimeline(Collection<FeedHistory> histories) {
        if (!countsByTimeline.containsKey(clusterId)
                && histories.stream()
                        .flatMap(history -> history.timelines().stream())
                        .map(Timeline::id)
                        .noneMatch(countsByTimeline::containsKey)) {
            throw new VelocityException(
                    ErrorCode.INVALID_TOKEN,
                    "the cursor comes from cluster %s, which shares no history with cluster %s"
                            .formatted(countsByTimeline.keySet(), clusterId));
        }
    }

    /** Uses the shortest format that holds the cursor. */
    @Override
    public String toString() {
        List<Token> counts = List.copyOf(countsByTimeline.values());
        OpaqueText plainFormat = counts.size() == 1 ? OpaqueText.OUTCOME_CURSOR : OpaqueText.FORKED_OUTCOME_CURSOR;
        OpaqueText format = marksByPartition.isEmpty() ? plainFormat : OpaqueText.EPOCH_OUTCOME_CURSOR;
        ByteWriter writer = format.beginEncoding().writeString(streamName);
        if (format == OpaqueText.OUTCOME_CURSOR) {
            counts.get(0).write(writer);
        } else {
            writer.writeList(counts, Token::write);
        }
        if (format == OpaqueText.EPOCH_OUTCOME_CURSOR) {
            writeMarks(writer);
        }
        return format.endEncoding(writer);
    }

    /** Each mark is written as its difference from the previous one. */
    private void writeMarks(ByteWriter writer) {
        Timeline.writeId(clusterId, writer).writeVarLong(marksByPartition.size());
        marksByPartition.forEach((partition, marks) -> {
            writer.writeVarLong(partition).writeVarLong(marks.size());
            FeedHistory.Mark previous = new FeedHistory.Mark(0, 0);
            for (FeedHistory.Mark mark : marks) {
                writer.writeVarLong(mark.firstOffset() - previous.firstOffset());
                writer.writeVarLong(mark.count() - previous.count());
                previous = mark;
            }
        });
    }

    /** A restored cluster uses offsets again, so it gets no marks. Its timeline shows what it has kept. */
    private static SortedMap<Integer, List<FeedHistory.Mark>> readMarks(ByteReader reader, UUID clusterId) {
        UUID markedClusterId = Timeline.readId(reader);
        SortedMap<Integer, List<FeedHistory.Mark>> marksByPartition = new TreeMap<>();
        for (int partitionCount = reader.readCount(); partitionCount > 0; partitionCount--) {
            int partition = reader.readVarInt();
            List<FeedHistory.Mark> marks = new ArrayList<>();
            FeedHistory.Mark mark = new FeedHistory.Mark(0, 0);
            for (int markCount = reader.readCount(); markCount > 0; markCount--) {
                mark = new FeedHistory.Mark(
                        mark.firstOffset() + reader.readCounter(), mark.count() + reader.readCounter());
                if (mark.firstOffset() < 0 || mark.count() < 0) {
                    throw new MalformedDataException("%s exceeds 63 bits".formatted(mark));
                }
                marks.add(mark);
            }
            marksByPartition.put(partition, marks);
        }
        return markedClusterId.equals(clusterId) ? marksByPartition : new TreeMap<>();
    }

    private static OutcomeCursor create(
            String streamName,
            UUID clusterId,
            List<Token> counts,
            SortedMap<Integer, List<FeedHistory.Mark>> marksByPartition) {
        Map<UUID, Token> countsByTimeline = new LinkedHashMap<>();
        counts.forEach(token -> countsByTimeline.put(token.getClusterId(), token));
        return new OutcomeCursor(streamName, clusterId, countsByTimeline, marksByPartition);
    }

    private static long getEnd(List<Timeline> timelines, int index) {
        return index + 1 < timelines.size() ? timelines.get(index + 1).inheritedCount() : Long.MAX_VALUE;
    }
}
