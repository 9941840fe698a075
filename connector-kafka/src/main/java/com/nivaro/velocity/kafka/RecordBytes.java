package com.nivaro.velocity.kafka;

import static com.nivaro.velocity.ingest.EventFormat.createInputError;

import com.nivaro.velocity.ingest.JsonMapping;
import com.nivaro.velocity.protocol.input.StrictText;
import java.math.BigInteger;
import java.util.Arrays;

/** Decodes the key, the value or a header of a record, which {@code source} names in errors. */
final class RecordBytes {
    /** A zero byte and the 4-byte id of a schema. */
    private static final int REGISTRY_PREFIX_LENGTH = 5;

    private RecordBytes() {}

    /** Returns where the JSON object in {@code bytes} starts. */
    static int findJsonOffset(String source, byte[] bytes) {
        if (hasRegistryPrefix(bytes, '{')) {
            return REGISTRY_PREFIX_LENGTH;
        }
        if (bytes.length >= REGISTRY_PREFIX_LENGTH && bytes[0] == 0 && bytes[1] == 0) {
            throw createInputError(
                    source + " has a schema registry's prefix, but is not JSON; Avro and Protobuf are not supported");
        }
        return 0;
    }

    /** Reads plain text or a JSON string. Binary data is refused, because its encoding cannot be told from its bytes. */
    static String decodeString(String source, byte[] bytes) {
        int offset = bytes.length != Long.BYTES && hasRegistryPrefix(bytes, '"') ? REGISTRY_PREFIX_LENGTH : 0;
        for (int index = offset; index < bytes.length; index++) {
            if (bytes[index] >= 0 && bytes[index] < ' ' && "\t\r\n".indexOf(bytes[index]) < 0) {
                throw createBinaryError(source);
            }
        }
        String text = StrictText.decodeUtf8(source, Arrays.copyOfRange(bytes, offset, bytes.length));
        if (text.startsWith("{\"") || text.startsWith("{ ") || text.startsWith("{\n") || text.startsWith("Struct{")) {
            throw createInputError(
                    "%s is a structure; map key.PATH for a member of a JSON key, or %s:text for all its text"
                            .formatted(source, source));
        }
        String content = text.startsWith("\"") ? JsonMapping.findString(text) : null;
        // After a registry's prefix, a quote that starts no JSON string is the length byte of an Avro string.
        if (content == null && offset > 0) {
            throw createBinaryError(source);
        }
        return content == null ? text : content;
    }

    private static RuntimeException createBinaryError(String source) {
        return createInputError(
                "%s is binary; map %s:int for a big-endian integer of 4 or 8 bytes".formatted(source, source));
    }

    /** Reads what Kafka's {@code IntegerSerializer} and {@code LongSerializer} write. */
    static String decodeInteger(String source, byte[] bytes) {
        if (bytes.length != Integer.BYTES && bytes.length != Long.BYTES) {
            throw createInputError("%s has %s bytes, but an integer has 4 or 8".formatted(source, bytes.length));
        }
        return new BigInteger(bytes).toString();
    }

    private static boolean hasRegistryPrefix(byte[] bytes, char firstCharacter) {
        return bytes.length > REGISTRY_PREFIX_LENGTH
                && bytes[0] == 0
                && bytes[REGISTRY_PREFIX_LENGTH] == firstCharacter;
    }
}
