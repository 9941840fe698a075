package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.storage.wal.MarkerFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * A marker in tmpfs that exists from a node's restore until its first start. Without it, a restored disk may be an old
 * copy on a rebooted machine. See {@code journal/bugs/backup/second-incarnation-of-a-restore.md}.
 */
public record RestoreMarker(UUID clusterId, int nodeId) {
    public RestoreMarker(NodeConfig config) {
        this(config.layout().getClusterId(), config.nodeId());
    }

    public void createFile() throws IOException {
        MarkerFile.createVerified(getPath(), List.of(ClusterLayout.METADATA_PARTITION));
    }

    /** Leaves another user's file, which is not valid and cannot be deleted. */
    public void deleteFile() throws IOException {
        if (Files.isWritable(getPath())) {
            Files.delete(getPath());
        }
    }

    boolean isValid() throws IOException {
        return MarkerFile.hasVerifiedPartition(getPath(), ClusterLayout.METADATA_PARTITION);
    }

    /** Returns the lock that is stored in the marker, and therefore ends with it. */
    RestoreLock openLock() throws IOException {
        return new RestoreLock(MarkerFile.open(getPath()));
    }

    private Path getPath() {
        return Path.of(MarkerFile.getPath(clusterId, nodeId) + ".restored");
    }
}
