package com.nivaro.velocity.server.creation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.config.DataDirectory;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.config.NodeIdentity;
import com.nivaro.velocity.server.storage.MetadataFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes 1 and 2 have one configuration, but belong to different incarnations. */
final class TwoIncarnationsTest {
    @Test
    void makesAnEmptyNodeWaitUntilOnlyOneIncarnationAnswers(@TempDir Path directory) throws Exception {
        Path metadataPath = directory.resolve("data-3/metadata");
        try (var cluster = new InProcessCluster(directory, "shutdown_delay: 0ms\n");
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            cluster.disableFounding();
            startIncarnation(cluster, 1, 9);
            UUID currentId = startIncarnation(cluster, 2, 1);
            Future<?> start = executor.submit(() -> {
                cluster.startNode(3);
                return true;
            });
            try {
                InProcessCluster.waitUntil(
                        "node 3 listens",
                        () -> catchThrowable(() ->
                                        new Socket(InetAddress.getLoopbackAddress(), cluster.getHttpPort(3)).close())
                                == null);
                assertThat(metadataPath).doesNotExist();
            } finally {
                cluster.stopNode(1);
            }
            start.get();
            assertThat(new MetadataFile(metadataPath)
                            .readSnapshot()
                            .state()
                            .layout()
                            .getClusterId())
                    .isEqualTo(currentId);
        }
    }

    private static UUID startIncarnation(InProcessCluster cluster, int nodeId, long version) throws IOException {
        NodeConfig config = cluster.loadConfig(nodeId);
        MetadataState state = Incarnations.assignId(config.createInitialMetadata(), UUID.randomUUID());
        try (DataDirectory data = DataDirectory.open(config.dataDirectory(), NodeIdentity.fromConfig(config))) {
            new FounderDisk(config, data).storeFirstState(state.withVersion(version));
        }
        cluster.startNode(nodeId);
        return state.layout().getClusterId();
    }
}
