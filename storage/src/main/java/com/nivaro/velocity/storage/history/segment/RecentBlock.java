package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.history.segment.block.Block;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import com.nivaro.velocity.storage.history.segment.block.BlockReader;
import com.nivaro.velocity.storage.history.segment.dictionary.TextSource;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The block that one lookup of several keys has read last. The events of a backfill batch are consecutive, and reads bypass
 * the page cache. Not thread-safe.
 */
public final class RecentBlock {
    private static final int MAX_RETAINED_BYTES = 4 << 20;
    private static final int MAX_TEXT_BYTES = 1 << 20;
    private static final int TEXT_OVERHEAD_BYTES = 96;

    private record BlockKey(BlockFile file, int pageIndex) {}

    private record TextKey(long dictionaryId, long ordinal) {}

    /** Those that a listing has read. Its rows repeat them, and each costs a read unless their dictionary is in memory. */
    private @Nullable Map<TextKey, byte[]> textsByKey;

    private int textBytes;
    private final Map<BlockKey, Block> retainedBlocks = new HashMap<>();
    private int retainedBytes;
    private @Nullable BlockFile recentFile;
    private @Nullable Block block;

    /** If {@link #recentFile} is a rewritten segment: the original pages of which no other block has an item. */
    private int firstOriginalPage;

    private int lastOriginalPage;

    /** Keeps a block that a listing has read, for the lookups of its events at the address with {@code pageIndex}. */
    void retainBlock(BlockFile file, int pageIndex, Block retained) {
        if (retainedBytes < MAX_RETAINED_BYTES) {
            retainedBytes += retained.length();
            retainedBlocks.put(new BlockKey(file, pageIndex), retained);
        }
    }

    /** Makes {@link #cacheTexts} take effect, for a listing and the lookups of its events. */
    void enableTextCache() {
        if (textsByKey == null) {
            textsByKey = new HashMap<>();
        }
    }

    /** Returns {@code source}, or a view that asks it once for each text, and closes it. */
    TextSource cacheTexts(long dictionaryId, TextSource source) {
        Map<TextKey, byte[]> texts = textsByKey;
        if (texts == null) {
            return source;
        }
        return new TextSource() {
            @Override
            public void copyText(long ordinal, ByteWriter output) throws IOException {
                var key = new TextKey(dictionaryId, ordinal);
                byte[] text = texts.get(key);
                if (text != null) {
                    output.writeBytes(text);
                    return;
                }
                int start = output.getSize();
                source.copyText(ordinal, output);
                if (textBytes < MAX_TEXT_BYTES) {
                    textBytes += output.getSize() - start + TEXT_OVERHEAD_BYTES;
                    texts.put(key, Arrays.copyOfRange(output.getArray(), start, output.getSize()));
                }
            }

            @Override
            public void close() {
                source.close();
            }
        };
    }

    Block readBlock(BlockReader reader, BlockFile file, int pageIndex) throws IOException {
        Block retained = retainedBytes == 0 ? null : retainedBlocks.get(new BlockKey(file, pageIndex));
        if (retained != null) {
            return retained;
        }
        if (block == null || block.pageIndex() != pageIndex || !file.equals(recentFile)) {
            block = reader.readBlock(file, pageIndex);
            recentFile = file;
        }
        return block;
    }

    /** See {@link PackedBlocks#findBlock}. */
    Block findPackedBlock(BlockReader reader, Segment segment, int pageIndex) throws IOException {
        Block retained = retainedBytes == 0 ? null : retainedBlocks.get(new BlockKey(segment.file(), pageIndex));
        if (retained != null) {
            return retained;
        }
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
