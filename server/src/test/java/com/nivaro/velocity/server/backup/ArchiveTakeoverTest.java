package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.restore.NodeRestore;
import com.nivaro.velocity.server.restore.RestoreSelection;
import com.nivaro.velocity.server.restore.RestoreSelection.Fencing;
import com.nivaro.velocity.server.restore.StoredBackups;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.backup.DirectoryStore;
import com.nivaro.velocity.storage.backup.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When a restore writes its fence. */
@Tag("extended")
final class ArchiveTakeoverTest {
    private static final int MAX_ATTEMPT_COUNT = 10;

    @TempDir
    Path directory;

    /** Each write of the restore is delayed until the follower has taken its number, or has paused. */
    @Test
    void fencesAFollowerThatWinsEveryRace() throws IOException {
        try (var fixture = new ArchiveFixture(directory);
                var follower = new RunningFollower(fixture.cluster, fixture.target)) {
            follower.waitForCut();
            var attemptCount = new AtomicInteger();
            var store = new DirectoryStore(fixture.target);
            var slowStore = (ObjectStore) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                        if (method.getName().equals("tryCreateObject")) {
                            assertThat(attemptCount.incrementAndGet()).isLessThan(MAX_ATTEMPT_COUNT);
                            InProcessCluster.waitUntil(
                                    "the follower has written the object, or paused",
                                    () -> Files.exists(fixture.target.resolve((String) arguments[0]))
                                            || follower.messages.removeIf(message -> message.startsWith("pausing")));
                        }
                        try {
                            return method.invoke(store, arguments);
                        } catch (InvocationTargetException cause) {
                            throw cause.getCause();
                        }
                    });

            new StoredBackups(slowStore)
                    .openSelection(new RestoreSelection(
                            null,
                            null,
                            Fencing.ALWAYS,
                            requirements -> requirements.requireNode(fixture.cluster.loadConfig(1))));
            assertThat(follower.waitForFailure()).hasMessageContaining("a restore has fenced the archive");
        }
    }

    @Test
    void fencesNothingIfTheConfigurationIsRefused() throws IOException {
        try (var fixture = new ArchiveFixture(directory)) {
            writeCut(fixture);
            NodeConfig liveConfig = fixture.cluster.loadConfig(1);
            assertThatThrownBy(() -> checkConfiguration(fixture, Fencing.IF_STOPPED, liveConfig))
                    .hasMessageContaining("is not empty");
            Path otherFile = Files.writeString(
                    directory.resolve("source/other.yaml"),
                    Files.readString(fixture.cluster.getConfigFile(1))
                            .replace("partition_count: 6", "partition_count: 3"));
            assertThatThrownBy(() -> checkConfiguration(fixture, Fencing.ALWAYS, NodeConfig.load(otherFile)))
                    .hasMessageContaining("partition_count");
            NodeRestore restore = fixture.openArchive(null, Fencing.IF_STOPPED);
            assertThatThrownBy(() -> restoreNode(restore, UUID.randomUUID())).hasMessageContaining("was not made for");

            writeCut(fixture);
            assertThatThrownBy(() -> restoreNode(restore, restore.createClusterId()))
                    .hasMessageContaining("has not fenced it");

            NodeRestore first = fixture.openArchive(null, Fencing.IF_STOPPED);
            NodeRestore second = fixture.openArchive(null, Fencing.IF_STOPPED);
            assertThat(readNewest(fixture).body()).isInstanceOf(ArchiveHeader.Entries.class);
            UUID clusterId = first.createClusterId();
            restoreNode(first, clusterId);
            ArchiveHeader fence = readNewest(fixture);
            assertThat(fence.body())
                    .isEqualTo(new ArchiveHeader.Fence(first.getSummary().id(), true));
            restoreNode(second, clusterId);
            assertThat(readNewest(fixture)).isEqualTo(fence);
        }
    }

    private static void checkConfiguration(ArchiveFixture fixture, Fencing fencing, NodeConfig config)
            throws IOException {
        new StoredBackups(fixture.target)
                .openSelection(
                        new RestoreSelection(null, null, fencing, requirements -> requirements.requireNode(config)));
    }

    private void restoreNode(NodeRestore restore, UUID clusterId) throws IOException {
        try (var cluster = new InProcessCluster(Files.createTempDirectory(directory, "restored"), "", clusterId)) {
            restore.restoreNode(cluster.loadConfig(1), _ -> {});
        }
    }

    private static void writeCut(ArchiveFixture fixture) {
        try (var follower = new RunningFollower(fixture.cluster, fixture.target)) {
            follower.waitForCut();
        }
    }

    private static ArchiveHeader readNewest(ArchiveFixture fixture) throws IOException {
        return new ArchiveLog(new DirectoryStore(fixture.target)).findNewest();
    }
}
