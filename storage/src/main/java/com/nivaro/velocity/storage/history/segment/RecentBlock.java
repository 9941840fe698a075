package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.storage.history.segment.block.Block;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import com.nivaro.velocity.storage.history.segment.block.BlockReader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The block that one lookup of several keys has read last. The events of a backfill batch are consecutive, and reads bypass
 * the page cache. Not thread-safe.
 */
public final class RecentBlock {
    private @Nullable BlockFile recentFile;
    private @Nullable Block block;

    /** If {@link #recentFile} is a rewritten segment: the original pages of which no other block has an item. */
    private int firstOriginalPage;

    private int lastOriginalPage;

    Block readBlock(BlockReader reader, BlockFile file, int pageIndex) throws IOException {
        if (block == null || block.pageIndex() != pageIndex || !file.equals(recentFile)) {
            block = reader.readBlock(file, pageIndex);
            recentFile = file;
        }
        return block;
    }

    /** See {@link PackedBlocks#findBlock}. */
    Block findPackedBlock(BlockReader reader, Segment segment, int pageIndex) throws IOException {
        if (block == null
                || pageIndex < firstOriginalPage
                || pageIndex > lastOriginalPage
                || !segment.file().equals(recentFile)) {
            Block found = PackedBlocks.findBlock(reader, segment, pageIndex);
            List<PackedBlocks.Item> items = PackedBlocks.listItems(segment, found);
            firstOriginalPage = items.getFirst().pageIndex();
            lastOriginalPage = Math.max(pageIndex, items.getLast().pageIndex());
            block = found;
            recentFile = segment.file();
        }
        return block;
    }
}
