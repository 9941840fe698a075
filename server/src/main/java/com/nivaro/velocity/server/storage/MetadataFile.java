package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.server.config.ChecksummedFile;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.storage.file.IoErrorKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's durable copy of the cluster's metadata: a format version, a {@link MetadataSnapshot} and a checksum. */
public record MetadataFile(Path path) {
    private static final Logger LOGGER = LoggerFactory.getLogger(MetadataFile.class);
    private static final int MIN_RESERVE_BYTES = 256 << 10;
    private static final int FORMAT_VERSION = 1;

    /** Returns null if the file is absent or damaged. */
    public @Nullable MetadataSnapshot readSnapshot() throws IOException {
        ByteReader reader = ChecksummedFile.verifyContent(ChecksummedFile.readFile(path));
        if (reader == null) {
            return null;
        }
        int version = reader.readVarInt();
        if (version != FORMAT_VERSION) {
            throw new ConfigException("%s has format version %s, but this release reads version %s"
                    .formatted(path, version, FORMAT_VERSION));
        }
        return MetadataSnapshot.read(reader);
    }

    /** Succeeds on a full disk too, in the space of a reserve file, so that the schema and the map can still change. */
    public void writeSnapshot(MetadataSnapshot snapshot) throws IOException {
        ByteWriter writer = new ByteWriter().writeVarLong(FORMAT_VERSION);
        snapshot.write(writer);
        byte[] content = ChecksummedFile.appendChecksum(writer);
        Path reserve = path.resolveSibling(path.getFileName() + ".reserve");
        try {
            ChecksummedFile.replaceFile(path, content);
        } catch (IOException failure) {
            if (IoErrorKind.classifyFailure(failure) != IoErrorKind.NO_SPACE || !Files.deleteIfExists(reserve)) {
                throw IoErrorKind.translateFailure(path, failure);
            }
            ChecksummedFile.replaceFile(path, content);
        }
        refillReserve(reserve, Math.max(MIN_RESERVE_BYTES, 2 * content.length));
    }

    /** The bytes are random, because a file system can store zeros without space. */
    private static void refillReserve(Path reserve, int byteCount) {
        if (reserve.toFile().length() < byteCount) {
            byte[] filler = new byte[2 * byteCount];
            ThreadLocalRandom.current().nextBytes(filler);
            try {
                Files.write(reserve, filler);
            } catch (IOException failure) {
                LOGGER.warn("{} is smaller than {} bytes: {}", reserve, byteCount, failure.toString());
            }
        }
    }
}
