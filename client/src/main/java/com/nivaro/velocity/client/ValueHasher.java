package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.HashKey;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the sensitive values of one stream by their keyed hash, so that no node receives them. On the wire a hash is
 * a {@code text} of the UUID kind; callers see it with {@link #PREFIX}, and may pass that form back. Thread-safe.
 */
final class ValueHasher {
    private static final String PREFIX = "hash:";
    private static final Pattern PRINTED_HASH = Pattern.compile(PREFIX + "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
    private static final int TYPICAL_VALUE_BYTES = 32;

    private final String streamName;

    /** Null until a node has sent it, which it does only for a credential with a role on the stream. */
    private volatile @Nullable HashKey key;

    ValueHasher(String streamName) {
        this.streamName = streamName;
    }

    /** Returns the form of a hash from the wire that callers see. */
    static String formatHash(String hash) {
        return PREFIX + hash;
    }

    void setKey(HashKey hashKey) {
        key = hashKey;
    }

    /** Returns the wire form of the hash of {@code value}, which has the limits of a key. {@code label} names it. */
    String computeHash(String label, String value) {
        if (value.startsWith(PREFIX)) {
            if (!PRINTED_HASH.matcher(value).matches()) {
                throw new VelocityException(
                        ErrorCode.INVALID_INPUT,
                        "%s starts with '%s', but is not a hash from an answer".formatted(label, PREFIX));
            }
            return value.substring(PREFIX.length());
        }
        HashKey hashKey = key;
        if (hashKey == null) {
            throw new VelocityException(
                    ErrorCode.FORBIDDEN, "the credential has no role on stream '%s'".formatted(streamName));
        }
        ByteWriter text = new ByteWriter(TYPICAL_VALUE_BYTES);
        FieldCodec.writeKey(text, label, value);
        return SipHash128.computeHash(hashKey.low(), hashKey.high(), text.getArray(), text.getSize())
                .toString();
    }
}
