package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.history.segment.block.Block;
import com.nivaro.velocity.storage.history.segment.block.BlockReader;
import com.nivaro.velocity.storage.history.segment.block.BlockSearch;
import com.nivaro.velocity.storage.history.segment.block.BlockWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The format of a rewritten segment, which keeps the block addresses that the index has. Each of its blocks packs the
 * groups that remain of one or more original blocks, each as the {@code var} original page index, a {@code var} length and the groups.
 * The first has the original index 0, even if it is empty.
 */
final class PackedBlocks {
    /** The groups at the block address with {@code pageIndex}. */
    record Item(int pageIndex, ByteReader groups) {}

    private PackedBlocks() {}

    static void appendItem(BlockWriter writer, long sortKey, int pageIndex, ByteWriter groups) throws IOException {
        appendItems(writer, sortKey, writeItem(pageIndex, groups, new ByteWriter()));
    }

    /** Adds the results of {@link #writeItem} to one block. */
    static void appendItems(BlockWriter writer, long sortKey, ByteWriter items) throws IOException {
        if (!items.isEmpty()) {
            writer.appendItem(sortKey, items.getArray(), 0, items.getSize());
        }
    }

    /** Adds an item to {@code items}, and returns that writer. */
    static ByteWriter writeItem(int pageIndex, ByteWriter groups, ByteWriter items) {
        return pageIndex == 0 || !groups.isEmpty()
                ? items.writeVarLong(pageIndex).writeSizedBytes(groups.toByteArray())
                : items;
    }

    /** A block of a segment that has not been rewritten is one item. */
    static List<Item> listItems(Segment segment, Block block) {
        ByteReader content = block.openContent();
        if (!segment.isRewritten()) {
            return List.of(new Item(block.pageIndex(), content));
        }
        List<Item> items = new ArrayList<>();
        while (content.hasRemaining()) {
            int pageIndex = content.readVarInt();
            int length = content.readVarInt();
            items.add(new Item(pageIndex, new ByteReader(block.array(), content.skipBytes(length), length)));
        }
        return items;
    }

    /** Returns the last block of a rewritten segment whose first item is at or before the original {@code pageIndex}. */
    static Block findBlock(BlockReader reader, Segment segment, int pageIndex) throws IOException {
        return BlockSearch.findBlock(
                reader,
                segment.file(),
                new BlockSearch.Range(0, segment.file().getEndPage(), 0, segment.pageCount()),
                pageIndex,
                block -> block.openContent().readVarInt(),
                block -> listItems(segment, block).getLast().pageIndex() + 1L);
    }

    /** Returns the blocks from the {@link #findBlock} of {@code firstPage} through that of {@code lastPage}. */
    static List<Block> readBlocks(BlockReader reader, Segment segment, int firstPage, int lastPage) throws IOException {
        Block last = findBlock(reader, segment, lastPage);
        return listItems(segment, last).getFirst().pageIndex() <= firstPage
                ? List.of(last)
                : reader.readBlocks(
                        segment.file(), findBlock(reader, segment, firstPage).pageIndex(), last.pageIndex());
    }

    /** Returns the groups that {@code block} has of the original {@code pageIndex}, which may be none. */
    static ByteReader findGroups(Segment segment, Block block, int pageIndex) {
        return listItems(segment, block).stream()
                .filter(item -> item.pageIndex() == pageIndex)
                .map(Item::groups)
                .findFirst()
                .orElseGet(ByteReader::new);
    }
}
