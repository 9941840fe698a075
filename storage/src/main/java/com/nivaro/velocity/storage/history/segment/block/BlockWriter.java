package com.nivaro.velocity.storage.history.segment.block;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.DirectOutputStream;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.IoErrorKind;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Appends to a {@link BlockFile} past its committed pages. Confined to one thread. */
public final class BlockWriter implements Closeable {
    /** A block grows by a page if more than its size divided by this would otherwise stay unused. */
    private static final int MAX_UNUSED_DIVISOR = 8;

    /** The rest of a spare file may have expired events, so it stays only while this many appends would overwrite it. */
    private static final int MAX_SPARE_APPEND_COUNT = 16;

    private final Path path;
    private final BlockFile file;
    private final Pacer pacer;
    private final Page checksums = new Page();
    private final ByteWriter content = new ByteWriter(Page.BYTES);
    private final byte[] page = new byte[Page.BYTES];
    private @Nullable DirectOutputStream output;
    private int pageCount;
    private int capacity = Page.CONTENT_BYTES;
    private long sortKey;
    private long contentHash;

    public BlockWriter(Path directory, BlockFile file, Pacer pacer) {
        this.file = file;
        this.pacer = pacer;
        path = directory.resolve(file.getName());
        pageCount = file.pageCount();
        sortKey = file.tailSortKey();
        contentHash = file.contentHash();
        content.writeBytes(file.tail());
    }

    /** Returns the index of the first page of the current block. */
    public int getPageIndex() {
        return pageCount;
    }

    public int getFreeBytes() {
        return capacity - content.getSize();
    }

    /** Returns the current block, to which the caller adds at most {@link #getFreeBytes}. A new one gets {@code newSortKey}. */
    public ByteWriter openBlock(long newSortKey) {
        if (content.isEmpty()) {
            sortKey = newSortKey;
        }
        return content;
    }

    /** Starts the next block, or enlarges the current one if too much of it is unused. */
    public void addPage() throws IOException {
        if (getFreeBytes() > capacity / MAX_UNUSED_DIVISOR) {
            capacity += Page.CONTENT_BYTES * Math.ceilDiv(capacity, MAX_UNUSED_DIVISOR * Page.CONTENT_BYTES);
        } else {
            writeBlock();
        }
    }

    /** Writes the current block unless it is empty, and returns the index of the first page of the next. */
    public int endBlock() throws IOException {
        writeBlock();
        return pageCount;
    }

    /** Adds an item that no block boundary divides. */
    public void appendItem(long itemSortKey, byte[] array, int offset, int length) throws IOException {
        while (length > getFreeBytes()) {
            addPage();
        }
        openBlock(itemSortKey).writeBytes(array, offset, length);
    }

    /** Syncs the file and, if the file is new, its directory. A sealed file has no incomplete block, and nothing after its pages. */
    public BlockFile finishFile(boolean shouldSeal) throws IOException {
        if (shouldSeal || content.getSize() > Page.CONTENT_BYTES) {
            writeBlock();
        }
        if (output == null && pageCount > 0 && hasUncommittedBytes()) {
            output = new DirectOutputStream(path, file.getCommittedBytes(), pacer);
        }
        if (output != null) {
            try (DirectOutputStream finished = output) {
                output = null;
                long appendedBytes = (long) (pageCount - file.pageCount()) * Page.BYTES;
                finished.finishAppend(shouldSeal ? 0 : MAX_SPARE_APPEND_COUNT * appendedBytes);
                if (file.pageCount() == 0) {
                    Directories.syncPath(path.resolveSibling("."));
                }
            } catch (IOException failure) {
                throw IoErrorKind.translateFailure(path, failure);
            }
        }
        return new BlockFile(
                file.prefix(),
                file.id(),
                file.generation(),
                file.salt(),
                pageCount,
                contentHash,
                sortKey,
                content.toByteArray());
    }

    @Override
    public void close() throws IOException {
        DirectOutputStream abandoned = output;
        output = null;
        if (abandoned != null) {
            abandoned.close();
        }
    }

    /** A file that cannot be examined is damage that only a read reports. */
    private boolean hasUncommittedBytes() {
        try {
            return Files.size(path) > file.getCommittedBytes();
        } catch (IOException _) {
            return false;
        }
    }

    private void writeBlock() throws IOException {
        int length = content.getSize();
        for (int index = 0; index < Page.countPages(length); index++) {
            int copiedBytes = Math.min(Page.CONTENT_BYTES, length - index * Page.CONTENT_BYTES);
            LittleEndian.putInt(page, Page.LENGTH_OFFSET, index == 0 ? length : -index);
            LittleEndian.putLong(page, Page.SORT_KEY_OFFSET, sortKey);
            System.arraycopy(content.getArray(), index * Page.CONTENT_BYTES, page, Page.CONTENT_OFFSET, copiedBytes);
            Arrays.fill(page, Page.CONTENT_OFFSET + copiedBytes, Page.BYTES, (byte) 0);
            LittleEndian.putInt(page, 0, checksums.computeChecksum(file.salt(), pageCount, page, 0));
            writePage();
        }
        content.clear();
        capacity = Page.CONTENT_BYTES;
    }

    private void writePage() throws IOException {
        try {
            if (output == null) {
                if (pageCount == 0) {
                    PrivateFiles.createFileIfAbsent(path);
                }
                output = new DirectOutputStream(path, (long) pageCount * Page.BYTES, pacer);
            }
            output.write(page, 0, Page.BYTES);
            pageCount++;
            contentHash = Page.extendContentHash(contentHash, LittleEndian.getInt(page, 0));
        } catch (NoSuchFileException cause) {
            throw new DamagedStoreException(path + " is missing", cause);
        } catch (IOException failure) {
            throw IoErrorKind.translateFailure(path, failure);
        }
    }
}
