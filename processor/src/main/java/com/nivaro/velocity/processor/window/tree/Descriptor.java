package com.nivaro.velocity.processor.window.tree;

/**
 * Describes a block of entries or a tree node in the 64 bits that precede its handle, so that expiry and routing do
 * not have to load the block.
 *
 * <pre>
 * | newest time: 48 | kind: 8 | item count: 8 |
 * </pre>
 *
 * The kind is the height of a tree node, or the capacity of a sequence's buffer.
 */
public final class Descriptor {
    public static final long MIN_TIME = -(1L << 47);
    public static final long MAX_TIME = (1L << 47) - 1;

    private Descriptor() {}

    public static long encodeDescriptor(long newestTime, int kind, int itemCount) {
        return newestTime << 16 | (long) kind << 8 | itemCount;
    }

    static long getNewestTime(long descriptor) {
        return descriptor >> 16;
    }

    public static int getKind(long descriptor) {
        return (int) descriptor >>> 8 & 0xFF;
    }

    static int getItemCount(long descriptor) {
        return (int) descriptor & 0xFF;
    }
}
