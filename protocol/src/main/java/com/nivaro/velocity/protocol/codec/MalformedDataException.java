package com.nivaro.velocity.protocol.codec;

/** Bytes that do not follow their format. The decoder that throws it has changed no state. */
public final class MalformedDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedDataException(String message) {
        super(message);
    }
}
