package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.codec.ReadHeader;
import com.nivaro.velocity.client.internal.codec.StreamCodec;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The values of one key of a feature set, at exactly {@code position} and {@code asOf}. They never include the event that
 * asked for them.
 *
 * @param position in the key's partition. For the primary key and the local keys, its offset precedes that of the event.
 * @param stale false only if the values reflect everything that was acknowledged before the call
 * @param stalenessMillis if {@code stale}, they reflect everything that was acknowledged this long before the call
 */
public record KeyFeatures(Aggregates aggregates, Position position, long asOf, boolean stale, long stalenessMillis) {
    /** Reads the {@link FeatureAnswer} at the start of {@code answer}, and adds the names of its missing keys to {@code missing}. */
    static Map<String, KeyFeatures> readAll(ByteReader answer, StreamCodec stream, List<String> missing) {
        Map<String, KeyFeatures> features = new LinkedHashMap<>();
        for (int count = answer.readCount(); count > 0; count--) {
            int keyIndex = answer.readVarInt();
            String keyName = stream.getKeyName(keyIndex);
            ByteReader content = new ByteReader(answer.readSizedBytes());
            if (content.hasRemaining()) {
                ReadHeader header = ReadHeader.read(content, content.readVarInt());
                Aggregates aggregates =
                        Aggregates.wrap(content, stream.getAggregateNames(keyIndex), stream.getHasher(), keyIndex);
                features.put(
                        keyName,
                        new KeyFeatures(
                                aggregates,
                                header.position(),
                                header.asOf(),
                                header.stale(),
                                header.stalenessMillis()));
            } else {
                missing.add(keyName);
            }
        }
        return Collections.unmodifiableMap(features);
    }
}
