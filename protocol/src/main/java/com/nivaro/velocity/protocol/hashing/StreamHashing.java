package com.nivaro.velocity.protocol.hashing;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells a client about the sensitive values of one stream.
 *
 * @param tag is printed with each hash, and differs between streams and between secrets; it reveals nothing of the key
 * @param key null unless the client's credential has the grant {@code hash_key} on the stream
 * @param hashAggregateIds by key index, the ids of the aggregates whose value is a hash
 */
public record StreamHashing(
        String stream,
        HashAlgorithm algorithm,
        int tag,
        @Nullable HashKey key,
        List<List<Integer>> hashAggregateIds) {

    /** Reads the end of a frame. A node of release 0.1.0 sends only the first of the two lists. */
    public static List<StreamHashing> readAll(ByteReader reader) {
        List<HashKey> sipHashKeys = reader.readList(HashKey::read);
        return reader.hasRemaining()
                ? reader.readList(StreamHashing::read)
                : sipHashKeys.stream()
                        .map(key -> new StreamHashing(key.stream(), HashAlgorithm.SIPHASH, 0, key, List.of()))
                        .toList();
    }

    /** A client of release 0.1.0 reads only the first list and uses SipHash, so no other key may be in it. */
    public static void writeAll(ByteWriter writer, List<StreamHashing> hashings) {
        List<HashKey> sipHashKeys = hashings.stream()
                .filter(hashing -> hashing.algorithm == HashAlgorithm.SIPHASH)
                .map(StreamHashing::key)
                .filter(Objects::nonNull)
                .toList();
        writer.writeList(sipHashKeys, HashKey::write).writeList(hashings, StreamHashing::write);
    }

    private static StreamHashing read(ByteReader reader) {
        return new StreamHashing(
                reader.readString(),
                HashAlgorithm.read(reader),
                reader.readInt(),
                reader.readBoolean() ? HashKey.read(reader) : null,
                reader.readList(ids -> ids.readList(ByteReader::readVarInt)));
    }

    private void write(ByteWriter writer) {
        algorithm.write(writer.writeString(stream));
        writer.writeInt(tag).writeBoolean(key != null);
        if (key != null) {
            key.write(writer);
        }
        writer.writeList(hashAggregateIds, (ids, out) -> out.writeList(ids, (id, idOut) -> idOut.writeVarLong(id)));
    }
}
