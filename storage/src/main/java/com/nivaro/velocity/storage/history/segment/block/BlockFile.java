package com.nivaro.velocity.storage.history.segment.block;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The committed content of a file: {@code pageCount} pages on disk, and the last block while it is incomplete. That block
 * is kept in the manifest, so a small append neither wastes nor rewrites a page. Its index is {@code pageCount}.
 *
 * @param generation is 0, and rises with each rewrite of the file
 * @param salt is part of each checksum, so the pages of another file are never accepted
 * @param contentHash combines the checksums of the pages. Two replicas can continue one file differently, with one salt.
 * @param tail the content of the incomplete block, which is never modified
 */
public record BlockFile(
        String prefix,
        long id,
        int generation,
        long salt,
        int pageCount,
        long contentHash,
        long tailSortKey,
        byte[] tail) {
    public static BlockFile createEmpty(String prefix, long id, long salt) {
        return new BlockFile(prefix, id, 0, salt, 0, 0, 0, new byte[0]);
    }

    /** Returns an empty file that can replace this one. */
    public BlockFile createSuccessor(int newGeneration, long newSalt) {
        return new BlockFile(prefix, id, newGeneration, newSalt, 0, 0, 0, new byte[0]);
    }

    public static BlockFile read(String prefix, ByteReader reader) {
        return new BlockFile(
                prefix,
                reader.readCounter(),
                reader.readVarInt(),
                reader.readLong(),
                reader.readVarInt(),
                reader.readLong(),
                reader.readVarLong(),
                reader.readSizedBytes());
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(id).writeVarLong(generation).writeLong(salt).writeVarLong(pageCount);
        writer.writeLong(contentHash).writeVarLong(tailSortKey).writeSizedBytes(tail);
    }

    /** The file exists only if {@code pageCount} is positive. */
    public String getName() {
        return prefix + "-" + id + "-" + generation;
    }

    public long getCommittedBytes() {
        return (long) pageCount * Page.BYTES;
    }

    /** Returns the index after the last page, where the incomplete block counts as a page. */
    public int getEndPage() {
        return pageCount + (tail.length > 0 ? 1 : 0);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof BlockFile file
                && getName().equals(file.getName())
                && salt == file.salt
                && pageCount == file.pageCount
                && contentHash == file.contentHash
                && tailSortKey == file.tailSortKey
                && Arrays.equals(tail, file.tail);
    }

    @Override
    public int hashCode() {
        return Objects.hash(id, salt, pageCount);
    }
}
