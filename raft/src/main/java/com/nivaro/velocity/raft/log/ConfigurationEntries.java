package com.nivaro.velocity.raft.log;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.quorum.Configuration;

/** The payload of an {@link EntryType#CONFIGURATION} entry. */
public final class ConfigurationEntries {
    private ConfigurationEntries() {}

    public static byte[] encodePayload(Configuration configuration) {
        return new ByteWriter()
                .writeByte(EntryType.CONFIGURATION)
                .writeBytes(configuration.encode())
                .toByteArray();
    }

    public static Configuration decodePayload(byte[] payload) {
        return Configuration.read(new ByteReader(payload, 1, payload.length - 1));
    }
}
