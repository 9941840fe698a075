package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.processor.BackupEntries;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveHeader.Base;
import com.nivaro.velocity.storage.archive.ArchiveHeader.Entries;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.archive.ErasureWatermark;
import com.nivaro.velocity.storage.archive.LogSection;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the erasures in the log of an archive. A <b>run</b> is a part of the log without a gap or a change of the cluster.
 * A base has the erasures of its run before its {@code firstSequence}, so only the objects from the last base of each run
 * are read. No time bounds them: an object can hold entries that are later than its cut.
 */
final class LogErasureSearch {
    private final ArchiveLog log;
    private final NavigableSet<Long> sequences;
    private final BackupErasureSearch backups;
    private final UnreadFiles unreadFiles;
    private final Map<UUID, RecordedErasures> erasuresByClusterId = new ConcurrentHashMap<>();
    private final NavigableMap<Long, ArchiveHeader> headerBySequence = new ConcurrentSkipListMap<>();
    private final NavigableMap<Long, Exception> failureBySequence = new ConcurrentSkipListMap<>();

    /** {@code sequences} were listed before the search of {@code backups}, which so knows every base that they name. */
    LogErasureSearch(
            ArchiveLog log, NavigableSet<Long> sequences, BackupErasureSearch backups, UnreadFiles unreadFiles) {
        this.log = log;
        this.sequences = sequences;
        this.backups = backups;
        this.unreadFiles = unreadFiles;
    }

    /** The restore itself fails on a damaged object in {@code restoredRange}. */
    Collection<RecordedErasures> searchLog(RestorePoint.@Nullable LogRange restoredRange, ErasureWatermark watermark)
            throws IOException {
        long endSequence = sequences.last() + 1;
        boolean isNewestRun = true;
        while (true) {
            Base base = searchUntilBase(endSequence);
            long firstSequence = base == null ? findFirstUnprunedSequence(endSequence) : base.firstSequence();
            readObjects(LongStream.range(firstSequence, endSequence).boxed().toList());
            boolean isNeeded = isNewestRun || base == null || !backups.isSuperseded(base.id());
            for (Map.Entry<Long, Exception> failure :
                    failureBySequence.subMap(firstSequence, endSequence).entrySet()) {
                long sequence = failure.getKey();
                if (restoredRange == null
                        || sequence < restoredRange.firstSequence()
                        || sequence > restoredRange.lastSequence()
                        || !(failure.getValue() instanceof DamagedStoreException)) {
                    unreadFiles.addProblem(
                            UnreadFiles.describeFailure(log.formatLocation(sequence), failure.getValue()),
                            isNeeded && !watermark.provesNoErasure(sequence));
                }
            }
            if (isNewestRun) {
                reportMissingBase();
            }
            if (base == null || !hasEarlierRun(base)) {
                return erasuresByClusterId.values();
            }
            Base firstBase = findFirstBaseOfRun(base);
            if (!hasEarlierRun(firstBase)) {
                return erasuresByClusterId.values();
            }
            endSequence = firstBase.firstSequence();
            isNewestRun = false;
        }
    }

    /** Returns the newest base that is named before {@code endSequence}, and whose erasures are known. */
    private @Nullable Base searchUntilBase(long endSequence) throws IOException {
        for (long batchEnd = endSequence; sequences.lower(batchEnd) != null; ) {
            List<Long> batch = sequences.headSet(batchEnd, false).descendingSet().stream()
                    .limit(BackupErasureSearch.THREAD_COUNT)
                    .toList();
            readObjects(batch);
            for (long sequence : batch) {
                Base base = findBase(headerBySequence.get(sequence));
                if (base != null && backups.isCovered(base.id())) {
                    return base;
                }
            }
            batchEnd = batch.getLast();
        }
        return null;
    }

    /** Claims are never pruned. */
    private long findFirstUnprunedSequence(long endSequence) {
        return sequences.headSet(endSequence).stream()
                .filter(sequence -> {
                    ArchiveHeader header = headerBySequence.get(sequence);
                    return header != null && header.claimSequence() != sequence;
                })
                .findFirst()
                .orElse(endSequence);
    }

    /** The first base after a gap is the only record of the erasures within that gap. */
    private void reportMissingBase() {
        List<BackupCatalog> catalogs = backups.listCatalogs();
        long newestSequence = catalogs.isEmpty() ? 0 : catalogs.getFirst().sequence();
        headerBySequence.values().stream()
                .map(LogErasureSearch::findBase)
                .distinct()
                .forEach(base -> {
                    if (base != null
                            && BackupCatalog.parseSequence(base.id()) > newestSequence
                            && !backups.listIds().contains(base.id())
                            && findPreviousBase(base) == null) {
                        unreadFiles.addProblem(log.store().formatLocation(base.id() + ".backup") + " is missing", true);
                    }
                });
    }

    /** Returns whether a retained base before {@code base} can be followed by an erasure that no later one has. */
    private boolean hasEarlierRun(Base base) {
        long sequence = BackupCatalog.parseSequence(base.id());
        return backups.listCatalogs().stream()
                .anyMatch(catalog -> catalog.sequence() < sequence && !backups.isSuperseded(catalog.getId()));
    }

    private Base findFirstBaseOfRun(Base lastBase) {
        Base base = lastBase;
        for (Base previous = findPreviousBase(base); previous != null; previous = findPreviousBase(base)) {
            base = previous;
        }
        return base;
    }

    /** Returns null unless the log is proven to have no gap between the result and {@code base}. */
    private @Nullable Base findPreviousBase(Base base) {
        try {
            return findBase(log.readHeader(base.firstSequence() - 1));
        } catch (IOException _) {
            return null;
        }
    }

    private static @Nullable Base findBase(@Nullable ArchiveHeader header) {
        return header != null && header.body() instanceof Entries entries ? entries.base() : null;
    }

    private void readObjects(List<Long> batch) throws IOException {
        ParallelTasks.runForEach(batch, BackupErasureSearch.THREAD_COUNT, sequence -> {
            try {
                if (!headerBySequence.containsKey(sequence) && !failureBySequence.containsKey(sequence)) {
                    searchObject(log.readContent(sequence));
                }
            } catch (IOException | MalformedDataException failure) {
                failureBySequence.put(sequence, failure);
            }
        });
    }

    private void searchObject(ArchiveLog.Content content) {
        if (content.header().body() instanceof Entries entries) {
            RecordedErasures erasures = erasuresByClusterId.computeIfAbsent(
                    entries.clusterId(),
                    clusterId ->
                            new RecordedErasures("the log of cluster_id=" + clusterId, backups.findCatalog(clusterId)));
            for (LogSection section : content.sections()) {
                BackupEntries.visitArchivedErasures(section.entries(), erasures.createVisitor(section.partition()));
            }
            if (entries.cut() != null && !entries.cut().schemas().isEmpty()) {
                erasures.createVisitor(0).visitSchema(entries.cut().schemas().getLast());
            }
        }
        headerBySequence.put(content.header().sequence(), content.header());
    }
}
