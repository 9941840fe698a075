package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Describes one complete backup. Its file is written last, and so commits the backup.
 *
 * @param sequence exceeds that of every earlier backup in the directory; 0 in format version 1
 * @param cutTime every write that was acknowledged before this instant of cluster time is in the backup
 * @param settings what a restore needs to know about the cluster, in the server's encoding
 */
public record BackupCatalog(
        UUID clusterId, long sequence, Instant cutTime, byte[] settings, List<List<BackupFile>> filesByPartition) {
    private static final int FORMAT_VERSION = 3;

    /** Written while every file has generation 0, as in a directory, so that earlier releases can read the backup. */
    private static final int VERSION_WITHOUT_GENERATIONS = 2;

    private static final Pattern SEQUENCE_SUFFIX = Pattern.compile("Z-(\\d{1,18})$");
    private static final DateTimeFormatter ID_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** Returns the sequence number in {@code id}, which so is known even if the catalog is damaged. */
    public static long parseSequence(String id) {
        Matcher suffix = SEQUENCE_SUFFIX.matcher(id);
        return suffix.find() ? Long.parseLong(suffix.group(1)) : 0;
    }

    public String getId() {
        return formatId(cutTime, sequence);
    }

    public static String formatId(Instant cutTime, long sequence) {
        return ID_FORMAT.format(cutTime) + (sequence == 0 ? "" : "-" + sequence);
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
        if (version < 1 || version > FORMAT_VERSION) {
            throw new MalformedDataException(
                    "format version=%s, but this release reads 1 to %s".formatted(version, FORMAT_VERSION));
        }
        var catalog = new BackupCatalog(
                new UUID(in.readLong(), in.readLong()),
                version == 1 ? 0 : in.readVarLong(),
                Instant.ofEpochMilli(in.readLong()),
                in.readSizedBytes(),
                in.readList(_ -> in.readList(_ -> BackupFile.readFrom(in, version > VERSION_WITHOUT_GENERATIONS))));
        in.requireEnd();
        return catalog;
    }

    public byte[] encode() {
        boolean hasGenerations =
                filesByPartition.stream().flatMap(List::stream).anyMatch(file -> file.generation() != 0);
        return new ByteWriter()
                .writeInt(hasGenerations ? FORMAT_VERSION : VERSION_WITHOUT_GENERATIONS)
                .writeLong(clusterId.getMostSignificantBits())
                .writeLong(clusterId.getLeastSignificantBits())
                .writeVarLong(sequence)
                .writeLong(cutTime.toEpochMilli())
                .writeSizedBytes(settings)
                .writeList(
                        filesByPartition,
                        (files, out) -> out.writeList(files, (file, _) -> file.writeTo(out, hasGenerations)))
                .toByteArray();
    }
}
