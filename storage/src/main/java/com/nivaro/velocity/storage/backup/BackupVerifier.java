package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Finds out whether backups can be restored. It reads a file that several of them share only once. */
public final class BackupVerifier {
    private final BackupTarget target;
    private final Map<StoredFile, Optional<String>> problemByFile = new ConcurrentHashMap<>();

    private record StoredFile(int partition, BackupFile file) {}

    public BackupVerifier(BackupTarget target) {
        this.target = target;
    }

    /** Returns one message for each damaged or missing file of the backup {@code id}. */
    public List<String> findProblems(String id) {
        try {
            BackupCatalog catalog = target.readCatalog(id);
            return IntStream.range(0, catalog.getPartitionCount())
                    .parallel()
                    .mapToObj(partition -> findPartitionProblems(catalog, partition))
                    .flatMap(List::stream)
                    .toList();
        } catch (IOException failure) {
            return List.of(String.valueOf(failure.getMessage()));
        }
    }

    /** Covers the files that have been read so far. */
    LongSummaryStatistics summarizeFileSizes() {
        return problemByFile.keySet().stream()
                .mapToLong(stored -> stored.file.byteCount())
                .summaryStatistics();
    }

    private List<String> findPartitionProblems(BackupCatalog catalog, int partition) {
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
                        .formatted(partition, catalog.getId(), failure.getMessage()));
            }
        }
        return problems;
    }

    private Optional<String> findFileProblem(StoredFile stored) {
        try {
            target.copyVerified(stored.partition, stored.file, OutputStream.nullOutputStream());
            return Optional.empty();
        } catch (DamagedStoreException damage) {
            return Optional.of(String.valueOf(damage.getMessage()));
        } catch (IOException failure) {
            return Optional.of(
                    "%s cannot be read: %s".formatted(target.formatLocation(stored.partition, stored.file), failure));
        }
    }
}
