package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.MalformedDataException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/**
 * Describes one complete backup. Its file is written last, and so commits the backup.
 *
 * @param cutTime every write that was acknowledged before this instant is in the backup
 * @param settings what a restore needs to know about the cluster, in the server's encoding
 */
public record BackupCatalog(UUID clusterId, Instant cutTime, byte[] settings, List<List<BackupFile>> filesByPartition) {
    private static final int FORMAT_VERSION = 1;
    private static final DateTimeFormatter ID_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** Ids sort by time. */
    public String getId() {
        return ID_FORMAT.format(cutTime);
    }

    public int getPartitionCount() {
        return filesByPartition.size();
    }

    public long getByteCount() {
        return filesByPartition.stream()
                .flatMap(List::stream)
                .mapToLong(BackupFile::byteCount)
                .sum();
    }

    public static BackupCatalog decode(ByteReader in) {
        int version = in.readInt();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException(
                    "format version=%d, but this release reads %d".formatted(version, FORMAT_VERSION));
        }
        var catalog = new BackupCatalog(
                new UUID(in.readLong(), in.readLong()),
                Instant.ofEpochMilli(in.readLong()),
                in.readSizedBytes(),
                in.readList(_ -> in.readList(BackupFile::readFrom)));
        in.requireEnd();
        return catalog;
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeInt(FORMAT_VERSION)
                .writeLong(clusterId.getMostSignificantBits())
                .writeLong(clusterId.getLeastSignificantBits())
                .writeLong(cutTime.toEpochMilli())
                .writeSizedBytes(settings)
                .writeList(filesByPartition, (files, out) -> out.writeList(files, BackupFile::writeTo))
                .toByteArray();
    }
}
