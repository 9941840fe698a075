package com.nivaro.velocity.migration;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.Manifest;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.LocalizedNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A manifest of format version 1, which release 0.1.0 wrote.
 *
 * @param recordSequence the sequence of the last checkpoint that had records, or 0
 * @param filterFileNames the files of the key filter, which a migration does not need
 * @param point null if there is no checkpoint
 */
public record V010Manifest(
        int partition,
        long storeNumber,
        long sequence,
        long recordSequence,
        List<WindowSegment> windowSegments,
        List<String> filterFileNames,
        @Nullable RecoveryPoint point,
        byte[] metadata) {
    private static final int FORMAT_VERSION = 1;
    private static final Pattern TABLE_NAME = Pattern.compile(".*\\.sst");

    public record WindowSegment(long sequence, long expiryTime) {}

    /** Returns the manifest in {@code directory}, or null if it has another format version. */
    public static @Nullable V010Manifest findIn(Path directory, int expectedPartition) throws IOException {
        Path path = directory.resolve("manifest");
        ByteReader in = Manifest.readContent(directory);
        try {
            if (in.readInt() != FORMAT_VERSION) {
                return null;
            }
            V010Manifest manifest = decode(in);
            if (manifest.partition != expectedPartition) {
                throw new IOException(
                        "%s has partition=%s, expected %s".formatted(path, manifest.partition, expectedPartition));
            }
            return manifest;
        } catch (MalformedDataException cause) {
            throw new DamagedStoreException("%s is malformed: %s".formatted(path, cause.getMessage()), cause);
        }
    }

    /** Gives ASCII digits to the names below {@code root} that have those of a default locale, such as Persian. */
    static void normalizeFileNames(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                Path normalizedPath = LocalizedNames.normalizeDigits(path);
                if (!normalizedPath.equals(path)) {
                    Directories.renameDurably(path, normalizedPath);
                }
            }
        }
    }

    /** Returns the size of the record files in the store directory {@code directory}. */
    long measureRecordBytes(Path directory) throws IOException {
        return listTables(directory).stream()
                .mapToLong(table -> table.toFile().length())
                .sum();
    }

    /** Checks that a copy of the checkpoint can be opened, and reads the files whose names {@code fileNames} accepts. */
    void verifyFiles(Path directory, Predicate<String> fileNames) throws IOException {
        List<String> names = new ArrayList<>(filterFileNames);
        windowSegments.forEach(segment -> names.add("window-" + segment.sequence));
        for (String name : names) {
            if (fileNames.test(name) || !Files.exists(directory.resolve(name))) {
                ChunkFile.readChunks(directory.resolve(name), _ -> {});
            }
        }
        V010Database.openCopy(directory, recordSequence).close();
        for (Path table : listTables(directory)) {
            if (fileNames.test(directory.relativize(table).toString())) {
                V010Database.verifyTable(table);
            }
        }
    }

    private static List<Path> listTables(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(path -> TABLE_NAME.matcher(path.toString()).matches())
                    .toList();
        }
    }

    private static V010Manifest decode(ByteReader in) {
        int partition = in.readVarInt();
        long storeNumber = in.readVarLong();
        long sequence = in.readVarLong();
        long recordSequence = in.readVarLong();
        List<WindowSegment> windowSegments = in.readList(_ -> new WindowSegment(in.readVarLong(), in.readLong()));
        List<String> filterFileNames = new ArrayList<>();
        for (int stage = 0, stageCount = in.readCount(); stage < stageCount; stage++) {
            // The numbers of lines and keys, the sequence of the image, the number of logged keys, and the logs.
            in.readVarLong();
            in.readVarLong();
            long imageSequence = in.readVarLong();
            if (imageSequence != 0) {
                filterFileNames.add("filter-" + stage + "-" + imageSequence);
            }
            in.readVarLong();
            filterFileNames.addAll(in.readList(_ -> "hashes-" + in.readVarLong()));
        }
        RecoveryPoint point =
                in.readBoolean() ? new RecoveryPoint(in.readVarLong(), in.readVarLong(), in.readSizedBytes()) : null;
        byte[] metadata = point == null ? new byte[0] : in.readSizedBytes();
        if (in.hasRemaining()) {
            // The time of the next purge.
            in.readLong();
        }
        in.requireEnd();
        return new V010Manifest(
                partition, storeNumber, sequence, recordSequence, windowSegments, filterFileNames, point, metadata);
    }
}
