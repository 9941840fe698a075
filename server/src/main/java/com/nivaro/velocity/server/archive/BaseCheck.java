package com.nivaro.velocity.server.archive;

import com.nivaro.velocity.storage.archive.ArchiveHeader.Base;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the catalog of a base is intact, and that its files and the objects that continue it exist, without reading
 * them. It reads the objects of earlier followers once, so that a restart replaces a base whose log is damaged. One thread
 * uses it at a time.
 */
final class BaseCheck {
    /** The listing of each is a request to a bucket. */
    private static final int PARTITIONS_PER_CHECK = 8;

    /** One request lists them. */
    private static final int OBJECTS_PER_CHECK = 1000;

    private static final int READ_OBJECTS_PER_CHECK = 64;

    private final BackupTarget target;
    private int nextPartition;
    private long nextSequence;

    /** The objects before it have not been read. */
    private long unreadEndSequence;

    BaseCheck(BackupTarget target, long claimSequence) {
        unreadEndSequence = claimSequence;
        this.target = target;
    }

    /**
     * Checks the next partitions and objects up to {@code lastSequence} in turn, or all of them if {@code checksAll}. Returns
     * null unless a file is proven to be lost.
     */
    @Nullable
    String findProblem(Base base, long lastSequence, boolean checksAll) {
        try {
            BackupCatalog catalog = target.readCatalog(base.id());
            int partitionCount = catalog.getPartitionCount();
            int checkedCount = checksAll ? partitionCount : Math.min(partitionCount, PARTITIONS_PER_CHECK);
            int firstPartition = nextPartition;
            nextPartition = (firstPartition + checkedCount) % partitionCount;
            ParallelTasks.runForEach(
                    IntStream.range(firstPartition, firstPartition + checkedCount)
                            .boxed()
                            .toList(),
                    PARTITIONS_PER_CHECK,
                    index -> target.requireFiles(catalog, index % partitionCount));
            do {
                requireNextObjects(base, lastSequence);
            } while (checksAll && nextSequence != 0);
            if (!checksAll) {
                readEarlierObjects(base);
            }
            return null;
        } catch (DamagedStoreException damage) {
            return String.valueOf(damage.getMessage());
        } catch (IOException _) {
            // That says nothing about the files, and the follower reports a store that it cannot write.
            return null;
        }
    }

    private void readEarlierObjects(Base base) throws IOException {
        var log = new ArchiveLog(target.getStore());
        long firstSequence = Math.max(base.firstSequence(), unreadEndSequence - READ_OBJECTS_PER_CHECK);
        ParallelTasks.runForEach(
                LongStream.range(firstSequence, unreadEndSequence).boxed().toList(),
                PARTITIONS_PER_CHECK,
                log::readContent);
        unreadEndSequence = Math.min(firstSequence, unreadEndSequence);
    }

    private void requireNextObjects(Base base, long lastSequence) throws IOException {
        var log = new ArchiveLog(target.getStore());
        long firstSequence = nextSequence < base.firstSequence() || nextSequence > lastSequence
                ? base.firstSequence()
                : nextSequence;
        long endSequence = Math.min(lastSequence + 1, firstSequence + OBJECTS_PER_CHECK);
        Set<Long> sequences = log.listObjects(firstSequence, endSequence).keySet();
        for (long sequence = firstSequence; sequence < endSequence; sequence++) {
            if (!sequences.contains(sequence)) {
                log.readHeader(sequence);
            }
        }
        nextSequence = endSequence > lastSequence ? 0 : endSequence;
    }
}
