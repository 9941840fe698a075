package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.IoErrorKind;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds out whether backups can be restored. It reads a file that several of them share only once. */
public final class BackupVerifier {
    private final BackupTarget target;
    private final Map<StoredFile, Optional<String>> problemByFile = new ConcurrentHashMap<>();

    private record StoredFile(int partition, BackupFile file) {}

    public BackupVerifier(BackupTarget target) {
        this.target = target;
    }

    /**
     * Returns the message of {@code failure} if it proves that stored bytes are wrong or absent, and otherwise throws it. An
     * error of a device or a bucket, or the format of a later release, proves neither.
     */
    public static String describeDamage(IOException failure) throws IOException {
        if (IoErrorKind.classifyFailure(failure) != IoErrorKind.CORRUPTION
                || (failure.getCause() instanceof MalformedDataException cause
                        && String.valueOf(cause.getMessage()).startsWith("format version="))) {
            throw failure;
        }
        return String.valueOf(failure.getMessage());
    }

    /**
     * Returns one message for each damaged or missing file of the backup {@code id}, or null if the target no longer has
     * that backup. Throws if a file cannot be read for another reason.
     */
    public @Nullable List<String> findProblems(String id) throws IOException {
        List<String> problems;
        try {
            problems = readBackup(id);
        } catch (IOException failure) {
            if (discardIfPruned(id)) {
                return null;
            }
            problems = List.of(describeDamage(failure));
        }
        return !problems.isEmpty() && discardIfPruned(id) ? null : problems;
    }

    /** Covers the files that have been read so far. */
    public LongSummaryStatistics summarizeFileSizes() {
        return problemByFile.keySet().stream()
                .mapToLong(stored -> stored.file.byteCount())
                .summaryStatistics();
    }

    private List<String> readBackup(String id) throws IOException {
        BackupCatalog catalog = target.readCatalog(id);
        Map<Integer, List<String>> problemsByPartition = new ConcurrentSkipListMap<>();
        ParallelTasks.runForEach(
                IntStream.range(0, catalog.getPartitionCount()).boxed().toList(),
                Runtime.getRuntime().availableProcessors(),
                partition -> problemsByPartition.put(partition, findPartitionProblems(catalog, partition)));
        return problemsByPartition.values().stream().flatMap(List::stream).toList();
    }

    /** A prune deletes a catalog before its files. A later backup can store them again, so their problems are discarded. */
    private boolean discardIfPruned(String id) throws IOException {
        boolean isPruned = !target.listIds().contains(id);
        if (isPruned) {
            problemByFile.values().removeIf(Optional::isPresent);
        }
        return isPruned;
    }

    private List<String> findPartitionProblems(BackupCatalog catalog, int partition) throws IOException {
        List<BackupFile> files = catalog.filesByPartition().get(partition);
        List<String> problems = new ArrayList<>();
        for (BackupFile file : files) {
            var stored = new StoredFile(partition, file);
            // computeIfAbsent would block other partitions for as long as it takes to read the file.
            if (!problemByFile.containsKey(stored)) {
                problemByFile.put(stored, findFileProblem(stored));
            }
            Objects.requireNonNull(problemByFile.get(stored)).ifPresent(problems::add);
        }
        if (problems.isEmpty()) {
            try {
                target.verifyStructure(partition, files);
            } catch (IOException failure) {
                problems.add("partition=%s of backup id=%s cannot be opened: %s"
                        .formatted(partition, catalog.getId(), describeDamage(failure)));
            }
        }
        return problems;
    }

    private Optional<String> findFileProblem(StoredFile stored) throws IOException {
        try {
            target.copyVerified(stored.partition, stored.file, OutputStream.nullOutputStream());
            return Optional.empty();
        } catch (DamagedStoreException damage) {
            return Optional.of(describeDamage(damage));
        } catch (IOException failure) {
            throw new IOException(
                    "%s cannot be read: %s".formatted(target.formatLocation(stored.partition, stored.file), failure),
                    failure);
        }
    }
}
