package com.nivaro.velocity.processor.window.tree;

/**
 * Describes the entries of a key in 64 bits, so that expiry does not have to load them.
 *
 * <pre>
 * | newest time: 48 | kind: 16 |
 * </pre>
 */
public final class Descriptor {
    public static final long MIN_TIME = -(1L << 47);
    public static final long MAX_TIME = (1L << 47) - 1;

    private Descriptor() {}

    public static long encodeDescriptor(long newestTime, int kind) {
        return newestTime << Character.SIZE | kind;
    }

    public static long getNewestTime(long descriptor) {
        return descriptor >> Character.SIZE;
    }

    public static int getKind(long descriptor) {
        return (char) descriptor;
    }
}
