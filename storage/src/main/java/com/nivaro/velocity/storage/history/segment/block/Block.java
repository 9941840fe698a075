package com.nivaro.velocity.storage.history.segment.block;

import com.nivaro.velocity.protocol.codec.ByteReader;

/**
 * The verified content of the pages from {@code pageIndex} to {@code endPage}.
 *
 * @param sortKey does not fall from one block of a file to the next
 * @param array has the content, followed by at least {@link #PADDING_BYTES}
 */
public record Block(int pageIndex, int endPage, long sortKey, byte[] array, int length) {
    /** Lets a reader load whole words at any bit of the content. */
    public static final int PADDING_BYTES = 16;

    public ByteReader openContent() {
        return new ByteReader(array, 0, length);
    }
}
