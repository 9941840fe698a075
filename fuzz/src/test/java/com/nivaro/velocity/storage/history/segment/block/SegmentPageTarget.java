package com.nivaro.velocity.storage.history.segment.block;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the input as the headers of a file's pages, which get valid checksums, and searches and scans the file. */
public final class SegmentPageTarget implements FuzzTarget {
    private static final int HEADER_BYTES = Page.CONTENT_OFFSET - Page.LENGTH_OFFSET;
    private static final int MAX_PAGE_COUNT = 8;

    private final Path directory;

    public SegmentPageTarget(Path directory) {
        this.directory = directory;
    }

    @Override
    public List<byte[]> createSeeds() {
        return List.of(new ByteWriter()
                .writeInt(100)
                .writeLong(0)
                .writeInt(5000)
                .writeLong(3)
                .writeInt(-1)
                .writeLong(3)
                .writeInt(7)
                .writeLong(9)
                .toByteArray());
    }

    @Override
    public void runInput(byte[] input) throws IOException {
        int pageCount = Math.min(MAX_PAGE_COUNT, input.length / HEADER_BYTES);
        byte[] pages = new byte[pageCount * Page.BYTES];
        for (int index = 0; index < pageCount; index++) {
            System.arraycopy(input, index * HEADER_BYTES, pages, index * Page.BYTES + Page.LENGTH_OFFSET, HEADER_BYTES);
            LittleEndian.putInt(
                    pages, index * Page.BYTES, new Page().computeChecksum(1, index, pages, index * Page.BYTES));
        }
        BlockFile file = new BlockFile("segment", 1, 0, 1, pageCount, 0, 10, new byte[1]);
        Files.write(directory.resolve(file.getName()), pages);
        try (var reader = new BlockReader(directory, 1)) {
            assertThat(BlockSearch.findBlock(
                                    reader, file, new BlockSearch.Range(0, file.getEndPage(), 0, 11), 5, Block::sortKey)
                            .sortKey())
                    .isLessThanOrEqualTo(5);
            reader.visitBlocks(
                    file,
                    0,
                    new Pacer(Long.MAX_VALUE),
                    block -> block.length() + Block.PADDING_BYTES <= block.array().length);
        } catch (DamagedStoreException damage) {
            assertThat(damage).hasMessageContaining(file.getName());
        }
    }
}
