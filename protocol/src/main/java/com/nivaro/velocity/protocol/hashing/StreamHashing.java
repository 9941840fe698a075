package com.nivaro.velocity.protocol.hashing;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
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

    /** Skips the first of the two lists, in which a node of release 0.3.0 repeats the SipHash keys. */
    public static List<StreamHashing> readAll(ByteReader reader) {
        reader.readList(HashKey::read);
        return reader.readList(StreamHashing::read);
    }

    /** The first list is empty: no supported client uses it, but each expects its count. */
    public static void writeAll(ByteWriter writer, List<StreamHashing> hashings) {
        writer.writeVarLong(0).writeList(hashings, StreamHashing::write);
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
