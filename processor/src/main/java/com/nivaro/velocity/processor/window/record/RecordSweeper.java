package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.tree.Prefetcher;

/**
 * Frees what has expired in the records that no event reaches, in bounded slices that log time paces. A pass that finds
 * little to free slows down, so its cost follows the events and not the number of keys.
 */
final class RecordSweeper {
    /** A pass takes at least this fraction of the shortest window. */
    private static final int PASSES_PER_WINDOW = 8;

    private static final long MIN_PASS_MILLIS = 1000;

    /** The duration of a pass that frees nothing. It also visits one slice per {@link #passMillis}, to notice when that changes. */
    private static final double IDLE_PASS_MILLIS = 4 * 86_400_000.0;

    /** A pass keeps its pace while it frees one of this many bytes. */
    private static final int VISITED_BYTES_PER_FREED_BYTE = 8;

    private static final int MAX_VISITS_PER_SLICE = 4 * RecordCursor.PREFETCHED_TAG_COUNT;

    private final RecordStore store;
    private final RecordTable table;
    private final Prefetcher prefetcher;
    private final RecordCursor cursor = new RecordCursor();
    private final RecordCursor.Visitor visitor = this::visitRecord;
    private double idlePassMillis = IDLE_PASS_MILLIS;
    private int visitedBytesPerFreedByte = VISITED_BYTES_PER_FREED_BYTE;
    private long passMillis = Long.MAX_VALUE;
    private long sweepLogTime;
    private double dueVisitCount;
    private double allowedVisitCount;

    RecordSweeper(RecordStore store, RecordTable table, Prefetcher prefetcher) {
        this.store = store;
        this.table = table;
        this.prefetcher = prefetcher;
    }

    void setShortestWindow(long windowMillis) {
        passMillis = Math.max(MIN_PASS_MILLIS, windowMillis / PASSES_PER_WINDOW);
    }

    /** A pass then keeps its pace only while it frees half of the bytes, and otherwise takes a month. */
    void slowPasses() {
        idlePassMillis = 8 * IDLE_PASS_MILLIS;
        visitedBytesPerFreedByte = 2;
    }

    /** Makes a whole pass due. */
    void requestPass() {
        cursor.resetPosition();
        dueVisitCount = (double) table.index.getKeyCount();
        allowedVisitCount = dueVisitCount;
    }

    /** Returns whether more work is due. */
    boolean sweepSlice(long logTime) {
        double keyCount = (double) table.index.getKeyCount();
        if (logTime > sweepLogTime) {
            double elapsedMillis = (double) (logTime - sweepLogTime);
            dueVisitCount = Math.min(keyCount, dueVisitCount + keyCount * elapsedMillis / (double) passMillis);
            double idleVisitsPerMillisecond =
                    keyCount / idlePassMillis + RecordCursor.PREFETCHED_TAG_COUNT / (double) passMillis;
            allowedVisitCount = Math.min(keyCount, allowedVisitCount + elapsedMillis * idleVisitsPerMillisecond);
        }
        sweepLogTime = logTime;
        if (table.blocks.flushSlice()) {
            return true;
        }
        if (!isSliceDue()) {
            return false;
        }
        for (int count = 0; count < MAX_VISITS_PER_SLICE && Math.min(dueVisitCount, allowedVisitCount) >= 1; count++) {
            cursor.visitNextRecords(table, prefetcher, visitor);
            if (cursor.isFinished() || table.index.getKeyCount() == 0) {
                cursor.resetPosition();
                table.blocks.requestFlush();
                return true;
            }
        }
        return isSliceDue();
    }

    /** A slice waits for enough records to overlap their cache misses. */
    private boolean isSliceDue() {
        long keyCount = table.index.getKeyCount();
        return keyCount > 0
                && Math.min(dueVisitCount, allowedVisitCount)
                        >= (double) Math.min(keyCount, RecordCursor.PREFETCHED_TAG_COUNT);
    }

    private void visitRecord(int hash, int id) {
        dueVisitCount--;
        allowedVisitCount += visitedBytesPerFreedByte * store.sweepRecord(hash, id, sweepLogTime) - 1;
    }
}
