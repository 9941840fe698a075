package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;

/** A file of a transfer has arrived with wrong checksums, so the sender's is probably damaged. */
public final class DamagedSourceException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedSourceException(DamagedStoreException cause) {
        super("the sender's checkpoint is damaged: " + cause.getMessage(), cause);
    }
}
