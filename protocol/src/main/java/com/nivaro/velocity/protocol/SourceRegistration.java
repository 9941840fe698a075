package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records that a connector has begun to read the source {@code name} into a stream. Only an explicit replacement changes it.
 *
 * @param value opaque to the cluster
 */
public record SourceRegistration(int streamId, String name, String value) {
    public static SourceRegistration read(ByteReader reader) {
        return new SourceRegistration(reader.readVarInt(), reader.readString(), reader.readString());
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(streamId).writeString(name).writeString(value);
    }

    /** Returns the element of {@code registrations} with this {@code streamId} and {@code name}, or null. */
    public @Nullable SourceRegistration findMatch(List<SourceRegistration> registrations) {
        return registrations.stream()
                .filter(other -> other.streamId == streamId && other.name.equals(name))
                .findAny()
                .orElse(null);
    }
}
