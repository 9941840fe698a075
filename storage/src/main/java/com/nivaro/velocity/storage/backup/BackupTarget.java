package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.FileVerifier;
import com.nivaro.velocity.storage.checkpoint.Manifest;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.checkpoint.StoredCheckpoint;
import com.nivaro.velocity.storage.checkpoint.V010Migration;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The backups of one cluster, laid out as in {@code docs/internals/backup.md}. Methods that write need {@link #lockTarget}. */
public final class BackupTarget {
    private static final String CATALOG_SUFFIX = ".backup";
    private static final String FILES_NAME = "files";
    private static final String GENERATIONS_NAME = "generations";
    private static final String SOURCES_NAME = "sources";
    private static final int DOWNLOAD_THREAD_COUNT = 4;

    private final ObjectStore store;
    private volatile ObjectStore.@Nullable Lock lock;

    /** The result of a verification. {@code problems} has one message for each damaged or missing file. */
    public record Verification(long fileCount, long byteCount, List<String> problems) {}

    public BackupTarget(Path root) {
        this(new DirectoryStore(root));
    }

    public BackupTarget(ObjectStore store) {
        this.store = store;
    }

    public ObjectStore getStore() {
        return store;
    }

    /** Creates the directory if it is absent, and excludes other writers until the result is closed. */
    public Closeable lockTarget() throws IOException {
        Path root = store.findLocalPath("");
        requireNoForeignSources();
        if (root != null) {
            PrivateFiles.restrictIfPublic(PrivateFiles.createDirectories(root.resolve(FILES_NAME)));
        }
        ObjectStore.Lock acquired = store.lockStore();
        lock = acquired;
        return acquired;
    }

    /** Returns the ids of the complete backups, oldest first. No clock decides the order. */
    public List<String> listIds() throws IOException {
        List<String> ids = store.listObjects("").keySet().stream()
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
            throw new IOException(this + " holds no complete backup");
        }
        if (requestedId != null && !ids.contains(requestedId)) {
            throw new IOException(
                    "%s holds no backup with id=%s; see `velocity backup list`".formatted(this, requestedId));
        }
        return requestedId == null ? ids : List.of(requestedId);
    }

    public BackupCatalog readCatalog(String id) throws IOException {
        return readFile(id + CATALOG_SUFFIX, BackupCatalog::decode);
    }

    /** Makes a backup visible, atomically and durably. */
    public void commitBackup(BackupCatalog catalog) throws IOException {
        Path filesDirectory = store.findLocalPath(FILES_NAME);
        if (filesDirectory != null) {
            Directories.syncPath(filesDirectory);
        }
        for (int partition = 0; partition < catalog.getPartitionCount(); partition++) {
            requireFiles(catalog, partition);
        }
        replaceFile(catalog.getId() + CATALOG_SUFFIX, catalog.encode());
        // A prune that took the lock over before that write has not seen the catalog, and deletes its files.
        requireLock();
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

    /** Reads every file of the backups {@code ids} once, and opens each of their checkpoints. Throws unless the target has them all. */
    public Verification verifyBackups(List<String> ids) throws IOException {
        var verifier = new BackupVerifier(this);
        Set<String> problems = new LinkedHashSet<>();
        for (String id : ids) {
            List<String> found = verifier.findProblems(id);
            if (found == null) {
                throw new IOException("%s no longer holds a backup with id=%s".formatted(this, id));
            }
            problems.addAll(found);
        }
        LongSummaryStatistics sizes = verifier.summarizeFileSizes();
        return new Verification(sizes.getCount(), sizes.getSum(), List.copyOf(problems));
    }

    /** Deletes the backups {@code ids} and every file that no other backup needs. Returns the freed bytes. */
    public long deleteBackups(List<String> ids) throws IOException {
        Set<String> retainedNames = new HashSet<>();
        List<BackupCatalog> retainedCatalogs = new ArrayList<>();
        int partitionCount = 0;
        for (String id : listIds()) {
            if (!ids.contains(id)) {
                BackupCatalog catalog = readCatalog(id);
                retainedCatalogs.add(catalog);
                partitionCount = Math.max(partitionCount, catalog.getPartitionCount());
                for (int partition = 0; partition < catalog.getPartitionCount(); partition++) {
                    for (BackupFile file : catalog.filesByPartition().get(partition)) {
                        retainedNames.add(formatObjectName(partition, file.getStoredName()));
                    }
                }
            }
        }
        for (String id : ids) {
            requireLock();
            store.deleteObject(id + CATALOG_SUFFIX);
        }
        List<String> obsoleteNames = new ArrayList<>();
        long freedBytes = 0;
        for (int partition = 0; partition < partitionCount; partition++) {
            for (Map.Entry<String, Long> file : listFiles(partition).entrySet()) {
                String name = formatObjectName(partition, file.getKey());
                if (!retainedNames.contains(name) && BackupReceiver.isStoredName(file.getKey())) {
                    obsoleteNames.add(name);
                    freedBytes += file.getValue();
                }
            }
        }
        ObjectStore.Lock current = lock;
        if (!obsoleteNames.isEmpty() && current != null && current.canExpire()) {
            startGeneration(retainedCatalogs);
        }
        for (String name : obsoleteNames) {
            requireLock();
            store.deleteObject(name);
        }
        store.deleteUnfinishedWrites();
        return freedBytes;
    }

    /** Returns whether a delayed deletion may still remove a file of the backup {@code id}. */
    public boolean hasRetiredFiles(String id) throws IOException {
        FileGeneration generation = readGeneration();
        BackupCatalog catalog = readCatalog(id);
        return IntStream.range(0, catalog.getPartitionCount())
                .anyMatch(partition -> catalog.filesByPartition().get(partition).stream()
                        .anyMatch(file -> !generation.hasCurrentName(partition, file)));
    }

    /** Throws, without reading any content, if a file of {@code partition} is missing or has another size. */
    public void requireFiles(BackupCatalog catalog, int partition) throws IOException {
        Map<String, Long> sizeByName = listFiles(partition);
        for (BackupFile file : catalog.filesByPartition().get(partition)) {
            Long byteCount = sizeByName.get(file.getStoredName());
            String location = formatLocation(partition, file);
            if (byteCount == null) {
                throw new DamagedStoreException(location + " is missing");
            }
            file.requireSize(byteCount, location);
        }
    }

    /** Replaces {@code partitionStore} with the checkpoint of {@code partition}, and verifies every file, the entries too. */
    public void restoreCheckpoint(BackupCatalog catalog, int partition, PartitionStore partitionStore)
            throws IOException {
        Path target = partitionStore.getTransfers().getIncomingDirectory();
        Path records = Files.createDirectories(target.resolve(V010Migration.DATABASE_NAME));
        ParallelTasks.runForEach(catalog.filesByPartition().get(partition), DOWNLOAD_THREAD_COUNT, file -> {
            try (var output = new FileOutputStream(target.resolve(file.name()).toFile())) {
                copyVerified(partition, file, output);
                output.getChannel().force(true);
            }
        });
        Directories.syncPath(records);
        Directories.syncPath(target);
        partitionStore.getTransfers().installIncoming(0, _ -> true);
    }

    /** Passes the chunks of the log entries that follow the checkpoint of {@code partition} to {@code consumer}. */
    public void readEntries(BackupCatalog catalog, int partition, Consumer<byte[]> consumer) throws IOException {
        BackupFile file = catalog.filesByPartition().get(partition).stream()
                .filter(candidate -> candidate.name().equals(BackupFile.ENTRIES_NAME))
                .findFirst()
                .orElseThrow(() -> new DamagedStoreException(
                        "backup id=%s lists no entries for partition=%s".formatted(catalog.getId(), partition)));
        readChunks(partition, file, consumer);
    }

    /** Returns the manifest and the entries of {@code partition}, which are the files that record its erasures. */
    public static List<BackupFile> listStateFiles(BackupCatalog catalog, int partition) {
        return catalog.filesByPartition().get(partition).stream()
                .filter(BackupTarget::isStateFile)
                .toList();
    }

    /** The same for every such file that the target has, even if no catalog names it. */
    public List<BackupFile> listStoredStateFiles(int partition) throws IOException {
        return listFiles(partition).entrySet().stream()
                .flatMap(file -> Stream.ofNullable(BackupFile.parseStoredName(file.getKey(), file.getValue())))
                .filter(BackupTarget::isStateFile)
                .toList();
    }

    /** Reads a file of {@link #listStateFiles}. The manifest of release 0.1.0 has no checkpoint. */
    public void readStateFile(
            int partition,
            BackupFile file,
            Consumer<StoredCheckpoint> checkpointConsumer,
            Consumer<byte[]> chunkConsumer)
            throws IOException {
        if (file.name().equals(BackupFile.ENTRIES_NAME)) {
            readChunks(partition, file, chunkConsumer);
            return;
        }
        var content = new ByteWriter();
        readChunks(partition, file, content::writeBytes);
        StoredCheckpoint checkpoint =
                Manifest.decodeCheckpoint(content.toByteArray(), formatLocation(partition, file), partition);
        if (checkpoint != null) {
            checkpointConsumer.accept(checkpoint);
        }
    }

    private static boolean isStateFile(BackupFile file) {
        return file.name().equals(Manifest.FILE_NAME) || file.name().equals(BackupFile.ENTRIES_NAME);
    }

    private void readChunks(int partition, BackupFile file, Consumer<byte[]> consumer) throws IOException {
        try (InputStream input = new BufferedInputStream(openFile(partition, file))) {
            ChunkFile.readChunks(input, file.byteCount(), formatLocation(partition, file), consumer);
        }
    }

    @Override
    public String toString() {
        return store.formatLocation("");
    }

    static String formatObjectName(int partition, String storedName) {
        return FILES_NAME + "/partition-" + partition + (storedName.isEmpty() ? "" : "/" + storedName);
    }

    public String formatLocation(int partition, BackupFile file) {
        return store.formatLocation(formatObjectName(partition, file.getStoredName()));
    }

    /** Returns the size of each file of {@code partition} by its stored name. */
    Map<String, Long> listFiles(int partition) throws IOException {
        return store.listObjects(formatObjectName(partition, ""));
    }

    /** A damaged generation inherits no file, so the next backup copies those again. */
    FileGeneration readGeneration() throws IOException {
        long number = listGenerations().stream().max(Long::compare).orElse(0L);
        try {
            return number == 0
                    ? new FileGeneration(0, Map.of())
                    : readFile(GENERATIONS_NAME + "/" + number, in -> FileGeneration.decode(number, in));
        } catch (DamagedStoreException _) {
            return new FileGeneration(number, Map.of());
        }
    }

    /** Copies {@code file} to {@code output}; the exception names it if it is not intact. */
    void copyVerified(int partition, BackupFile file, OutputStream output) throws IOException {
        try (InputStream input = openFile(partition, file)) {
            file.copyVerified(input, output, formatLocation(partition, file));
        }
    }

    /** Throws unless {@code files} form a checkpoint of {@code partition} that can be opened. */
    void verifyStructure(int partition, List<BackupFile> files) throws IOException {
        try (var links = CheckpointLinks.createLinks(this, partition, files)) {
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
                        this, partition, catalog.filesByPartition().get(partition))) {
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

    private List<Long> listGenerations() throws IOException {
        return store.listObjects(GENERATIONS_NAME).keySet().stream()
                .filter(name -> name.matches("[1-9][0-9]{0,17}"))
                .map(Long::valueOf)
                .toList();
    }

    /** Durably retires every name that {@code retainedCatalogs} lack. The write is conditional, so a delayed one replaces nothing. */
    private void startGeneration(List<BackupCatalog> retainedCatalogs) throws IOException {
        FileGeneration next = readGeneration().createSuccessor(retainedCatalogs);
        var content = new ByteArrayOutputStream();
        ChunkFile.writeChunks(content, List.of(next.encode()));
        requireLock();
        if (!store.tryCreateObject(GENERATIONS_NAME + "/" + next.number(), content.toByteArray())) {
            throw new IOException(
                    "another prune of %s has started generation=%s; repeat the command".formatted(this, next.number()));
        }
        for (long number : listGenerations()) {
            if (number < next.number()) {
                store.deleteObject(GENERATIONS_NAME + "/" + number);
            }
        }
    }

    private void requireNoForeignSources() throws IOException {
        Set<String> names;
        try {
            names = store.listObjects("").keySet();
        } catch (NoSuchFileException _) {
            // The target is a directory that does not exist yet.
            return;
        }
        if (names.contains(SOURCES_NAME)
                && !names.contains("lock")
                && readSources().isEmpty()
                && listIds().isEmpty()) {
            throw new IOException("a backup would replace %s, which no backup has written; name another directory"
                    .formatted(store.formatLocation(SOURCES_NAME)));
        }
    }

    private void requireLock() throws IOException {
        ObjectStore.Lock current = lock;
        if (current != null) {
            current.requireHeld();
        }
    }

    private InputStream openFile(int partition, BackupFile file) throws IOException {
        try {
            return store.openObject(formatObjectName(partition, file.getStoredName()));
        } catch (NoSuchFileException cause) {
            throw new DamagedStoreException(formatLocation(partition, file) + " is missing", cause);
        }
    }

    private <T> T readFile(String name, Function<ByteReader, T> decoder) throws IOException {
        String location = store.formatLocation(name);
        try {
            byte[] stored = store.readObject(name);
            var content = new ByteWriter();
            ChunkFile.readChunks(new ByteArrayInputStream(stored), stored.length, location, content::writeBytes);
            return decoder.apply(new ByteReader(content.getArray(), 0, content.getSize()));
        } catch (NoSuchFileException cause) {
            throw new DamagedStoreException(location + " is missing", cause);
        } catch (MalformedDataException cause) {
            throw new DamagedStoreException("%s is unusable: %s".formatted(location, cause.getMessage()), cause);
        }
    }

    private void replaceFile(String name, byte[] content) throws IOException {
        requireLock();
        store.writeObject(name, output -> ChunkFile.writeChunks(output, List.of(content)));
    }
}
