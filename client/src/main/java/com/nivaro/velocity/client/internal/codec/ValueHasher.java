package com.nivaro.velocity.client.internal.codec;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.hashing.HashAlgorithm;
import com.nivaro.velocity.protocol.hashing.HashKey;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the sensitive values of one stream by their keyed hash, or leaves that to a node if it lacks the key. On the
 * wire a hash is a {@code text} of the UUID kind; callers see it with a prefix, and may pass that form back. Thread-safe.
 */
public final class ValueHasher {
    private static final String PREFIX = "hash:";

    /** Keeps a node from mistaking a clear value that has the form of a UUID for a hash. */
    private static final String CLEAR_UUID_PREFIX = PREFIX + "clear:";

    private static final Pattern WIRE_HASH = Pattern.compile("[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}");
    private static final Pattern PRINTED_HASH =
            Pattern.compile("(" + PREFIX + "(?:[0-9a-f]{8}:)?)(" + WIRE_HASH.pattern() + ")");

    private final String streamName;
    private final Runnable clearValueListener;

    /** Null until a node has described the stream's hashes. */
    private volatile @Nullable String printedPrefix;

    /** Null until a node has sent the key. */
    private volatile @Nullable KeyedHash hashFunction;

    private volatile List<List<Integer>> hashAggregateIds = List.of();

    /** {@code clearValueListener} runs before {@link #writeValue} writes a value that a node must hash. */
    ValueHasher(String streamName, Runnable clearValueListener) {
        this.streamName = streamName;
        this.clearValueListener = clearValueListener;
    }

    /** Returns a hasher outside any client. {@code hashing} has a key if it is to hash values. */
    public static ValueHasher create(StreamHashing hashing) {
        ValueHasher hasher = new ValueHasher(hashing.stream(), () -> {});
        hasher.updateHashing(hashing, true);
        return hasher;
    }

    /** Called on the I/O thread. A key never changes, so a node that omits it does not remove it. */
    void updateHashing(StreamHashing hashing, boolean isOfLatestSchema) {
        // Applications may have stored the hashes of a SipHash stream, so those keep the form of release 0.1.0.
        boolean usesSipHash = hashing.algorithm() == HashAlgorithm.SIPHASH;
        printedPrefix = usesSipHash ? PREFIX : PREFIX + HexFormat.of().toHexDigits(hashing.tag()) + ":";
        if (isOfLatestSchema) {
            hashAggregateIds = hashing.hashAggregateIds();
        }
        HashKey key = hashing.key();
        if (key != null && hashFunction == null) {
            hashFunction = usesSipHash ? createSipHash(key) : new AesCmac(key)::computeHash;
        }
    }

    /** Returns the form of a hash from the wire that callers see. */
    public String formatHash(String hash) {
        String prefix = printedPrefix;
        return (prefix == null ? PREFIX : prefix) + hash;
    }

    /** Returns what callers see for the {@code text} value of an aggregate. */
    public String formatAggregate(int keyIndex, int aggregateId, String text) {
        List<List<Integer>> idsByKey = hashAggregateIds;
        boolean isHash = keyIndex < idsByKey.size() && idsByKey.get(keyIndex).contains(aggregateId);
        // An answer can be from just before the aggregate was redefined.
        return isHash && WIRE_HASH.matcher(text).matches() ? formatHash(text) : text;
    }

    /** Writes the text to send for a caller's {@code value}, which has the limits of a key. {@code label} names it. */
    void writeValue(ByteWriter writer, String label, String value) {
        KeyedHash function = hashFunction;
        if (value.startsWith(PREFIX)) {
            PackedText.write(writer, parseHash(label, value));
            return;
        }
        int offset = writer.getSize();
        FieldCodec.writeKey(writer, label, value);
        if (function == null) {
            writer.truncate(offset);
            PackedText.write(writer, markClearValue(value));
            return;
        }
        // The hash replaces its input, so the clear value is not sent.
        UUID hash = function.computeHash(writer.getArray(), offset, writer.getSize() - offset);
        writer.truncate(offset);
        PackedText.writeUuid(writer, hash);
    }

    /** Returns the text that {@link #writeValue} writes. */
    String encodeValue(String label, String value) {
        ByteWriter text = new ByteWriter();
        writeValue(text, label, value);
        return PackedText.read(new ByteReader(text.getArray(), 0, text.getSize()));
    }

    private String markClearValue(String value) {
        if (printedPrefix == null) {
            throw new VelocityException(
                    ErrorCode.FORBIDDEN, "the credential has no role on stream '%s'".formatted(streamName));
        }
        clearValueListener.run();
        return WIRE_HASH.matcher(value).matches() ? CLEAR_UUID_PREFIX + value : value;
    }

    /** Returns the hash of what {@link #encodeValue} has returned in a client that lacks the key. */
    public String hashClearValue(String text) {
        if (hashFunction == null) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM, "the node lacks the hash key of stream '%s'".formatted(streamName));
        }
        return encodeValue(
                "a sensitive value",
                text.startsWith(CLEAR_UUID_PREFIX) ? text.substring(CLEAR_UUID_PREFIX.length()) : text);
    }

    private String parseHash(String label, String value) {
        Matcher matcher = PRINTED_HASH.matcher(value);
        if (!matcher.matches()) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "%s starts with '%s', but is not a hash from an answer".formatted(label, PREFIX));
        }
        if (!matcher.group(1).equals(formatHash(""))) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "%s is a hash of another stream or cluster; those of stream '%s' have the form %s"
                            .formatted(label, streamName, formatHash("UUID")));
        }
        return matcher.group(2);
    }

    private static KeyedHash createSipHash(HashKey key) {
        return (input, offset, length) -> SipHash128.computeHash(key.low(), key.high(), input, offset, length);
    }

    private interface KeyedHash {
        UUID computeHash(byte[] input, int offset, int length);
    }
}
