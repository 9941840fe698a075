package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.storage.backup.BackupCatalog;
import java.time.Instant;
import java.util.UUID;

/**
 * A complete backup, as an operator sees it.
 *
 * @param cutTime every write that was acknowledged before this instant is in the backup
 * @param byteCount the size of its files, including those that it shares with other backups
 */
public record BackupSummary(String id, Instant cutTime, UUID clusterId, int partitionCount, long byteCount) {
    public static BackupSummary fromCatalog(BackupCatalog catalog) {
        return new BackupSummary(
                catalog.getId(),
                catalog.cutTime(),
                catalog.clusterId(),
                catalog.getPartitionCount(),
                catalog.getByteCount());
    }
}
