package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.storage.history.segment.RowFilter;
import com.nivaro.velocity.storage.history.segment.Segment;
import com.nivaro.velocity.storage.history.segment.SegmentKind;
import com.nivaro.velocity.storage.history.segment.SegmentStore;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Removes expired events and outcomes from the segments that {@link SegmentExpiry} selects, one segment per step ({@code
 * journal/bugs/retention/expired-events-beside-newer-ones.md}). One thread prepares steps at a time.
 */
final class EventCompaction {
    private final HistoryStore store;
    private final SegmentStore segments;
    private final HistoryResources resources;
    private final SuccessorFiles successors;

    /** Those of the last checkpoint that this instance has seen committed. */
    private volatile SegmentExpiry rules = new SegmentExpiry(RecordExpiry.NONE);

    /** The last committed search of each permanent segment. */
    private final Map<Long, ExpiredOutcomeFilter> outcomeFiltersBySegmentId = new ConcurrentHashMap<>();

    EventCompaction(HistoryStore store, SegmentStore segments, HistoryResources resources, SuccessorFiles successors) {
        this.successors = successors;
        this.store = store;
        this.segments = segments;
        this.resources = resources;
    }

    void setRules(SegmentExpiry committedRules) {
        rules = committedRules;
    }

    /** Returns null if no step is due, or the previous one has not been closed. */
    @Nullable
    HistoryUpdate prepareStep() throws IOException {
        SegmentExpiry currentRules = rules;
        Segment source = successors.getPendingName() != null
                ? null
                : segments.getState().segments().stream()
                        .filter(segment -> isDue(segment, currentRules))
                        .findFirst()
                        .orElse(null);
        if (source == null) {
            return null;
        }
        BlockFile target = successors.reserveFile(source.file());
        RowFilter filter = source.kind() == SegmentKind.PERMANENT
                ? new ExpiredOutcomeFilter(currentRules.expiry())
                : new ExpiredEventFilter(currentRules.expiry().getStream(source.streamId()));

        try {
            return new Replacement(
                    source,
                    segments.rewriteSegment(source, target, filter, resources.mergePacer, store::isClosed),
                    filter,
                    target);
        } catch (IOException | RuntimeException failure) {
            successors.releaseFile(target);
            throw failure;
        }
    }

    private boolean isDue(Segment segment, SegmentExpiry currentRules) {
        if (!segment.isSealed() || !currentRules.mayHaveExpiredOutcomes(segment)) {
            return currentRules.shouldRewrite(segment);
        }
        ExpiredOutcomeFilter lastFilter = outcomeFiltersBySegmentId.get(segment.id());
        return lastFilter == null || lastFilter.hasOverdueRecord(currentRules.expiry());
    }

    private final class Replacement implements HistoryUpdate {
        private final Segment source;
        private final Segment result;
        private final RowFilter filter;
        private final BlockFile target;

        Replacement(Segment source, Segment result, RowFilter filter, BlockFile target) {
            this.target = target;
            this.source = source;
            this.result = result;
            this.filter = filter;
        }

        /** Has no effect if a checkpoint has dropped or marked the source meanwhile. */
        @Override
        public void applyUpdate(Committer committer) throws IOException {
            store.replaceSegment(source, result, committer);
            if (filter instanceof ExpiredOutcomeFilter outcomeFilter) {
                outcomeFiltersBySegmentId.put(source.id(), outcomeFilter);
            }
        }

        @Override
        public void close() {
            successors.releaseFile(target);
        }
    }
}
