package com.nivaro.velocity.storage.backup;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An {@link ObjectStore} has refused a request or has not answered. That says nothing about the stored bytes, or about any node. */
public final class ObjectStoreException extends IOException {
    private static final long serialVersionUID = 1;

    public ObjectStoreException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
