package com.nivaro.velocity.server;

import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.DataDirectory;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.config.NodeIdentity;
import com.nivaro.velocity.server.creation.NodeCalls;
import com.nivaro.velocity.server.creation.RestoredMap;
import com.nivaro.velocity.server.metadata.FirstLevelMetadata;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.storage.MetadataFile;
import com.nivaro.velocity.server.tls.NodeTls;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the feature levels in the data directory of a stopped node, and converts level 1. */
public final class StoredLevels {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoredLevels.class);

    private StoredLevels() {}

    /** Throws {@link ConfigException} if this build cannot serve the stored data. It changes no file. */
    static void requireSupport(NodeConfig config) throws IOException {
        for (MetadataSnapshot snapshot : readSnapshots(config).values()) {
            requireSupport(config, snapshot.state());
        }
    }

    static void requireSupport(NodeConfig config, MetadataState state) {
        FeatureRange supported = config.environment().supportedLevels();
        if (!supported.supportsLevels(state.featureLevels())) {
            throw new ConfigException(supported.describeMismatch(config.nodeId(), state.featureLevels()));
        }
    }

    /**
     * Raises stored metadata of level 1 to level 2, and leaves any other unchanged. The other files need no step here,
     * because every release's formats are read.
     *
     * @throws ConfigException if another configured node still runs at level 1
     */
    public static void convertData(NodeConfig config) throws IOException {
        if (readSnapshots(config).values().stream()
                .map(MetadataSnapshot::state)
                .noneMatch(FirstLevelMetadata::needsConversion)) {
            return;
        }
        NodeIdentity identity = NodeIdentity.fromConfig(config);
        requireNoPeerAtFirstLevel(config, identity);
        try (var _ = DataDirectory.open(config.dataDirectory(), identity)) {
            for (Map.Entry<MetadataFile, MetadataSnapshot> stored :
                    readSnapshots(config).entrySet()) {
                MetadataSnapshot snapshot = stored.getValue();
                stored.getKey()
                        .writeSnapshot(new MetadataSnapshot(
                                snapshot.point(), FirstLevelMetadata.convertState(snapshot.state())));
            }
        }
        LOGGER.info("node {} has converted its data to feature level {}", config.nodeId(), FeatureRange.SECOND_LEVEL);
    }

    /** Returns the node's cluster map and that of a restore which has not started yet, if they exist and are intact. */
    private static Map<MetadataFile, MetadataSnapshot> readSnapshots(NodeConfig config) throws IOException {
        Map<MetadataFile, MetadataSnapshot> snapshots = new HashMap<>();
        for (MetadataFile file : List.of(
                new MetadataFile(DataDirectory.getMetadataFile(config.dataDirectory())),
                new RestoredMap(config).getFile())) {
            MetadataSnapshot snapshot = file.readSnapshot();
            if (snapshot != null) {
                snapshots.put(file, snapshot);
            }
        }
        return snapshots;
    }

    private static void requireNoPeerAtFirstLevel(NodeConfig config, NodeIdentity identity) throws IOException {
        NodeAddress self = config.layout().getNode(config.nodeId());
        try (NodeTls tls = config.tlsFiles() == null ? null : new NodeTls(config.tlsFiles(), self.host())) {
            NodeCalls calls = new NodeCalls(new NodeHello(config, identity.computeClusterFingerprint()), tls);
            List<NodeAddress> peers = config.layout().getNodes().stream()
                    .filter(node -> node.id() != self.id())
                    .toList();
            List<Integer> runningIds = NodeCalls.callNodes(peers, calls::fetchState).entrySet().stream()
                    .filter(answer -> !answer.getValue().isCompletedExceptionally()
                            && FirstLevelMetadata.needsConversion(
                                    answer.getValue().resultNow()))
                    .map(answer -> answer.getKey().id())
                    .toList();
            if (!runningIds.isEmpty()) {
                throw new ConfigException("nodes %s still run at feature level 1; stop all nodes before --convert-data"
                        .formatted(runningIds));
            }
        }
    }
}
