package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.protocol.codec.ByteReader;

/**
 * The flags at the end of a client's HELLO. A client of release 0.2.0 or earlier sends none.
 *
 * @param findsQuotedKeys whether the client looks up the quoted spelling of an idempotency key itself
 * @param acceptsClock whether the client asks for {@code CLOCK} frames
 */
record ClientCapabilities(boolean findsQuotedKeys, boolean acceptsClock) {
    static ClientCapabilities read(ByteReader reader) {
        return new ClientCapabilities(readFlag(reader), readFlag(reader));
    }

    private static boolean readFlag(ByteReader reader) {
        return reader.hasRemaining() && reader.readByte() == 1;
    }
}
