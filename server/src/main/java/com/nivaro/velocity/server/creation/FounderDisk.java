package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.raft.FoundingReplicas;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.server.config.DataDirectory;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.server.storage.MetadataFile;
import com.nivaro.velocity.server.storage.NodeRecovery;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.wal.ShardLog;
import com.nivaro.velocity.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The data directory of a node that has no cluster map. The empty file {@code founder} records that the node has never
 * served: it is created while no configured node has a map, and deleted before the first replica starts.
 */
public record FounderDisk(NodeConfig config, DataDirectory directory) {
    /** Returns whether the directory is left from a cluster that has run, although its map is missing or damaged. */
    public boolean hasData() {
        return !isPrepared()
                && (Files.exists(directory.getMetadataFile())
                        || Files.exists(directory.getLogDirectory())
                        || Files.exists(directory.getStateDirectory()));
    }

    public boolean isPrepared() {
        return Files.exists(getFounderFile());
    }

    public void prepareFounding() throws IOException {
        Files.write(getFounderFile(), new byte[0]);
        syncDirectory();
    }

    /** Stores the node's first map. The replicas of a founder start as new, and those of any other node as lost. */
    public MetadataSnapshot storeFirstState(MetadataState state) throws IOException {
        if (isPrepared()) {
            initializeLog(state.layout());
        }
        MetadataSnapshot snapshot = new MetadataSnapshot(RecoveryPoint.EMPTY, state);
        new MetadataFile(directory.getMetadataFile()).writeSnapshot(snapshot);
        finishFounding();
        return snapshot;
    }

    /** Must precede the start of any replica, also after a crash in {@link #storeFirstState}. */
    public void finishFounding() throws IOException {
        Files.deleteIfExists(getFounderFile());
        new RestoredMap(config).deleteProposal();
        syncDirectory();
    }

    private void initializeLog(ClusterLayout layout) throws IOException {
        Map<Integer, LogPosition> positions = layout.streamGroups()
                .filter(group -> layout.hasReplica(group, config.nodeId()))
                .boxed()
                .collect(Collectors.toMap(group -> group, _ -> LogPosition.START));
        try (WriteAheadLog log = NodeRecovery.openLog(config, directory.getLogDirectory(), positions)) {
            ShardLog shard = log.openShard(Runnable::run, () -> {});
            for (int group : positions.keySet()) {
                shard.openPartition(group).saveHardState(FoundingReplicas.encodeHardState());
            }
            shard.submitBatch();
        }
    }

    private void syncDirectory() throws IOException {
        Directories.syncPath(config.dataDirectory());
    }

    private Path getFounderFile() {
        return config.dataDirectory().resolve("founder");
    }
}
