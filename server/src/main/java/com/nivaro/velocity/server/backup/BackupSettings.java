package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.RestoreOrigin;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.server.config.ConfigException;
import java.time.Instant;
import java.util.List;

/**
 * What a backup records about its cluster, apart from the partitions. It never holds the secret itself.
 *
 * @param origin that of the cluster
 * @param commandTimeMillis the wall clock of the command's machine at the cut, or {@code Long.MAX_VALUE} if it is unknown
 */
public record BackupSettings(
        long secretFingerprint, List<SchemaSource> schemas, RestoreOrigin origin, long commandTimeMillis) {
    private static final int FORMAT_VERSION = 3;

    /** The format of feature level 1, which has neither {@code origin} nor {@code commandTimeMillis}. */
    private static final int FIRST_LEVEL_FORMAT_VERSION = 2;

    private static final RestoreOrigin FIRST_LEVEL_ORIGIN = new RestoreOrigin(true, false, false, true, 0);

    /** Returns the settings of a cluster with {@code state}, without a {@code commandTimeMillis}. */
    public static BackupSettings fromMetadata(long secretFingerprint, MetadataState state) {
        return new BackupSettings(secretFingerprint, state.schemas(), computeOrigin(state), Long.MAX_VALUE);
    }

    public static BackupSettings decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        int version = reader.readByte();
        if (version != FORMAT_VERSION && version != FIRST_LEVEL_FORMAT_VERSION) {
            throw new MalformedDataException("the backup's settings have version=%s, but this release reads %s and %s"
                    .formatted(version, FIRST_LEVEL_FORMAT_VERSION, FORMAT_VERSION));
        }
        BackupSettings settings = new BackupSettings(
                reader.readLong(),
                reader.readList(SchemaSource::read),
                version == FORMAT_VERSION ? RestoreOrigin.read(reader) : FIRST_LEVEL_ORIGIN,
                version == FORMAT_VERSION ? reader.readLong() : Long.MAX_VALUE);
        reader.requireEnd();
        if (settings.schemas.isEmpty()) {
            throw new MalformedDataException("the backup's settings have no schema");
        }
        return settings;
    }

    /** Throws {@link ConfigException} if a node whose secret has {@code nodeFingerprint} would misread the backup's data. */
    public void requireMatch(long nodeFingerprint, Schema schema) {
        if (schema.getDescriptor().hasSensitiveField() && nodeFingerprint != secretFingerprint) {
            throw new ConfigException(
                    "the backup has sensitive fields, and so needs the secret of its cluster: set secret_file,"
                            + " or give --secret-file with --directory");
        }
    }

    public BackupSettings withSchemas(List<SchemaSource> newSchemas) {
        return new BackupSettings(secretFingerprint, newSchemas, origin, commandTimeMillis);
    }

    public BackupSettings withCommandTime(long timeMillis) {
        return new BackupSettings(secretFingerprint, schemas, origin, timeMillis);
    }

    /**
     * Returns the earlier of {@code cutTime} and {@code commandTimeMillis}. If the cluster's clocks were fast at the cut,
     * writes that follow their correction precede {@code cutTime}.
     */
    public Instant computeLostSince(Instant cutTime) {
        return Instant.ofEpochMilli(Math.min(cutTime.toEpochMilli(), commandTimeMillis));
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
                origin.isOfFirstLevel(),
                lostSinceMillis);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .writeLong(secretFingerprint)
                .writeList(schemas, SchemaSource::write);
        origin.write(writer);
        return writer.writeLong(commandTimeMillis).toByteArray();
    }
}
