package com.nivaro.velocity.storage.history.segment.block;

import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Reads the block files of one directory, and keeps a bounded number of them open. Thread-safe. */
public final class BlockReader implements Closeable {
    private static final int CACHED_BLOCK_COUNT = 8;
    private static final ThreadLocal<ByteBuffer> PAGE_BUFFER =
            ThreadLocal.withInitial(() -> DirectFiles.allocateAligned(Page.BYTES));

    /** Receives the blocks of a file in order. */
    public interface BlockVisitor {
        /** Returns whether to continue. */
        boolean visitBlock(Block block) throws IOException;
    }

    private record CachedBlock(BlockFile file, Block block) {}

    private final AtomicReferenceArray<@Nullable CachedBlock> cachedBlocks =
            new AtomicReferenceArray<>(CACHED_BLOCK_COUNT);
    private final Path directory;
    private final ChannelCache channels;
    private final AtomicLong readCount = new AtomicLong();

    public BlockReader(Path directory, int maxOpenFiles) {
        this.directory = directory;
        channels = new ChannelCache(directory, maxOpenFiles);
    }

    /** Returns the block that includes the page {@code pageIndex}, which is less than {@link BlockFile#getEndPage}. */
    public Block readBlock(BlockFile file, int pageIndex) throws IOException {
        return new BlockScanner(this, file, 1, null).readBlock(pageIndex);
    }

    /**
     * Reads ahead from the block at {@code firstPage} until {@code visitor} returns false, and returns whether it never
     * did. A {@link MalformedDataException} of the visitor is reported as damage.
     */
    public boolean visitBlocks(BlockFile file, int firstPage, Pacer pacer, BlockVisitor visitor) throws IOException {
        var scanner = new BlockScanner(this, file, BlockScanner.MAX_REQUEST_PAGES, pacer);
        for (int pageIndex = firstPage; pageIndex < file.getEndPage(); ) {
            Block block = scanner.readBlock(pageIndex);
            try {
                if (!visitor.visitBlock(block)) {
                    return false;
                }
            } catch (MalformedDataException defect) {
                throw createDamageError(file, pageIndex, String.valueOf(defect.getMessage()));
            }
            pageIndex = block.endPage();
        }
        return true;
    }

    /** Returns the blocks that have one of the pages from {@code firstPage} through {@code lastPage}, in one read if they fit. */
    public List<Block> readBlocks(BlockFile file, int firstPage, int lastPage) throws IOException {
        var scanner =
                new BlockScanner(this, file, Math.min(lastPage - firstPage + 1, BlockScanner.MAX_REQUEST_PAGES), null);
        List<Block> blocks = new ArrayList<>();
        for (int pageIndex = firstPage;
                pageIndex <= lastPage;
                pageIndex = blocks.getLast().endPage()) {
            blocks.add(scanner.readBlock(pageIndex));
        }
        return blocks;
    }

    /** Checks every committed page, and the content hash. */
    public void verifyFile(BlockFile file, Pacer pacer) throws IOException {
        new BlockScanner(this, file, BlockScanner.MAX_REQUEST_PAGES, pacer).verifyPages();
    }

    /** As {@link #readBlock}, for a block that is likely to be read again soon. */
    public Block readCachedBlock(BlockFile file, int pageIndex) throws IOException {
        int slot = (int) (file.id() * 5 + pageIndex) & (CACHED_BLOCK_COUNT - 1);
        CachedBlock cached = cachedBlocks.get(slot);
        if (cached != null && cached.file.equals(file) && cached.block.pageIndex() == pageIndex) {
            return cached.block;
        }
        Block block = readBlock(file, pageIndex);
        if (block.endPage() == pageIndex + 1) {
            cachedBlocks.set(slot, new CachedBlock(file, block));
        }
        return block;
    }

    /** Returns the number of read requests so far. */
    public long getReadCount() {
        return readCount.get();
    }

    public DamagedStoreException createDamageError(BlockFile file, int pageIndex, String reason) {
        return new DamagedStoreException(
                "%s is damaged at page=%s: %s".formatted(directory.resolve(file.getName()), pageIndex, reason));
    }

    /** Closes each file that is not in {@code files}, once no read uses it. */
    public void retainFiles(List<BlockFile> files) {
        channels.retainFiles(files);
    }

    @Override
    public void close() {
        channels.close();
    }

    /** Fills the start of {@code target} with unverified pages. */
    void readPages(BlockFile file, int firstPage, int pageCount, byte[] target) throws IOException {
        if (pageCount == 1) {
            readFully(file, firstPage, PAGE_BUFFER.get().clear().limit(Page.BYTES), target);
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            readFully(
                    file,
                    firstPage,
                    arena.allocate((long) pageCount * Page.BYTES, Page.BYTES).asByteBuffer(),
                    target);
        }
    }

    private void readFully(BlockFile file, int firstPage, ByteBuffer buffer, byte[] target) throws IOException {
        readCount.incrementAndGet();
        try {
            while (buffer.hasRemaining()) {
                int readBytes = channels.readFile(file, buffer, (long) firstPage * Page.BYTES + buffer.position());
                if (readBytes <= 0 || readBytes % Page.BYTES != 0) {
                    throw createDamageError(file, firstPage + buffer.position() / Page.BYTES, "the file is truncated");
                }
            }
        } catch (NoSuchFileException cause) {
            throw new DamagedStoreException(directory.resolve(file.getName()) + " is missing", cause);
        } catch (IOException failure) {
            throw IoErrorKind.translateFailure(directory.resolve(file.getName()), failure);
        }
        buffer.get(0, target, 0, buffer.limit());
    }
}
