package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.storage.history.segment.block.Block;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import com.nivaro.velocity.storage.history.segment.block.BlockReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The block that one lookup of several keys has read last. The events of a backfill batch are consecutive, and reads bypass
 * the page cache. Not thread-safe.
 */
public final class RecentBlock {
    private @Nullable BlockFile recentFile;
    private @Nullable Block block;

    Block readBlock(BlockReader reader, BlockFile file, int pageIndex) throws IOException {
        if (block == null || block.pageIndex() != pageIndex || !file.equals(recentFile)) {
            block = reader.readBlock(file, pageIndex);
            recentFile = file;
        }
        return block;
    }
}
