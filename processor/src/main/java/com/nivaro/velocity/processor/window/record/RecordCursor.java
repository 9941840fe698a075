package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.KeyIndex;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the records of a {@link RecordTable} in the order of their hashes, in steps between which the table may
 * change. It visits every key that stays in the table from before the first step until after the last.
 */
public final class RecordCursor {
    static final int PREFETCHED_TAG_COUNT = 32;

    /** Gets a record, which it may change or remove. */
    interface Visitor {
        void visitRecord(int hash, int id);
    }

    private final int[] prefetchedTags = new int[WindowStore.MAX_PREFETCH_COUNT];

    /** Those of the keys that one segment of the index had when the cursor reached it. */
    private int[] tags = {};

    private int[] ids = new int[2];
    private int tagCount;
    private int tagIndex;
    private long nextPosition;
    private @Nullable IntPredicate idFilter;

    public boolean isFinished() {
        return tagIndex == tagCount && nextPosition == KeyIndex.POSITION_COUNT;
    }

    /** Makes the next step the first of a pass. */
    public void resetPosition() {
        tagCount = 0;
        tagIndex = 0;
        nextPosition = 0;
    }

    /** Makes a pass skip most records whose ids {@code filter} rejects. */
    void setIdFilter(IntPredicate filter) {
        idFilter = filter;
    }

    /** Returns whether the next step reads another segment of the index. */
    boolean isAtSegmentEnd() {
        return tagIndex == tagCount;
    }

    /** Visits the keys of the next tag, which are seldom more than one. The pass must not be finished. */
    void visitNextRecords(RecordTable table, Prefetcher prefetcher, Visitor visitor) {
        KeyIndex index = table.index;
        if (tagIndex == tagCount) {
            if (tags.length < index.getMaxKeysPerSegment()) {
                tags = new int[index.getMaxKeysPerSegment()];
            }
            tagIndex = 0;
            tagCount = index.copyTags(nextPosition, tags, idFilter);
            nextPosition = index.getSegmentEnd(nextPosition);
            if (tagCount == 0) {
                return;
            }
        }
        if (tagIndex % PREFETCHED_TAG_COUNT == 0) {
            int count = Math.min(PREFETCHED_TAG_COUNT, tagCount - tagIndex);
            System.arraycopy(tags, tagIndex, prefetchedTags, 0, count);
            table.prefetchRecords(prefetchedTags, count, prefetcher, prefetchedTags);
        }
        int tag = tags[tagIndex++];
        int idCount = index.findIds(tag, ids);
        if (idCount > ids.length) {
            ids = Arrays.copyOf(ids, idCount);
            index.findIds(tag, ids);
        }
        for (int position = 0; position < idCount; position++) {
            visitor.visitRecord(tag, ids[position]);
        }
    }
}
