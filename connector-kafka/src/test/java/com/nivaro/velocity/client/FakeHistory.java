package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.LostOffsets;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** The history of a cluster with one partition, in which only marks take offsets. */
public final class FakeHistory {
    private final List<Timeline> timelines = new ArrayList<>(List.of(new Timeline(new UUID(1, 0), 0)));
    private final Map<String, String> registrations = new HashMap<>();
    private long offset;

    /** Returns the lineage of another cluster, which has a partition at each of {@code offsets}. */
    public static Lineage createLineage(LongStream offsets) {
        List<Timeline> otherTimelines = List.of(new Timeline(new UUID(2, 0), 0));
        return new Lineage(offsets.mapToObj(each -> new Lineage.Partition(each, otherTimelines, LostOffsets.NONE))
                .toList());
    }

    public Lineage markHistory() {
        return new Lineage(List.of(new Lineage.Partition(++offset, List.copyOf(timelines), LostOffsets.NONE)));
    }

    /** See {@link VelocityClient#registerSourceAsync}. */
    public CompletableFuture<String> registerSource(String name, String value, boolean isForced) {
        return isForced || timelines.size() == 1 || registrations.containsKey(name)
                ? CompletableFuture.completedFuture(registrations.computeIfAbsent(name, _ -> value))
                : CompletableFuture.failedFuture(new VelocityException(ErrorCode.NOT_FOUND, "restored"));
    }

    /** See {@link VelocityClient#replaceSourceAsync}. */
    public CompletableFuture<String> replaceSource(String name, String value) {
        registrations.remove(name);
        return registerSource(name, value, true);
    }

    public long getOffset() {
        return offset;
    }

    /** Continues as a new cluster, which has never lost anything. */
    public void replaceCluster() {
        offset = 0;
        registrations.clear();
        timelines.clear();
        timelines.add(new Timeline(new UUID(3, 0), 0));
    }

    /** Loses everything after {@code keptOffset}, and every registration. */
    public void forkHistory(long keptOffset) {
        offset = keptOffset;
        registrations.clear();
        timelines.add(new Timeline(new UUID(1, timelines.size()), keptOffset));
    }
}
