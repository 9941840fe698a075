package com.nivaro.velocity.processor.feature;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.delta.KeyFingerprints;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks the partition of a secondary key for its current values.
 *
 * @param fieldCount the number of texts in {@code value}
 */
public record SecondaryKeyQuery(int streamId, int keyIndex, byte[] value, int fieldCount) {
    /** Writes a query whose value is the first {@code length} bytes of {@code value}. */
    public static void write(int streamId, int keyIndex, byte[] value, int length, ByteWriter message) {
        message.writeVarLong(streamId)
                .writeVarLong(keyIndex)
                .writeVarLong(length)
                .writeBytes(value, 0, length);
    }

    public void write(ByteWriter message) {
        write(streamId, keyIndex, value, value.length, message);
    }

    /** Throws {@link MalformedDataException} unless the value consists of texts that have the size of a key. */
    public static SecondaryKeyQuery read(ByteReader message) {
        int streamId = message.readVarInt();
        int keyIndex = message.readVarInt();
        byte[] value = message.readSizedBytes();
        int fieldCount = 0;
        for (ByteReader texts = new ByteReader(value); texts.hasRemaining(); fieldCount++) {
            int byteCount = PackedText.validate(texts);
            if (byteCount < 1 || byteCount > Limits.MAX_KEY_BYTES) {
                throw new MalformedDataException("a query has a key field with byteCount=%s".formatted(byteCount));
            }
        }
        return new SecondaryKeyQuery(streamId, keyIndex, value, fieldCount);
    }

    /** Returns the windows of the key, or null if this version of the schema has no such secondary key. */
    public @Nullable KeyWindows findWindows(PartitionWindows windows) {
        List<StreamDefinition> streams = windows.getSchema().getStreams();
        if (streamId >= streams.size()
                || keyIndex >= streams.get(streamId).keys().size()) {
            return null;
        }
        KeyDefinition key = streams.get(streamId).keys().get(keyIndex);
        return key.isSecondary() && !key.isDropped() && key.fields().size() == fieldCount
                ? windows.getWindows(streamId, keyIndex)
                : null;
    }

    public char computeFingerprint() {
        return KeyFingerprints.fromKeyHash(ClusterLayout.hashKey(value, 0, value.length));
    }
}
