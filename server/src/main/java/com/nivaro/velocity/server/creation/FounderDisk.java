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
import com.nivaro.velocity.storage.wal.MarkerFile;
import com.nivaro.velocity.storage.wal.ShardLog;
import com.nivaro.velocity.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data directory of a node that has no cluster map. The empty file {@code founder} records that the node has never
 * served: it is created while no configured node has a map, and deleted before the first replica starts.
 */
public record FounderDisk(NodeConfig config, DataDirectory directory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(FounderDisk.class);

    /** Returns whether the directory is left from a cluster that has run, although its map is missing or damaged. */
    public boolean hasData() {
        return !isPrepared()
                && (Directories.checkExistence(directory.getMetadataFile())
                        || Directories.checkExistence(directory.getLogDirectory())
                        || Directories.checkExistence(directory.getStateDirectory()));
    }

    /** Returns whether this node has run on this machine since it booted, whatever has become of its data. */
    public boolean hasMarker() {
        return !isPrepared() && Directories.checkExistence(getMarkerFile());
    }

    /** Returns whether {@code velocity restore} has filled a directory for this node since it last ran. */
    boolean hasClearedMarker() {
        return MarkerFile.isCleared(getMarkerFile());
    }

    public boolean isPrepared() {
        return Directories.checkExistence(getFounderFile());
    }

    public void prepareFounding() throws IOException {
        Files.write(getFounderFile(), new byte[0]);
        syncDirectory();
    }

    /** Stores the node's first map. The replicas of a founder start as new, and those of any other node as lost. */
    public MetadataSnapshot storeFirstState(MetadataState state) throws IOException {
        return storeFirstState(state, false);
    }

    /** If {@code isNewIncarnation}, the node has never served under the id of {@code state}, so a restored disk is current. */
    MetadataSnapshot storeFirstState(MetadataState state, boolean isNewIncarnation) throws IOException {
        boolean isRestored = new RestoredMap(config).hasProposal();
        if (isPrepared()) {
            initializeLog(state.layout());
        } else if (isRestored && !isNewIncarnation) {
            // An earlier disk may have acknowledged writes, which an outdated map does not show.
            // A replica without a log counts as lost.
            LOGGER.warn(
                    "node {} was restored into cluster {}, which has started without it; its disk counts as lost",
                    config.nodeId(),
                    state.layout().getClusterId());
            Directories.deleteRecursively(directory.getLogDirectory());
            syncDirectory();
        }
        MetadataSnapshot snapshot = new MetadataSnapshot(RecoveryPoint.EMPTY, state);
        new MetadataFile(directory.getMetadataFile()).writeSnapshot(snapshot);
        finishFounding();
        if (isRestored && isNewIncarnation) {
            MarkerFile.createVerified(getMarkerFile(), listGroups(state.layout()));
        }
        return snapshot;
    }

    /** Must precede the start of any replica, also after a crash in {@link #storeFirstState}. */
    public void finishFounding() throws IOException {
        Files.deleteIfExists(getFounderFile());
        new RestoredMap(config).deleteProposal();
        new RestoreMarker(config).deleteFile();
        syncDirectory();
    }

    private void initializeLog(ClusterLayout layout) throws IOException {
        Map<Integer, LogPosition> positions =
                listGroups(layout).stream().collect(Collectors.toMap(group -> group, _ -> LogPosition.START));
        try (WriteAheadLog log = NodeRecovery.openLog(config, directory.getLogDirectory(), positions)) {
            ShardLog shard = log.openShard(Runnable::run, () -> {});
            for (int group : positions.keySet()) {
                shard.openPartition(group).saveHardState(FoundingReplicas.encodeHardState());
            }
            shard.submitBatch();
        }
    }

    private List<Integer> listGroups(ClusterLayout layout) {
        return layout.streamGroups()
                .filter(group -> layout.hasReplica(group, config.nodeId()))
                .boxed()
                .toList();
    }

    private Path getMarkerFile() {
        return MarkerFile.getPath(config.layout().getClusterId(), config.nodeId());
    }

    private void syncDirectory() throws IOException {
        Directories.syncPath(config.dataDirectory());
    }

    private Path getFounderFile() {
        return config.dataDirectory().resolve("founder");
    }
}
