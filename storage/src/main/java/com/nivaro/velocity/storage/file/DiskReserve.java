package com.nivaro.velocity.storage.file;

import java.io.IOException;
import java.nio.file.FileStore;

/** The free space below which a node refuses writes, so that it can still commit, checkpoint and delete. */
public final class DiskReserve {
    private static final long MIN_BYTES = 32L << 20;
    private static final long MAX_BYTES = 2L << 30;
    private static final int DIVISOR = 20;

    private DiskReserve() {}

    public static long computeBytes(FileStore disk) throws IOException {
        return Math.clamp(disk.getTotalSpace() / DIVISOR, MIN_BYTES, MAX_BYTES);
    }
}
