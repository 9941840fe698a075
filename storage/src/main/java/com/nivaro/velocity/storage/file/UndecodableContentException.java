package com.nivaro.velocity.storage.file;

import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.io.IOException;

/**
 * Stored bytes have passed their checksums, but their consumer has refused them. That is not damage: the cause may be a
 * defect that every replica has.
 */
public final class UndecodableContentException extends IOException {
    private static final long serialVersionUID = 1;

    public UndecodableContentException(String subject, MalformedDataException cause) {
        super("%s has valid checksums but cannot be decoded: %s".formatted(subject, cause.getMessage()), cause);
    }
}
