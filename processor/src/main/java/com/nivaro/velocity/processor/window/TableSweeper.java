package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.window.tree.BlockCache;

/** Frees the expired keys of a {@link TreeTable} and compacts its records, in bounded slices that log time paces. */
final class TableSweeper {
    /** A key is freed at most this fraction of a window after its last event expires. */
    private static final int SWEEP_PASSES_PER_WINDOW = 8;

    private static final long MIN_SWEEP_PASS_MILLIS = 1000;
    private static final int DETACHED_NODES_PER_SWEEP = 16;

    /** Freeing or moving a key can take several cache misses, so a slice stops after this many keys. */
    private static final int CHANGES_PER_SWEEP = 128;

    private final TreeTable table;
    private final RecordPool records;
    private final BlockCache blocks;
    private long sweepPassMillis;

    private int sweepPage;
    private long sweepLogTime;

    /** The fraction of a pass that is due; at most 1. */
    private double duePassFraction;

    TableSweeper(TreeTable table, RecordPool records, BlockCache blocks, long windowMillis) {
        this.table = table;
        this.records = records;
        this.blocks = blocks;
        sweepPassMillis = computePassMillis(windowMillis);
    }

    /** Also makes a whole pass due. */
    void shortenWindow(long windowMillis) {
        sweepPassMillis = computePassMillis(windowMillis);
        duePassFraction = 1;
    }

    /** Frees some detached tree nodes or cached blocks, or sweeps one page. Returns whether more work is due. */
    boolean sweepSlice(long logTime, long cutoff) {
        if (logTime > sweepLogTime) {
            duePassFraction = Math.min(1, duePassFraction + (double) (logTime - sweepLogTime) / sweepPassMillis);
        }
        sweepLogTime = logTime;
        if (table.getEntries().freeDetachedNodes(DETACHED_NODES_PER_SWEEP) || blocks.flushSlice()) {
            return true;
        }
        if (!isPageDue()) {
            return false;
        }
        if (trySweepPage(cutoff)) {
            duePassFraction -= 1.0 / records.getPageLimit();
            sweepPage = (sweepPage + 1) % records.getPageLimit();
        }
        if (sweepPage == 0 || table.getKeys().getKeyCount() == 0) {
            blocks.requestFlush();
            return true;
        }
        return table.getEntries().freeDetachedNodes(0) || isPageDue();
    }

    private static long computePassMillis(long windowMillis) {
        return Math.max(MIN_SWEEP_PASS_MILLIS, windowMillis / SWEEP_PASSES_PER_WINDOW);
    }

    private boolean isPageDue() {
        return duePassFraction > 0 && table.getKeys().getKeyCount() > 0;
    }

    private boolean trySweepPage(long cutoff) {
        int changeCount = 0;
        for (int index = 0; index < records.getCapacity(sweepPage); index++) {
            if (table.sweepRecord(RecordPool.getFirstId(sweepPage) + index, cutoff)
                    && ++changeCount == CHANGES_PER_SWEEP) {
                return false;
            }
        }
        return true;
    }
}
