package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.IoErrorKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/** A file of 4 KiB pages. Each ends with the CRC-32C of its content, the file's salt and its own index. */
record PageFile(Path path, long salt, long pageCount) {
    static final int PAGE_BYTES = DirectFiles.BLOCK_BYTES;
    static final int CONTENT_BYTES = PAGE_BYTES - Integer.BYTES;

    /** Returns an array for a page, with room for the salt and the index while its checksum is computed. */
    static byte[] createPage() {
        return new byte[CONTENT_BYTES + 2 * Long.BYTES];
    }

    /** Overwrites the bytes of {@code page} after its content. */
    static int computeChecksum(byte[] page, long salt, long pageIndex) {
        LittleEndian.putLong(page, CONTENT_BYTES, salt);
        LittleEndian.putLong(page, CONTENT_BYTES + Long.BYTES, pageIndex);
        var checksum = new CRC32C();
        checksum.update(page, 0, page.length);
        return (int) checksum.getValue();
    }

    long getByteCount() {
        return pageCount * PAGE_BYTES;
    }

    FileChannel openChannel() throws IOException {
        try {
            if (Files.size(path) < getByteCount()) {
                throw new DamagedStoreException("%s has fewer than %s bytes".formatted(path, getByteCount()));
            }
            return DirectFiles.openDirect(path, StandardOpenOption.READ);
        } catch (NoSuchFileException cause) {
            throw new DamagedStoreException(path + " is missing", cause);
        } catch (IOException failure) {
            throw IoErrorKind.translateFailure(path, failure);
        }
    }

    /** Reads up to the limit of {@code buffer} or the end of the file, and flips the buffer. */
    void readPages(FileChannel channel, long firstPageIndex, ByteBuffer buffer) throws IOException {
        try {
            int readBytes;
            do {
                readBytes = channel.read(buffer, firstPageIndex * PAGE_BYTES + buffer.position());
            } while (buffer.hasRemaining() && readBytes > 0 && readBytes % PAGE_BYTES == 0);
            buffer.flip();
        } catch (IOException failure) {
            throw IoErrorKind.translateFailure(path, failure);
        }
    }

    /** Moves the next page of {@code source} to {@code page}, and verifies it. */
    void takePage(ByteBuffer source, long pageIndex, byte[] page) throws DamagedStoreException {
        if (source.remaining() < PAGE_BYTES || pageIndex >= pageCount) {
            throw reportDamage(pageIndex, "is missing");
        }
        source.get(page, 0, PAGE_BYTES);
        if (LittleEndian.getInt(page, CONTENT_BYTES) != computeChecksum(page, salt, pageIndex)) {
            throw reportDamage(pageIndex, "fails its checksum");
        }
    }

    DamagedStoreException reportDamage(long pageIndex, String reason) {
        return new DamagedStoreException("page %s of %s %s".formatted(pageIndex, path, reason));
    }
}
