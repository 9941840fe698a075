package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.storage.history.segment.Segment;
import com.nivaro.velocity.storage.history.segment.SegmentStore;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Removes expired events from the segments that {@link SegmentExpiry#shouldRewrite}, one segment per step ({@code
 * journal/expired-events-beside-newer-ones.md}). One thread prepares steps at a time.
 */
final class EventCompaction {
    private final HistoryStore store;
    private final SegmentStore segments;
    private final HistoryResources resources;

    /** Those of the last checkpoint that this instance has seen committed. */
    private volatile SegmentExpiry rules = new SegmentExpiry(RecordExpiry.NONE);

    private volatile @Nullable String pendingFileName;

    /** No attempt reuses the name of a failed one, whose file may be awaiting deletion. */
    private int lastGeneration;

    EventCompaction(HistoryStore store, SegmentStore segments, HistoryResources resources) {
        this.store = store;
        this.segments = segments;
        this.resources = resources;
    }

    void setRules(SegmentExpiry committedRules) {
        rules = committedRules;
    }

    /** Returns the name of the file that a step may be writing, or null. */
    @Nullable
    String getPendingFileName() {
        return pendingFileName;
    }

    /** Returns null if no step is due, or the previous one has not been closed. */
    @Nullable
    HistoryUpdate prepareStep() throws IOException {
        SegmentExpiry currentRules = rules;
        Segment source = pendingFileName != null
                ? null
                : segments.getState().segments().stream()
                        .filter(currentRules::shouldRewrite)
                        .findFirst()
                        .orElse(null);
        if (source == null) {
            return null;
        }
        lastGeneration = Math.max(lastGeneration, source.file().generation()) + 1;
        BlockFile target = source.file().createSuccessor(lastGeneration, resources.random.nextLong());
        long expiredTime = currentRules.expiry().getStream(source.streamId()).expiredTime();
        pendingFileName = target.getName();
        try {
            return new Replacement(
                    source,
                    segments.rewriteSegment(source, target, expiredTime, resources.mergePacer, store::isClosed));
        } catch (IOException | RuntimeException failure) {
            pendingFileName = null;
            throw failure;
        }
    }

    private final class Replacement implements HistoryUpdate {
        private final Segment source;
        private final Segment result;
        private boolean isClosed;

        Replacement(Segment source, Segment result) {
            this.source = source;
            this.result = result;
        }

        /** Has no effect if a checkpoint has dropped or marked the source meanwhile. */
        @Override
        public void applyUpdate(Committer committer) throws IOException {
            store.replaceSegment(source, result, committer);
        }

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                pendingFileName = null;
            }
        }
    }
}
