package com.nivaro.velocity.protocol.hashing;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** The 128-bit key with which clients hash the sensitive values of one stream. */
public record HashKey(String stream, long low, long high) {
    public static HashKey read(ByteReader reader) {
        return new HashKey(reader.readString(), reader.readLong(), reader.readLong());
    }

    public void write(ByteWriter writer) {
        writer.writeString(stream).writeLong(low).writeLong(high);
    }

    @Override
    public String toString() {
        return "HashKey[stream=%s]".formatted(stream);
    }
}
