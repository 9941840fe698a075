package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.KeyIndex;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Frees what has been dropped or has expired in all records, and moves the rest to the lowest slabs, in bounded slices. It takes
 * the slabs in rising ranges, so each range reuses the slabs that the earlier ones have emptied. In the order of their hashes,
 * records that shrink would need new slabs before any old one was empty.
 */
final class RecordCompactor {
    /** The memory can rise by the share of one range, and each range costs a scan of the index. */
    private static final int RANGE_COUNT = 32;

    private static final int MIN_SLABS_PER_RANGE = 16;
    private static final int MAX_VISITS_PER_SLICE = 4 * RecordCursor.PREFETCHED_TAG_COUNT;

    private final RecordStore store;
    private final RecordTable table;
    private final RecordCursor cursor = new RecordCursor();

    /** Those whose segments have not all been moved. That follows the last range. */
    private final ArrayDeque<KeyIndex> remainingIndexes;

    private int firstSlab;

    /** Equals {@link #firstSlab} until a range begins, because a start requests a compaction before it has loaded all records. */
    private int endSlab;

    private long segmentPosition;

    RecordCompactor(RecordStore store) {
        this.store = store;
        table = store.table;

        remainingIndexes = new ArrayDeque<>(List.of(table.index, table.prefixIndex));
        cursor.setIdFilter(this::isInRange);
        table.isCompacting = true;
        table.blocks.requestFlush();
    }

    /** Returns whether more work remains. */
    boolean compactSlice(long logTime) {
        if (table.blocks.flushSlice()) {
            return true;
        }
        if (firstSlab < table.allocator.getSlabLimit()) {
            compactRecords(logTime);
            return true;
        }
        segmentPosition = remainingIndexes.getFirst().compactSegment(segmentPosition);
        if (segmentPosition == KeyIndex.POSITION_COUNT) {
            segmentPosition = 0;
            remainingIndexes.remove();
        }
        table.isCompacting = !remainingIndexes.isEmpty();
        return table.isCompacting;
    }

    private void compactRecords(long logTime) {
        if (endSlab == firstSlab) {
            endSlab += Math.max(MIN_SLABS_PER_RANGE, table.allocator.getSlabLimit() / RANGE_COUNT);
        }
        int visitCount = 0;
        do {
            cursor.visitNextRecords(table, store.prefetcher, (hash, id) -> store.compactRecord(hash, id, logTime));
        } while (++visitCount < MAX_VISITS_PER_SLICE && !cursor.isAtSegmentEnd());
        if (cursor.isFinished()) {
            cursor.resetPosition();
            firstSlab = endSlab;
        }
    }

    private boolean isInRange(int id) {
        int slabIndex = SlabAllocator.getSlabIndex(id);
        return slabIndex >= firstSlab && slabIndex < endSlab;
    }
}
