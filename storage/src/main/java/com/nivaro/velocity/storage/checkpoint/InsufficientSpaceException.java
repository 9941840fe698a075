package com.nivaro.velocity.storage.checkpoint;

import java.io.IOException;

/** The rest of a copy does not fit the receiver's disk. */
final class InsufficientSpaceException extends IOException {
    private static final long serialVersionUID = 1;

    InsufficientSpaceException(String message) {
        super(message);
    }
}
