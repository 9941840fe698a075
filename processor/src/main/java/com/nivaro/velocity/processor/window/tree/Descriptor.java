package com.nivaro.velocity.processor.window.tree;

/**
 * Describes a node of an {@link EntryTree} in the 64 bits that precede its handle, so that expiry and routing do
 * not have to load the node.
 *
 * <pre>
 * | newest time: 48 | height: 8 | item count: 8 |
 * </pre>
 */
public final class Descriptor {
    public static final long MIN_TIME = -(1L << 47);
    public static final long MAX_TIME = (1L << 47) - 1;

    private Descriptor() {}

    static long encodeDescriptor(long newestTime, int height, int itemCount) {
        return newestTime << 16 | (long) height << 8 | itemCount;
    }

    static long getNewestTime(long descriptor) {
        return descriptor >> 16;
    }

    static int getHeight(long descriptor) {
        return (int) descriptor >>> 8 & 0xFF;
    }

    static int getItemCount(long descriptor) {
        return (int) descriptor & 0xFF;
    }
}
