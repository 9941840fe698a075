package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;

/** The history of a cluster with one partition, in which only marks take offsets. */
public final class FakeHistory {
    private final List<Timeline> timelines = new ArrayList<>(List.of(new Timeline(new UUID(1, 0), 0)));
    private long offset;

    /** Returns the lineage of another cluster, which has a partition at each of {@code offsets}. */
    public static Lineage createLineage(LongStream offsets) {
        List<Timeline> otherTimelines = List.of(new Timeline(new UUID(2, 0), 0));
        return new Lineage(offsets.mapToObj(each -> new Lineage.Partition(each, otherTimelines))
                .toList());
    }

    public Lineage markHistory() {
        return new Lineage(List.of(new Lineage.Partition(++offset, List.copyOf(timelines))));
    }

    public long getOffset() {
        return offset;
    }

    /** Loses everything after {@code keptOffset}. */
    public void forkHistory(long keptOffset) {
        offset = keptOffset;
        timelines.add(new Timeline(new UUID(1, timelines.size()), keptOffset));
    }
}
