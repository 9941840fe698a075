package com.nivaro.velocity.processor.change;

import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.SchemaProgress;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Tells whether a backfill can find all events of a window. Each method takes a stream as the next version declares it.
 *
 * @param partitions the stored data; if it is empty, the worst case is assumed
 * @param formerRetentions for that case, the shortest retention that each stream has had
 */
record DeletedEvents(
        Schema before, List<SchemaProgress> partitions, ToLongFunction<StreamDefinition> formerRetentions) {
    /** The time from a check until the partitions have the version. */
    private static final long CHANGE_MILLIS = 1000;

    /** The retention that serves counts too, because it deletes events until the switch. */
    boolean exceedsRetention(TimeWindow window, StreamDefinition declared) {
        return exceedsMillis(window, declared.retentionMillis())
                || exceedsMillis(window, before.getStreams().get(declared.id()).retentionMillis());
    }

    /** Returns whether {@code window} covers a time up to which any retention has deleted events. */
    boolean coversDeletedEvents(TimeWindow window, StreamDefinition declared) {
        if (partitions.isEmpty()) {
            return exceedsMillis(window, formerRetentions.applyAsLong(declared));
        }
        return partitions.stream()
                .filter(partition -> partition.purgedStreamIds().contains(declared.id()))
                .anyMatch(partition -> {
                    if (declared.id() >= partition.expiries().size()) {
                        return true;
                    }
                    SchemaProgress.Expiry expiry = partition.expiries().get(declared.id());
                    return window.getCutoff(expiry.asOf()) < expiry.expiredTime();
                });
    }

    /**
     * Returns whether {@code window} may cover an erased event, which a secondary key counts and a backfill omits. Only the
     * partitions' reports tell, and one of release 0.4.0 cannot rule it out.
     */
    boolean coversErasedEvents(TimeWindow window, KeyDefinition key) {
        int streamId = key.streamId();
        return key.isSecondary()
                && partitions.stream()
                        .filter(partition -> streamId < partition.expiries().size())
                        .anyMatch(partition -> {
                            if (partition.erasedTimes().isEmpty()) {
                                return true;
                            }
                            long erasedTime = partition.erasedTimes().get(streamId);
                            return erasedTime != SchemaProgress.NO_ERASURE
                                    && erasedTime
                                            > window.getCutoff(partition
                                                    .expiries()
                                                    .get(streamId)
                                                    .asOf());
                        });
    }

    /** Allows 1 ms per event of a partition, less the time by which a backfill delays deletion. */
    boolean mayDeleteBeforeBackfillEnds(StreamDefinition declared) {
        int streamId = declared.id();
        return partitions.isEmpty()
                || partitions.stream().anyMatch(partition -> {
                    if (streamId >= partition.expiries().size()) {
                        return partition.purgedStreamIds().contains(streamId);
                    }
                    SchemaProgress.Expiry expiry = partition.expiries().get(streamId);
                    long backfillMillis = CHANGE_MILLIS
                            + Math.max(
                                    0,
                                    partition.streams().get(streamId).eventCount()
                                            - PartitionWindows.MAX_BACKFILL_DELAY_MILLIS);
                    return expiry.earliestTime() <= expiry.expiredTime() + backfillMillis;
                });
    }

    private static boolean exceedsMillis(TimeWindow window, long retentionMillis) {
        long edgeMillis = window instanceof TimeWindow.Sliding sliding ? sliding.resolutionMillis() - 1 : 0;
        return retentionMillis != StreamDefinition.NO_RETENTION
                && window.getTypicalLengthMillis() > retentionMillis - edgeMillis;
    }
}
