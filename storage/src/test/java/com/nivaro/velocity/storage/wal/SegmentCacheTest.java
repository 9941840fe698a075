package com.nivaro.velocity.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentCacheTest {
    private static final int BLOCK_BYTES = SegmentCache.BLOCK_BYTES;

    @Test
    void readsAcrossBlocksAndEvictsTheLeastRecentlyUsed(@TempDir Path directory) throws IOException {
        byte[] content = new byte[2 * BLOCK_BYTES + 4096];
        new Random(1).nextBytes(content);
        Segment segment = Segment.create(directory, 1, 1, content.length);
        SegmentCache cache = new SegmentCache(2 * BLOCK_BYTES);
        FileChannel channel = FileChannel.open(Files.write(segment.path(), content));
        try (channel) {
            assertThat(cache.readRange(segment, channel, 7, content.length - 7))
                    .isEqualTo(ByteBuffer.wrap(content, 7, content.length - 7));
        }

        assertThat(cache.readRange(segment, channel, 2 * BLOCK_BYTES - 1, 2))
                .isEqualTo(ByteBuffer.wrap(content, 2 * BLOCK_BYTES - 1, 2));
        assertThatThrownBy(() -> cache.readRange(segment, channel, 0, 1)).isInstanceOf(ClosedChannelException.class);
    }
}
