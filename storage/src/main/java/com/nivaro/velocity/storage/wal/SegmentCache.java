package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.storage.file.DirectFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.LinkedHashMap;

/**
 * The most recently read blocks of sealed segments. Partitions are interleaved in the log, so it saves reading a segment
 * once for each. The page cache would too, but its read-ahead delays log writes ({@code journal/design/background-io.md}). Not
 * thread-safe.
 */
final class SegmentCache {
    static final int BLOCK_BYTES = DirectFiles.BACKGROUND_REQUEST_BYTES;

    private record BlockId(int segmentNumber, long offset) {}

    private final int maxBlockCount;
    private final FileWindow window = new FileWindow();
    private final LinkedHashMap<BlockId, byte[]> blocks = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    SegmentCache(int capacityBytes) {
        maxBlockCount = capacityBytes / BLOCK_BYTES;
    }

    /** Returns a copy of a range of {@code segment}, and reads the blocks that are not cached from {@code channel}. */
    ByteBuffer readRange(Segment segment, FileChannel channel, long offset, int length) throws IOException {
        ByteBuffer range = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
        for (long blockOffset = offset & -BLOCK_BYTES; range.hasRemaining(); blockOffset += BLOCK_BYTES) {
            int start = (int) (offset + range.position() - blockOffset);
            range.put(
                    loadBlock(segment, channel, blockOffset), start, Math.min(range.remaining(), BLOCK_BYTES - start));
        }
        return range.flip();
    }

    boolean isEmpty() {
        return blocks.isEmpty();
    }

    void clear() {
        blocks.clear();
    }

    private byte[] loadBlock(Segment segment, FileChannel channel, long blockOffset) throws IOException {
        BlockId id = new BlockId(segment.number(), blockOffset);
        byte[] block = blocks.get(id);
        if (block == null) {
            block = new byte[(int) Math.min(BLOCK_BYTES, segment.sizeBytes() - blockOffset)];
            window.readRange(channel, blockOffset, block.length, 0).get(block);
            blocks.put(id, block);
            if (blocks.size() > maxBlockCount) {
                blocks.pollFirstEntry();
            }
        }
        return block;
    }
}
