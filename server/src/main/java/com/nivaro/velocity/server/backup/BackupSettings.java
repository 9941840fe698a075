package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.NodeConfig;
import java.util.List;

/** What a backup records about its cluster, apart from the partitions. It never holds the secret itself. */
public record BackupSettings(long secretFingerprint, List<SchemaSource> schemas) {
    private static final int FORMAT_VERSION = 2;

    public static BackupSettings decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException("the backup's settings have version=%s, but this release reads %s"
                    .formatted(version, FORMAT_VERSION));
        }
        BackupSettings settings = new BackupSettings(reader.readLong(), reader.readList(SchemaSource::read));
        reader.requireEnd();
        if (settings.schemas.isEmpty()) {
            throw new MalformedDataException("the backup's settings have no schema");
        }
        return settings;
    }

    /** Throws {@link ConfigException} if a node with {@code config} would misread the backup's data. */
    public void requireMatch(NodeConfig config, Schema schema) {
        if (schema.getDescriptor().hasSensitiveField()
                && config.security().getSecretFingerprint() != secretFingerprint) {
            throw new ConfigException(
                    "the backup has sensitive fields, and so needs the secret of its cluster: set secret_file,"
                            + " or give --secret-file with --directory");
        }
    }

    public BackupSettings withSchemas(List<SchemaSource> newSchemas) {
        return new BackupSettings(secretFingerprint, newSchemas);
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .writeLong(secretFingerprint)
                .writeList(schemas, SchemaSource::write)
                .toByteArray();
    }
}
