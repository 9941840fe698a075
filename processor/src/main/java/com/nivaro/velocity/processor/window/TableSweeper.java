package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.SegmentDirectory.POSITION_COUNT;

import com.nivaro.velocity.processor.window.tree.BlockCache;
import com.nivaro.velocity.processor.window.tree.SlotContents;

/** Frees the expired keys of a {@link KeyTable} in bounded slices, paced by log time. */
final class TableSweeper {
    /** A key is freed at most this fraction of a window after its last event expires. */
    private static final int SWEEP_PASSES_PER_WINDOW = 8;

    private static final long MIN_SWEEP_PASS_MILLIS = 1000;
    private static final int DETACHED_NODES_PER_SWEEP = 16;

    private final KeyTable keys;
    private final SlotContents contents;
    private final BlockCache blocks;
    private final long sweepPassMillis;

    private long sweepPosition;
    private long sweepLogTime;

    /** The number of hash positions that are due for sweeping; at most one pass. */
    private double duePositionCount;

    TableSweeper(KeyTable keys, SlotContents contents, BlockCache blocks, long windowMillis) {
        this.keys = keys;
        this.contents = contents;
        this.blocks = blocks;
        sweepPassMillis = Math.max(MIN_SWEEP_PASS_MILLIS, windowMillis / SWEEP_PASSES_PER_WINDOW);
    }

    /** Frees some detached tree nodes or cached blocks, or sweeps one segment. Returns whether more work is due. */
    boolean sweepSlice(long logTime, long cutoff) {
        if (logTime > sweepLogTime) {
            double passCount = (double) (logTime - sweepLogTime) / sweepPassMillis;
            duePositionCount = Math.min(POSITION_COUNT, duePositionCount + passCount * POSITION_COUNT);
        }
        sweepLogTime = logTime;
        if (contents.freeDetachedNodes(DETACHED_NODES_PER_SWEEP) || blocks.flushSlice()) {
            return true;
        }
        if (!isSegmentDue()) {
            return false;
        }
        long endPosition = keys.sweepSegment(sweepPosition, cutoff);
        duePositionCount -= (double) (endPosition - sweepPosition);
        sweepPosition = endPosition % POSITION_COUNT;
        if (sweepPosition == 0 || keys.getKeyCount() == 0) {
            blocks.requestFlush();
            return true;
        }
        return contents.freeDetachedNodes(0) || isSegmentDue();
    }

    private boolean isSegmentDue() {
        return duePositionCount > 0 && keys.getKeyCount() > 0;
    }
}
