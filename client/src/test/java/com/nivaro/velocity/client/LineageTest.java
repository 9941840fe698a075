package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.FeedHistory;
import com.nivaro.velocity.protocol.LostOffsets;
import com.nivaro.velocity.protocol.OutcomeCursor;
import com.nivaro.velocity.protocol.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** Cursors and marks against a model of one partition, whose history forks at random. */
final class LineageTest {
    private static final String STREAM = "transactions";

    /** {@code items} are unique across all histories. */
    private record History(List<Timeline> timelines, List<Long> items) {
        History fork(Random random) {
            int keptCount = random.nextInt(items.size() + 1);
            List<Timeline> kept = new ArrayList<>(timelines);
            kept.subList(1, kept.size()).removeIf(timeline -> timeline.inheritedCount() > keptCount);
            kept.add(new Timeline(new UUID(random.nextLong(), random.nextLong()), keptCount));
            return new History(kept, new ArrayList<>(items.subList(0, keptCount)));
        }
    }

    @Test
    void deliversEveryOutcomeOnceThroughForksOfAnyEarlierHistory() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            List<History> histories = createFirstHistory();
            Set<Long> consumed = new HashSet<>();
            String text = null;
            for (int step = 0; step < 30; step++) {
                History history = extendHistory(histories, random);
                OutcomeCursor cursor = OutcomeCursor.parse(
                        text, STREAM, history.timelines.get(0).id());
                FeedHistory feed = new FeedHistory(history.timelines, List.of());
                int start = (int) cursor.getConsumedCount(0, feed);
                assertThat(consumed).as("seed=%s", seed).containsAll(history.items.subList(0, start));
                List<Long> page =
                        history.items.subList(start, Math.min(start + random.nextInt(6), history.items.size()));
                page.forEach(item -> assertThat(consumed.add(item)).isTrue());
                text = cursor.advance(Map.of(0, (long) page.size()), Map.of(0, feed))
                        .toString();
            }
        }
    }

    @Test
    void containsExactlyTheMarksThatTheHistoryHasKept() {
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            List<History> histories = createFirstHistory();
            Map<String, Long> itemByMark = new HashMap<>();
            Map<String, History> historyByMark = new HashMap<>();
            for (int step = 0; step < 20; step++) {
                History history = extendHistory(histories, random);
                Lineage lineage = new Lineage(
                        List.of(new Lineage.Partition(history.items.size(), history.timelines, LostOffsets.NONE)));
                itemByMark.forEach(
                        (mark, item) -> assertThat(lineage.contains(mark)).isEqualTo(history.items.contains(item)));
                historyByMark.forEach((mark, marked) ->
                        assertThat(lineage.hasForkedSince(mark)).isEqualTo(!marked.equals(history)));
                itemByMark.put(lineage.getMark(), history.items.get(history.items.size() - 1));
                historyByMark.put(lineage.getMark(), history);
            }
        }
    }

    @Test
    void containsNoMarkThatARollbackHasTaken() {
        List<Timeline> timelines = List.of(new Timeline(new UUID(1, 2), 0));
        LongFunction<String> markAt =
                offset -> new Lineage(List.of(new Lineage.Partition(offset, timelines, LostOffsets.NONE))).getMark();
        LostOffsets gap = new LostOffsets(List.of(new LostOffsets.Range(5, 1L << 30)));
        Lineage lineage = new Lineage(List.of(new Lineage.Partition(1L << 30, timelines, gap)));

        assertThat(lineage.contains(markAt.apply(5))).isTrue();
        assertThat(lineage.contains(markAt.apply(6))).isFalse();
        assertThat(lineage.hasForkedSince(markAt.apply(6))).isTrue();
    }

    @Test
    void reportsAForkForARestartAfterAMarkButNotForAnElection() {
        List<Timeline> timelines = List.of(new Timeline(new UUID(1, 2), 0));
        LongFunction<String> markAt =
                offset -> new Lineage(List.of(new Lineage.Partition(offset, timelines, LostOffsets.NONE))).getMark();
        LostOffsets gaps = new LostOffsets(List.of(
                new LostOffsets.Range(5, 1L << 31), new LostOffsets.Range((1L << 31) + 5, (1L << 31) + (1L << 20))));
        Lineage lineage = new Lineage(List.of(new Lineage.Partition(1L << 32, timelines, gaps)));

        assertThat(lineage.hasForkedSince(markAt.apply(4))).isTrue();
        assertThat(lineage.hasForkedSince(markAt.apply(5))).isTrue();
        assertThat(lineage.hasForkedSince(markAt.apply(1L << 31))).isFalse();
    }

    @Test
    void refusesTheCursorOfAnUnrelatedCluster() {
        UUID clusterId = new UUID(3, 4);
        OutcomeCursor cursor = OutcomeCursor.parse(
                OutcomeCursor.parse(null, STREAM, new UUID(1, 2)).toString(), STREAM, clusterId);
        assertThatThrownBy(() -> cursor.requireCommonTimeline(
                        List.of(new FeedHistory(List.of(new Timeline(clusterId, 0)), List.of()))))
                .hasMessageContaining("shares no history");
    }

    private static List<History> createFirstHistory() {
        return new ArrayList<>(List.of(new History(List.of(new Timeline(new UUID(1, 2), 0)), new ArrayList<>())));
    }

    private static History extendHistory(List<History> histories, Random random) {
        if (random.nextInt(3) == 0) {
            histories.add(histories.get(random.nextInt(histories.size())).fork(random));
        }
        History history = histories.get(histories.size() - 1);
        random.longs(1 + random.nextInt(5)).forEach(history.items::add);
        return history;
    }
}
