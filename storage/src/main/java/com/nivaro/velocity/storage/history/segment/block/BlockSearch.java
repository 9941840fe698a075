package com.nivaro.velocity.storage.history.segment.block;

import java.io.IOException;

/** Finds a block by its sort key, in a few reads if the keys rise evenly and in a logarithmic number otherwise. */
public final class BlockSearch {
    private static final int MAX_INTERPOLATION_STEPS = 6;

    /** Returns a lower bound of the sort key of the block that follows {@code block}. */
    public interface EndKeyFunction {
        long computeEndKey(Block block);
    }

    private BlockSearch() {}

    /**
     * Returns the last block whose sort key is at most {@code key}, or the first block. The file is not empty, and its
     * keys are from {@code startKey} to {@code endKey}.
     */
    public static Block findBlock(
            BlockReader reader, BlockFile file, long key, long startKey, long endKey, EndKeyFunction endKeys)
            throws IOException {
        int lowPage = 0;
        int highPage = file.getEndPage();
        long lowKey = startKey;
        long highKey = endKey;
        Block candidate = null;
        for (int step = 0; lowPage < highPage; step++) {
            double fraction = step < MAX_INTERPOLATION_STEPS && highKey > lowKey
                    ? ((double) key - (double) lowKey) / ((double) highKey - (double) lowKey)
                    : 0.5;
            Block block = reader.readBlock(
                    file, Math.clamp(lowPage + (long) (fraction * (highPage - lowPage)), lowPage, highPage - 1));
            if (block.sortKey() > key) {
                highPage = block.pageIndex();
                highKey = block.sortKey();
                continue;
            }
            candidate = block;
            lowPage = block.endPage();
            lowKey = endKeys.computeEndKey(block);
            if (key < lowKey) {
                break;
            }
        }
        return candidate == null ? reader.readBlock(file, 0) : candidate;
    }
}
