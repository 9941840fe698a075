package com.nivaro.velocity.storage.file;

import java.io.IOException;

/** A write failed for lack of space. The store is intact, and the same call may be repeated. */
public final class DiskFullException extends IOException {
    private static final long serialVersionUID = 1;

    public DiskFullException(IOException cause) {
        super(cause.getMessage(), cause);
    }

    /** Java and RocksDB expose ENOSPC and EDQUOT only as the C library's message. */
    public static boolean isDiskFull(IOException failure) {
        String message = String.valueOf(failure.getMessage());
        return message.contains("No space left on device") || message.contains("Disk quota exceeded");
    }
}
