package com.nivaro.velocity.processor.aggregate;

import java.util.AbstractList;
import java.util.List;

/**
 * The window chunks of one checkpoint that expire together. The parts of a checkpoint have different key names, so their order
 * does not matter.
 *
 * @param chunks opaque, at most 1 MiB each, and replayed in order at start
 * @param expiryTime they can be deleted once the {@code CheckpointCut#logTime} of a cut reaches this
 */
public record WindowPart(List<byte[]> chunks, long expiryTime) {
    /** Returns a view of the chunks of all {@code parts}. */
    public static List<byte[]> joinChunks(List<WindowPart> parts) {
        return new AbstractList<>() {
            @Override
            public byte[] get(int index) {
                for (WindowPart part : parts) {
                    if (index < part.chunks.size()) {
                        return part.chunks.get(index);
                    }
                    index -= part.chunks.size();
                }
                throw new IndexOutOfBoundsException("the index exceeds size=" + size());
            }

            @Override
            public int size() {
                return parts.stream().mapToInt(part -> part.chunks.size()).sum();
            }
        };
    }
}
