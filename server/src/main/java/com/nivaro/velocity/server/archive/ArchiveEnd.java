package com.nivaro.velocity.server.archive;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import com.nivaro.velocity.storage.archive.ArchiveClaims;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.archive.TargetProof;
import com.nivaro.velocity.storage.backup.ObjectStore;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** {@code velocity backup unfollow}. */
public final class ArchiveEnd {
    private ArchiveEnd() {}

    /**
     * Makes the cluster forget its archive. The end is first written to {@code store}, so that no restore takes its last
     * cut for complete. Null skips that, for an archive that is lost or has been fenced.
     */
    public static void endArchive(VelocityClient client, @Nullable ObjectStore store) throws IOException {
        var reader = new ClusterReader(client, 0);
        ArchiveClaims.Cluster cluster = reader.readStart().cluster();
        if (store != null) {
            var log = new ArchiveLog(store);
            boolean isCopy = log.isCopy();
            ArchiveHeader end = log.claimLog(newest -> {
                if (newest == null) {
                    throw new IOException(store.formatLocation("") + " holds no archive");
                }
                return ArchiveClaims.createEnd(newest, isCopy, cluster);
            });
            new TargetProof(store).replaceAllNonces(end.sequence());
        }
        if (cluster.archiveId() != 0) {
            reader.sendReports(_ -> ArchiveReport.createEnd(cluster.archiveId()));
        }
    }
}
