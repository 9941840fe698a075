package com.nivaro.velocity.server.archive;

import com.nivaro.velocity.storage.archive.ArchiveHeader.Base;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks that the catalog of a base is intact and that its files exist, without reading them. One thread uses it at a time. */
final class BaseCheck {
    /** The listing of each is a request to a bucket. */
    private static final int PARTITIONS_PER_CHECK = 8;

    private final BackupTarget target;
    private int nextPartition;

    BaseCheck(BackupTarget target) {
        this.target = target;
    }

    /** Checks the next partitions in turn, unless {@code checksAll}. Returns null unless a file is proven to be lost. */
    @Nullable
    String findProblem(Base base, boolean checksAll) {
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
            return null;
        } catch (DamagedStoreException damage) {
            return String.valueOf(damage.getMessage());
        } catch (IOException _) {
            // That says nothing about the files, and the follower reports a store that it cannot write.
            return null;
        }
    }
}
