package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.codec.ByteReader;

/** Checks the version byte of stored data. */
public final class FormatVersions {
    private FormatVersions() {}

    /** Advances {@code reader} past the version and returns it. */
    public static ByteReader readVersion(ByteReader reader, int supportedVersion, String formatName) {
        int version = reader.readByte();
        if (version != supportedVersion) {
            throw new IllegalStateException("%s has format version=%s, but this release reads version=%s"
                    .formatted(formatName, version, supportedVersion));
        }
        return reader;
    }
}
