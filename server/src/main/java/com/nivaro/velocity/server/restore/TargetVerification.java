package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveHeader.Base;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.archive.ErasureWatermark;
import com.nivaro.velocity.storage.archive.LogDownload;
import com.nivaro.velocity.storage.archive.TargetProof;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.BackupVerifier;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import com.nivaro.velocity.storage.backup.StagingDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One verification of all backups and the log of a target. It takes no lock, so a prune can run beside it. A prune deletes
 * catalogs first, so a file counts as missing only if a catalog that needs it still exists afterwards.
 */
final class TargetVerification {
    private static final int THREAD_COUNT = 8;
    private static final int MAX_ATTEMPT_COUNT = 10;

    private final BackupTarget target;
    private final ArchiveLog log;
    private final BackupVerifier verifier;
    private final Map<String, List<String>> problemsById = new HashMap<>();
    private final Map<Long, String> problemBySequence = new ConcurrentSkipListMap<>();

    /** The bases of the cuts in the objects that have been read. */
    private final Set<Base> usedBases = ConcurrentHashMap.newKeySet();

    /** Why the latest cut cannot be restored. */
    private final List<String> cutProblems = new ArrayList<>();

    private boolean hasCut;

    TargetVerification(BackupTarget target) {
        this.target = target;
        log = new ArchiveLog(target.getStore());
        verifier = new BackupVerifier(target);
    }

    StoredBackups.Verification verifyTarget() throws IOException {
        boolean isArchive = !log.listObjects().isEmpty();
        for (int attempt = 1; isArchive ? !verifyLatestCut() : !verifyNewestBackup(); attempt++) {
            if (attempt == MAX_ATTEMPT_COUNT) {
                throw new IOException(
                        "%s was pruned during each of %s attempts to verify it; give its follower a longer --retain"
                                .formatted(target, attempt));
            }
        }
        for (String id : target.listIds()) {
            verifyBackup(id);
        }
        verifyLog();
        return createResult(isArchive);
    }

    /** Returns false if it was pruned meanwhile. */
    private boolean verifyNewestBackup() throws IOException {
        return verifyBackup(target.selectIds(null).getLast());
    }

    /** Returns false if the target no longer has that backup. */
    private boolean verifyBackup(String id) throws IOException {
        List<String> problems = problemsById.containsKey(id) ? problemsById.get(id) : verifier.findProblems(id);
        if (problems != null) {
            problemsById.put(id, problems);
        }
        return problems != null;
    }

    /** Reads what a restore of the latest cut reads. Returns false if that failed, and the follower has since left its base. */
    private boolean verifyLatestCut() throws IOException {
        Base base = null;
        try {
            ArchiveHeader cut = findLatestCut();
            hasCut = cut != null;
            base = findBase(cut);
            if (cut != null && base != null) {
                verifyBackup(base.id());
                target.readCatalog(base.id());
                try (var staging = new StagingDirectory();
                        var download = new LogDownload(staging.getPath().resolve("log"))) {
                    download.downloadObjects(log, base.firstSequence(), cut.sequence(), Set.of());
                }
            }
        } catch (IOException failure) {
            if ((base == null || !target.listIds().contains(base.id())) && hasOtherBase(base)) {
                return false;
            }
            cutProblems.add(BackupVerifier.describeDamage(failure));
        }
        return true;
    }

    private boolean hasOtherBase(@Nullable Base base) {
        try {
            return !Objects.equals(base, findBase(findLatestCut()));
        } catch (IOException _) {
            return false;
        }
    }

    private @Nullable ArchiveHeader findLatestCut() throws IOException {
        ArchiveHeader newest = log.findNewest();
        return newest == null || newest.latestCut().sequence() == 0
                ? null
                : log.readHeader(newest.latestCut().sequence());
    }

    private static @Nullable Base findBase(@Nullable ArchiveHeader header) {
        return header != null && header.body() instanceof ArchiveHeader.Entries entries && entries.cut() != null
                ? entries.base()
                : null;
    }

    /** A listing can omit an object that is created meanwhile, so only a read proves that one is missing. */
    private void verifyLog() throws IOException {
        ErasureWatermark watermark = ErasureWatermark.readWatermark(target.getStore());
        NavigableSet<Long> sequences = log.listObjects().navigableKeySet();
        long lostSequence = watermark.findFirstLostSequence(log, sequences);
        // A copy of a running archive can end anywhere, and restores unless it lacks an erasure.
        if (lostSequence <= watermark.erasureSequence()
                || (lostSequence != Long.MAX_VALUE && !new TargetProof(target.getStore()).isCopy())) {
            cutProblems.add(log.formatLocation(lostSequence) + " is missing");
        }
        if (sequences.isEmpty()) {
            return;
        }
        ParallelTasks.runForEach(sequences, THREAD_COUNT, this::verifyObject);
        ParallelTasks.runForEach(
                LongStream.range(findFirstNeededSequence(target.listIds()), sequences.last())
                        .filter(sequence -> !sequences.contains(sequence))
                        .boxed()
                        .toList(),
                THREAD_COUNT,
                this::verifyObject);
    }

    private void verifyObject(long sequence) throws IOException {
        try {
            Base base = findBase(log.readContent(sequence).header());
            if (base != null) {
                usedBases.add(base);
            }
        } catch (IOException failure) {
            problemBySequence.put(sequence, BackupVerifier.describeDamage(failure));
        }
    }

    private long findFirstNeededSequence(List<String> retainedIds) {
        return usedBases.stream()
                .filter(base -> retainedIds.contains(base.id()))
                .mapToLong(Base::firstSequence)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private StoredBackups.Verification createResult(boolean isArchive) throws IOException {
        Set<Long> retainedSequences = log.listObjects().keySet();
        List<String> retainedIds = target.listIds();
        List<String> ids =
                retainedIds.stream().filter(problemsById::containsKey).toList();
        Set<String> problems = new LinkedHashSet<>();
        ids.forEach(id -> problems.addAll(problemsById.getOrDefault(id, List.of())));
        problems.addAll(cutProblems);
        long firstNeededSequence = findFirstNeededSequence(retainedIds);
        problemBySequence.forEach((sequence, problem) -> {
            // A prune keeps a damaged object, because it may be a claim.
            if (sequence >= firstNeededSequence
                    || (firstNeededSequence == Long.MAX_VALUE && retainedSequences.contains(sequence))) {
                problems.add(problem);
            }
        });
        if (isArchive && !hasCut && problems.isEmpty()) {
            throw new IOException(target + " holds no cut yet");
        }
        List<String> warnings = usedBases.stream()
                .filter(base -> !retainedIds.contains(base.id()) && retainedSequences.contains(base.firstSequence()))
                .map(base -> "base id=%s has been deleted, so its cuts cannot be restored".formatted(base.id()))
                .sorted()
                .toList();
        LongSummaryStatistics sizes = verifier.summarizeFileSizes();
        return new StoredBackups.Verification(ids, sizes.getCount(), sizes.getSum(), List.copyOf(problems), warnings);
    }
}
