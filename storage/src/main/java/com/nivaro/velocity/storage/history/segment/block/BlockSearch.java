package com.nivaro.velocity.storage.history.segment.block;

import java.io.IOException;
import java.util.function.ToLongFunction;

/** Finds a block by its sort key, in a few reads if the keys rise evenly and in a logarithmic number otherwise. */
public final class BlockSearch {
    private static final int MAX_INTERPOLATION_STEPS = 6;

    /** Returns a lower bound of the sort key of the block that follows {@code block}. */
    public interface EndKeyFunction {
        long computeEndKey(Block block);
    }

    /** The pages from {@code startPage} to below {@code endPage}, whose keys are from {@code startKey} to {@code endKey}. */
    public record Range(int startPage, int endPage, long startKey, long endKey) {}

    private BlockSearch() {}

    /**
     * Returns the last block of {@code range} whose sort key is at most {@code key}. The first one must be such a block.
     */
    public static Block findBlock(BlockReader reader, BlockFile file, Range range, long key, EndKeyFunction endKeys)
            throws IOException {
        return findBlock(reader, file, range, key, Block::sortKey, endKeys);
    }

    /** The same for another rising key, of which {@code startKeys} returns a block's first. */
    public static Block findBlock(
            BlockReader reader,
            BlockFile file,
            Range range,
            long key,
            ToLongFunction<Block> startKeys,
            EndKeyFunction endKeys)
            throws IOException {
        int lowPage = range.startPage;
        int highPage = Math.min(range.endPage, file.getEndPage());
        long lowKey = range.startKey;
        long highKey = range.endKey;
        Block candidate = null;
        for (int step = 0; lowPage < highPage; step++) {
            double fraction = step < MAX_INTERPOLATION_STEPS && highKey > lowKey
                    ? ((double) key - (double) lowKey) / ((double) highKey - (double) lowKey)
                    : 0.5;
            Block block = reader.readBlock(
                    file, Math.clamp(lowPage + (long) (fraction * (highPage - lowPage)), lowPage, highPage - 1));
            long startKey = startKeys.applyAsLong(block);
            if (startKey > key) {
                highPage = block.pageIndex();
                highKey = startKey;
                continue;
            }
            candidate = block;
            lowPage = block.endPage();
            lowKey = endKeys.computeEndKey(block);
            if (key < lowKey) {
                break;
            }
        }
        if (candidate == null) {
            throw reader.createDamageError(file, range.startPage, "no block has key=" + key);
        }
        return candidate;
    }
}
