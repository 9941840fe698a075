package com.nivaro.velocity.storage.file;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A file of a partition is missing, unreadable or fails its checksum. */
public final class DamagedStoreException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedStoreException(String message) {
        super(message);
    }

    public DamagedStoreException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
