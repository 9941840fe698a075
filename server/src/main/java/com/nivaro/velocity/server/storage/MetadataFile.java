package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.server.config.ChecksummedFile;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A node's durable copy of the cluster's metadata: a format version, a {@link MetadataSnapshot} and a checksum. */
public record MetadataFile(Path path) {
    private static final int FORMAT_VERSION = 1;

    /** Returns null if the file is absent or damaged. */
    public @Nullable MetadataSnapshot readSnapshot() throws IOException {
        ByteReader reader = Files.exists(path) ? ChecksummedFile.verifyContent(Files.readAllBytes(path)) : null;
        if (reader == null) {
            return null;
        }
        int version = reader.readVarInt();
        if (version != FORMAT_VERSION) {
            throw new ConfigException("%s has format version %d, but this release reads version %d"
                    .formatted(path, version, FORMAT_VERSION));
        }
        return MetadataSnapshot.read(reader);
    }

    public void writeSnapshot(MetadataSnapshot snapshot) throws IOException {
        ByteWriter writer = new ByteWriter().writeVarLong(FORMAT_VERSION);
        snapshot.write(writer);
        ChecksummedFile.replaceFile(path, ChecksummedFile.appendChecksum(writer));
    }
}
