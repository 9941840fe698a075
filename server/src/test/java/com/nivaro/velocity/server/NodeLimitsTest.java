package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.PrivateFields.readField;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.config.NodeEnvironment;
import com.nivaro.velocity.server.network.DescriptorBudget;
import com.nivaro.velocity.server.storage.LogMemory;
import com.nivaro.velocity.server.storage.NodeRecovery;
import com.nivaro.velocity.storage.file.CachedFile;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Reaching these limits would take gigabytes of log or thousands of files, so the tests read the values in effect. */
@Tag("extended")
@Isolated("changes a limit of the process")
final class NodeLimitsTest {
    private static final int PARTITION_COUNT = 24;

    @TempDir
    Path directory;

    @Test
    void boundsTheOpenFilesAndTheLogMemoryOfItsReplicas() throws IOException, ReflectiveOperationException {
        RaftOptions expectedOptions = LogMemory.createRaftOptions(NodeEnvironment.SYSTEM.heapBytes(), PARTITION_COUNT);
        assertThat(expectedOptions).isNotEqualTo(RaftOptions.DEFAULTS);
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            Path file = cluster.getConfigFile(1);
            Files.writeString(
                    file, Files.readString(file).replace("partition_count: 6", "partition_count: " + PARTITION_COUNT));
            cluster.foundNode(1);
            CachedFile.setMaxOpenCount(Integer.MAX_VALUE);

            try (Node node = Node.start(cluster.loadConfig(1))) {
                assertThat(readField(CachedFile.class, "maxOpenCount", null))
                        .isEqualTo(DescriptorBudget.readBudget().lookupDescriptorCount()
                                / CachedFile.DESCRIPTORS_PER_FILE);
                assertThat((List<?>) readField(Node.class, "shards", node))
                        .extracting("shard.context.config.raftOptions")
                        .containsOnly(expectedOptions);
                assertThat((List<?>) readField(Node.class, "shards", node))
                        .extracting("shard.context.config.options.maxBackupEntryBytes")
                        .containsOnly(Runtime.getRuntime().maxMemory() / PARTITION_COUNT / 3);
            }
        }
    }

    @Test
    void recoversAndIndexesTheLogWithinSharesOfTheHeap() throws IOException, ReflectiveOperationException {
        Method factory = NodeRecovery.class.getDeclaredMethod("createLogOptions", NodeConfig.class, Path.class);
        factory.setAccessible(true);
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            assertThat(factory.invoke(null, cluster.loadConfig(1), directory))
                    .extracting("maxRecoveredBytes", "maxOffsetBytes")
                    .containsExactly(
                            Runtime.getRuntime().maxMemory() / 6,
                            Runtime.getRuntime().maxMemory() / 16 / 6);
        }
    }

    @Test
    void keepsTheOutboxesOfAnyNumberOfPartitionsWithinASixteenthOfTheHeap() {
        assertThat(1024L
                        * LogMemory.createEngineOptions(NodeEnvironment.SYSTEM.heapBytes(), 1024)
                                .outboxMemoryBytes())
                .isLessThanOrEqualTo(Runtime.getRuntime().maxMemory() / 16);
    }
}
