package com.nivaro.velocity.storage.checkpoint;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A file of a partition is missing or fails its checksum. */
public final class DamagedStoreException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedStoreException(String message) {
        super(message);
    }

    DamagedStoreException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
