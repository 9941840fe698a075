package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.MalformedDataException;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.NodeConfig;

/** What a backup records about its cluster, apart from the partitions. It never holds the secret itself. */
public record BackupSettings(long secretFingerprint, long schemaFingerprint, String schemaText) {
    private static final int FORMAT_VERSION = 1;

    public static BackupSettings fromConfig(NodeConfig config) {
        return new BackupSettings(
                config.security().getSecretFingerprint(), config.schema().getFingerprint(), config.schemaText());
    }

    public static BackupSettings decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException("the backup's settings have version=%d, but this release reads %d"
                    .formatted(version, FORMAT_VERSION));
        }
        BackupSettings settings = new BackupSettings(reader.readLong(), reader.readLong(), reader.readString());
        reader.requireEnd();
        return settings;
    }

    /** Throws {@link ConfigException} if a node with {@code config} would misread the backup's data. */
    void requireMatch(NodeConfig config) {
        if (config.schema().getDescriptor().hasSensitiveField()
                && config.security().getSecretFingerprint() != secretFingerprint) {
            throw new ConfigException(
                    "the backup has sensitive fields, and so needs the secret of its cluster: set secret_file,"
                            + " or give --secret-file with --directory");
        }
        if (config.schema().getFingerprint() != schemaFingerprint) {
            throw new ConfigException(
                    "the configuration has another schema than the backup; `velocity backup schema` prints the backup's");
        }
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .writeLong(secretFingerprint)
                .writeLong(schemaFingerprint)
                .writeString(schemaText)
                .toByteArray();
    }
}
