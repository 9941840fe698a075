package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.FileVerifier;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.checkpoint.V010Migration;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The backups of one cluster, laid out as in {@code docs/operate/backup.md}. Methods that write need {@link #lockDirectory}. */
public record BackupDirectory(Path root) {
    private static final String CATALOG_SUFFIX = ".backup";
    private static final String FILES_NAME = "files";
    private static final String SOURCES_NAME = "sources";

    /** The result of a verification. {@code problems} has one message for each damaged or missing file. */
    public record Verification(long fileCount, long byteCount, List<String> problems) {}

    /** Creates the directory if it is absent, and excludes other writers until the result is closed. */
    public Closeable lockDirectory() throws IOException {
        Path lockFile = root.resolve("lock");
        Path sourcesFile = root.resolve(SOURCES_NAME);
        if (Files.exists(sourcesFile) && !Files.exists(lockFile) && listIds().isEmpty()) {
            throw new IOException("a backup would replace %s, which no backup has written; name another directory"
                    .formatted(sourcesFile));
        }
        PrivateFiles.restrictIfPublic(PrivateFiles.createDirectories(root.resolve(FILES_NAME)));
        Directories.syncParent(root);
        FileChannel channel = FileChannel.open(PrivateFiles.createFileIfAbsent(lockFile), StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new IOException(root + " is in use by another backup or prune");
        }
        return channel;
    }

    /** Returns the ids of the complete backups, oldest first. No clock decides the order. */
    public List<String> listIds() throws IOException {
        List<String> ids = Directories.listChildren(root).stream()
                .map(path -> path.getFileName().toString())
                .filter(name -> name.endsWith(CATALOG_SUFFIX))
                .map(name -> name.substring(0, name.length() - CATALOG_SUFFIX.length()))
                .toList();
        Map<String, LogSums> logSumsById = new HashMap<>();
        return ids.stream()
                .sorted(Comparator.comparingLong(BackupCatalog::parseSequence)
                        .thenComparing(
                                id -> logSumsById.computeIfAbsent(id, this::sumLogPositions),
                                Comparator.comparingLong(LogSums::epochSum).thenComparingLong(LogSums::indexSum)))
                .toList();
    }

    /** Returns the sequence number for a new backup. */
    public long findNextSequence() throws IOException {
        List<String> ids = listIds();
        return ids.isEmpty() ? 1 : BackupCatalog.parseSequence(ids.getLast()) + 1;
    }

    /** Returns {@code requestedId}, or every id if it is null. Throws unless there is at least one such backup. */
    public List<String> selectIds(@Nullable String requestedId) throws IOException {
        List<String> ids = listIds();
        if (ids.isEmpty()) {
            throw new IOException(root + " holds no complete backup");
        }
        if (requestedId != null && !ids.contains(requestedId)) {
            throw new IOException(
                    "%s holds no backup with id=%s; see `velocity backup list`".formatted(root, requestedId));
        }
        return requestedId == null ? ids : List.of(requestedId);
    }

    public BackupCatalog readCatalog(String id) throws IOException {
        return readFile(id + CATALOG_SUFFIX, BackupCatalog::decode);
    }

    /** Makes a backup visible, atomically and durably. */
    public void commitBackup(BackupCatalog catalog) throws IOException {
        Directories.syncPath(root.resolve(FILES_NAME));
        replaceFile(catalog.getId() + CATALOG_SUFFIX, catalog.encode());
    }

    /** Returns the node that each partition was last copied from, or an empty list if that is not known. */
    public List<Integer> readSources() throws IOException {
        try {
            return readFile(SOURCES_NAME, in -> in.readList(ByteReader::readVarInt));
        } catch (DamagedStoreException absentOrDamaged) {
            return List.of();
        }
    }

    public void writeSources(List<Integer> nodeIdByPartition) throws IOException {
        replaceFile(
                SOURCES_NAME,
                new ByteWriter()
                        .writeList(nodeIdByPartition, (nodeId, out) -> out.writeVarLong(nodeId))
                        .toByteArray());
    }

    /** Reads every file of the backups {@code ids} once, and opens each of their checkpoints. */
    public Verification verifyBackups(List<String> ids) {
        var verifier = new BackupVerifier(this);
        List<String> problems = ids.stream()
                .flatMap(id -> verifier.findProblems(id).stream())
                .distinct()
                .toList();
        LongSummaryStatistics sizes = verifier.summarizeFileSizes();
        return new Verification(sizes.getCount(), sizes.getSum(), problems);
    }

    /** Deletes the backups {@code ids} and every file that no other backup needs. Returns the freed bytes. */
    public long deleteBackups(List<String> ids) throws IOException {
        Set<Path> retainedPaths = new HashSet<>();
        for (String id : listIds()) {
            if (!ids.contains(id)) {
                BackupCatalog catalog = readCatalog(id);
                for (int partition = 0; partition < catalog.getPartitionCount(); partition++) {
                    for (BackupFile file : catalog.filesByPartition().get(partition)) {
                        retainedPaths.add(getPartitionDirectory(partition).resolve(file.getStoredName()));
                    }
                }
            }
        }
        for (String id : ids) {
            Files.delete(root.resolve(id + CATALOG_SUFFIX));
        }
        Directories.syncPath(root);
        long freedBytes = 0;
        for (Path directory : Directories.listChildren(root.resolve(FILES_NAME))) {
            for (Path path : Directories.listChildren(directory)) {
                if (!retainedPaths.contains(path) && BackupReceiver.isStoredFile(path)) {
                    freedBytes += Files.size(path);
                    Files.delete(path);
                }
            }
        }
        return freedBytes;
    }

    /** Throws, without reading any content, if a file of {@code partition} is missing or has another size. */
    public void requireFiles(BackupCatalog catalog, int partition) throws IOException {
        for (BackupFile file : catalog.filesByPartition().get(partition)) {
            file.requireSize(getPartitionDirectory(partition));
        }
    }

    /** Replaces {@code store} with the checkpoint of {@code partition}, and verifies every file, the entries too. */
    public void restoreCheckpoint(BackupCatalog catalog, int partition, PartitionStore store) throws IOException {
        Path source = getPartitionDirectory(partition);
        Path target = store.getTransfers().getIncomingDirectory();
        Path records = Files.createDirectories(target.resolve(V010Migration.DATABASE_NAME));
        for (BackupFile file : catalog.filesByPartition().get(partition)) {
            try (var output = new FileOutputStream(target.resolve(file.name()).toFile())) {
                file.copyVerified(source, output);
                output.getChannel().force(true);
            }
        }
        Directories.syncPath(records);
        Directories.syncPath(target);
        store.getTransfers().installIncoming(0, _ -> true);
    }

    /** Passes the chunks of the log entries that follow the checkpoint of {@code partition} to {@code consumer}. */
    public void readEntries(BackupCatalog catalog, int partition, Consumer<byte[]> consumer) throws IOException {
        BackupFile entries = catalog.filesByPartition().get(partition).stream()
                .filter(file -> file.name().equals(BackupFile.ENTRIES_NAME))
                .findFirst()
                .orElseThrow(() -> new DamagedStoreException(
                        "backup id=%s lists no entries for partition=%s".formatted(catalog.getId(), partition)));
        ChunkFile.readChunks(getPartitionDirectory(partition).resolve(entries.getStoredName()), consumer);
    }

    Path getPartitionDirectory(int partition) {
        return root.resolve(FILES_NAME, "partition-" + partition);
    }

    /** Throws unless {@code files} form a checkpoint of {@code partition} that can be opened. */
    void verifyStructure(int partition, List<BackupFile> files) throws IOException {
        try (var links =
                CheckpointLinks.createLinks(getPartitionDirectory(partition), BackupFile.listStoredNames(files))) {
            FileVerifier.verifyFiles(links.directory(), partition, _ -> false, new Pacer(Long.MAX_VALUE));
        }
    }

    /** Over all partitions. An index can fall at accepted data loss, but the epoch then rises. */
    private record LogSums(long epochSum, long indexSum) {}

    /**
     * Orders backups with equal sequence numbers, such as those of release 0.1.0, whose times are of the command's
     * clock. An unreadable backup counts as the newest, so that a restore does not silently take an older one.
     */
    private LogSums sumLogPositions(String id) {
        try {
            BackupCatalog catalog = readCatalog(id);
            long epochSum = 0;
            long indexSum = 0;
            for (int partition = 0; partition < catalog.getPartitionCount(); partition++) {
                try (var links = CheckpointLinks.createLinks(
                        getPartitionDirectory(partition),
                        BackupFile.listStoredNames(catalog.filesByPartition().get(partition)))) {
                    RecoveryPoint point = FileVerifier.readRecoveryPoint(links.directory(), partition);
                    epochSum += point.epoch();
                    indexSum += point.index();
                }
            }
            return new LogSums(epochSum, indexSum);
        } catch (IOException unreadable) {
            return new LogSums(Long.MAX_VALUE, Long.MAX_VALUE);
        }
    }

    private <T> T readFile(String name, Function<ByteReader, T> decoder) throws IOException {
        var content = new ByteWriter();
        ChunkFile.readChunks(root.resolve(name), content::writeBytes);
        try {
            return decoder.apply(new ByteReader(content.getArray(), 0, content.getSize()));
        } catch (MalformedDataException cause) {
            throw new DamagedStoreException(
                    "%s is unusable: %s".formatted(root.resolve(name), cause.getMessage()), cause);
        }
    }

    private void replaceFile(String name, byte[] content) throws IOException {
        Path temporaryPath = root.resolve("uncommitted.tmp");
        ChunkFile.writeChunks(temporaryPath, List.of(content), new Pacer(Long.MAX_VALUE));
        Directories.renameDurably(temporaryPath, root.resolve(name));
    }
}
