package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.SegmentDirectory.POSITION_COUNT;

/** The state of all keys for one window length. */
final class WindowTable implements AutoCloseable {
    /** A key is freed at most this fraction of a window after its last event expires. */
    private static final int SWEEP_PASSES_PER_WINDOW = 8;

    private static final long MIN_SWEEP_PASS_MILLIS = 1000;
    private static final int DETACHED_NODES_PER_SWEEP = 16;

    private final long windowMillis;
    private final int firstColumn;
    private final long sweepPassMillis;
    private final SlabAllocator allocator = new SlabAllocator();
    private final BlockCache blocks = new BlockCache(allocator);
    private final EntrySequence sequences;
    private final KeyTable keys;

    private long sweepPosition;
    private long sweepLogTime;

    /** The number of hash positions that are due for sweeping; at most one pass. */
    private double duePositionCount;

    /** {@code firstColumn} is the index of this window's first column among those of its store. */
    WindowTable(WindowSpec window, int firstColumn) {
        this.firstColumn = firstColumn;
        windowMillis = window.windowMillis();
        sweepPassMillis = Math.max(MIN_SWEEP_PASS_MILLIS, windowMillis / SWEEP_PASSES_PER_WINDOW);
        sequences = new EntrySequence(new EntryCodec(window), blocks);
        keys = new KeyTable(allocator, blocks, sequences);
    }

    KeyTable getKeys() {
        return keys;
    }

    /** Loads the blocks of the keys with these hashes, whose slots should be in the cache. */
    void prefetchBlocks(int[] hashes, int hashCount, boolean includesSum, long asOf, Prefetcher prefetcher) {
        for (int index = 0; index < hashCount; index++) {
            long slot = keys.findSlotByHash(hashes[index]);
            if (slot != KeyTable.NOT_FOUND) {
                KeySlot.prefetchKey(slot, prefetcher);
                sequences.prefetchEntries(slot + KeySlot.SEQUENCE_OFFSET, includesSum, prefetcher);
            }
        }
        sequences.completePrefetch(getCutoff(asOf), prefetcher);
    }

    long getAllocatedBytes() {
        return allocator.getAllocatedBytes();
    }

    /** Returns the key's sequence, or {@link KeyTable#NOT_FOUND} if the key is absent and the event has expired. */
    long addEvent(int hash, byte[] array, int offset, int length, long eventTime, long[] values, long logTime) {
        long cutoff = getCutoff(logTime);
        long sequence = keys.findSequence(hash, array, offset, length);
        if (eventTime > cutoff) {
            if (sequence == KeyTable.NOT_FOUND) {
                sequence = keys.insertKey(hash, array, offset, length);
                EntrySequence.initializeSequence(sequence, eventTime);
            }
            sequences.addEvent(sequence, eventTime, values, firstColumn, cutoff);
        }
        return sequence;
    }

    /** Adds a sequence's totals at {@code asOf} to this window's columns of {@code totals}. */
    void sumEntries(long sequence, long asOf, long[] totals) {
        if (sequence != KeyTable.NOT_FOUND) {
            sequences.sumEntries(sequence, getCutoff(asOf), totals, 2 * firstColumn);
        }
    }

    /** Frees some detached tree nodes or cached blocks, or sweeps one segment. Returns whether more work is due. */
    boolean sweepSlice(long logTime) {
        if (logTime > sweepLogTime) {
            double passCount = (double) (logTime - sweepLogTime) / sweepPassMillis;
            duePositionCount = Math.min(POSITION_COUNT, duePositionCount + passCount * POSITION_COUNT);
            sweepLogTime = logTime;
        }
        if (sequences.freeDetachedNodes(DETACHED_NODES_PER_SWEEP) || blocks.flushSlice()) {
            return true;
        }
        if (!isSegmentDue()) {
            return false;
        }
        long endPosition = keys.sweepSegment(sweepPosition, getCutoff(logTime));
        duePositionCount -= (double) (endPosition - sweepPosition);
        sweepPosition = endPosition % POSITION_COUNT;
        if (sweepPosition == 0 || keys.getKeyCount() == 0) {
            blocks.requestFlush();
            return true;
        }
        return sequences.freeDetachedNodes(0) || isSegmentDue();
    }

    @Override
    public void close() {
        allocator.close();
    }

    private boolean isSegmentDue() {
        return duePositionCount > 0 && keys.getKeyCount() > 0;
    }

    private long getCutoff(long asOf) {
        return Math.clamp(Math.subtractExact(asOf, windowMillis), Descriptor.MIN_TIME, Descriptor.MAX_TIME);
    }
}
