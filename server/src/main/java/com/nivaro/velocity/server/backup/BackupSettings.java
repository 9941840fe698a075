package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.RestoreOrigin;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.NodeConfig;
import java.time.Instant;
import java.util.List;

/**
 * What a backup records about its cluster, apart from the partitions. It never holds the secret itself.
 *
 * @param isSecondLevel whether the cluster had that feature level; otherwise release 0.2.0 can read the settings
 * @param origin that of the cluster; the first level stores none, and has numbered decision ids
 * @param commandTimeMillis the wall clock of the command's machine at the cut; {@code Long.MAX_VALUE} at the first level
 */
public record BackupSettings(
        long secretFingerprint,
        List<SchemaSource> schemas,
        boolean isSecondLevel,
        RestoreOrigin origin,
        long commandTimeMillis) {
    private static final int FORMAT_VERSION = 2;
    private static final int SECOND_LEVEL_FORMAT_VERSION = 3;
    private static final RestoreOrigin NUMBERED_ORIGIN = RestoreOrigin.NONE.withNumberedDecisionIds();

    /** Returns settings of the first level. {@link #withMetadata} completes them. */
    public BackupSettings(long secretFingerprint, List<SchemaSource> schemas) {
        this(secretFingerprint, schemas, false, true);
    }

    /** Returns settings without a {@code commandTimeMillis}. */
    public BackupSettings(
            long secretFingerprint, List<SchemaSource> schemas, boolean isSecondLevel, boolean hasNumberedDecisionIds) {
        this(
                secretFingerprint,
                schemas,
                isSecondLevel,
                hasNumberedDecisionIds ? NUMBERED_ORIGIN : RestoreOrigin.NONE,
                Long.MAX_VALUE);
    }

    public static BackupSettings decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        int version = reader.readByte();
        if (version != FORMAT_VERSION && version != SECOND_LEVEL_FORMAT_VERSION) {
            throw new MalformedDataException("the backup's settings have version=%s, but this release reads %s and %s"
                    .formatted(version, FORMAT_VERSION, SECOND_LEVEL_FORMAT_VERSION));
        }
        BackupSettings settings = new BackupSettings(
                reader.readLong(),
                reader.readList(SchemaSource::read),
                version == SECOND_LEVEL_FORMAT_VERSION,
                version == FORMAT_VERSION ? NUMBERED_ORIGIN : RestoreOrigin.read(reader),
                version == FORMAT_VERSION ? Long.MAX_VALUE : reader.readLong());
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
        return new BackupSettings(secretFingerprint, newSchemas, isSecondLevel, origin, commandTimeMillis);
    }

    BackupSettings withCommandTime(long timeMillis) {
        return new BackupSettings(secretFingerprint, schemas, isSecondLevel, origin, timeMillis);
    }

    /**
     * Returns the earlier of {@code cutTime} and {@code commandTimeMillis}. If the cluster's clocks were fast at the cut,
     * writes that follow their correction precede {@code cutTime}.
     */
    public Instant computeLostSince(Instant cutTime) {
        return Instant.ofEpochMilli(Math.min(cutTime.toEpochMilli(), commandTimeMillis));
    }

    public BackupSettings withMetadata(MetadataState state) {
        boolean hasSecondLevel = state.featureLevels().activeLevel() >= FeatureRange.SECOND_LEVEL;
        return new BackupSettings(
                secretFingerprint,
                state.schemas(),
                hasSecondLevel,
                hasSecondLevel ? computeOrigin(state) : NUMBERED_ORIGIN,
                Long.MAX_VALUE);
    }

    /** A restore resets the count of losses, so the origin must record that the order of streams may be lost. */
    private static RestoreOrigin computeOrigin(MetadataState state) {
        RestoreOrigin stored = state.serviceHistory().restoreOrigin();
        return stored.hasNumberedDecisionIds() && state.getLossCount() > 0
                ? new RestoreOrigin(
                        true, stored.hasOtherSecret(), stored.isOfFirstRelease(), true, stored.lostSinceMillis())
                : stored;
    }

    /** Describes this backup for a cluster whose secret has {@code restoredFingerprint}. No secret has 0. */
    public RestoreOrigin createOrigin(long restoredFingerprint, boolean isOfFirstRelease, long lostSinceMillis) {
        return new RestoreOrigin(
                origin.hasNumberedDecisionIds(),
                origin.hasOtherSecret() || (secretFingerprint != 0 && secretFingerprint != restoredFingerprint),
                origin.isOfFirstRelease() || isOfFirstRelease,
                origin.isOfFirstLevel() || !isSecondLevel,
                lostSinceMillis);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter()
                .writeByte(isSecondLevel ? SECOND_LEVEL_FORMAT_VERSION : FORMAT_VERSION)
                .writeLong(secretFingerprint)
                .writeList(schemas, SchemaSource::write);
        if (isSecondLevel) {
            origin.write(writer);
            writer.writeLong(commandTimeMillis);
        }
        return writer.toByteArray();
    }
}
