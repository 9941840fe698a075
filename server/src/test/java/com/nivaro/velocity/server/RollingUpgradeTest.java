package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.NODE_IDS;
import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.server.backup.PaymentTraffic;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.config.NodeIdentity;
import com.nivaro.velocity.server.metadata.ClusterView;
import com.nivaro.velocity.server.network.peer.NodeHello;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes whose builds support different feature levels. */
@Tag("extended")
final class RollingUpgradeTest {
    private static final FeatureRange OLD_RELEASE = new FeatureRange(2, 2);
    private static final FeatureRange NEW_RELEASE = new FeatureRange(2, 3);
    private static final FeatureRange NEXT_RELEASE = new FeatureRange(3, 4);
    private static final MetadataCommand FINALIZE = new MetadataCommand.FinalizeUpgrade(3);

    @TempDir
    Path directory;

    private InProcessCluster cluster;

    @BeforeEach
    void configureCluster() throws IOException {
        cluster = new InProcessCluster(directory, "shutdown_delay: 0ms\n");
        NODE_IDS.forEach(nodeId -> cluster.setSupportedLevels(nodeId, OLD_RELEASE));
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void failsNoRequestThroughUpgradeRollbackUpgradeAndFinalization() throws IOException {
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            PaymentTraffic traffic = new PaymentTraffic(client);
            Set<Integer> refunds;
            try (traffic) {
                for (FeatureRange release : List.of(NEW_RELEASE, OLD_RELEASE, NEW_RELEASE)) {
                    for (int nodeId : NODE_IDS) {
                        installRelease(nodeId, release);
                        traffic.waitForRefunds(20);
                    }
                    assertThat(client.getMetadata().featureLevels()).isEqualTo(FeatureLevels.createFinalized(2));
                }
                finalizeUpgrade(client);
                refunds = traffic.waitForRefunds(20);
            }
            traffic.assertConsistent(client, refunds);
        }
    }

    @Test
    void refusesALocalKeyUntilTheUpgradeIsFinalized() throws IOException {
        cluster.startAllNodes();
        String text = Files.readString(directory.resolve("schema.yaml")) + """
                  logins:
                    fields: {account: string, device: string}
                    primary_key: account
                    local_keys: {device: [account, device]}
                    aggregates: {device: {first_time: {function: first, field: time, window: lifetime}}}
                """;
        MetadataCommand change =
                new MetadataCommand.ApplySchema(1, "next.yaml", new SchemaSource(text, false), Set.of());
        try (VelocityClient client = cluster.connectClient()) {
            for (int nodeId : NODE_IDS) {
                installRelease(nodeId, NEW_RELEASE);
            }
            assertThatThrownBy(() -> client.submitMetadataCommand(change, false))
                    .hasMessageContainingAll("uses local_keys, field: time", "velocity upgrade finalize");
            finalizeUpgrade(client);
            client.submitMetadataCommand(change, false);
            for (int index = 0; index < 12; index++) {
                long time = client.append(
                                "logins",
                                Event.withId("e").with("account", "a" + index).with("device", "d"))
                        .asOf();
                assertThat(client.read("logins", "device", "a%s,d".formatted(index))
                                .aggregates()
                                .getLong("first_time"))
                        .isEqualTo(time);
            }
        }
    }

    @Test
    void refusesNodesThatDoNotSupportTheCommittedLevel() throws IOException {
        cluster.startAllNodes();
        try (VelocityClient client = cluster.connectClient()) {
            installRelease(1, NEW_RELEASE);
            installRelease(2, NEW_RELEASE);
            waitUntil(
                    "finalization names the old node",
                    () -> String.valueOf(catchThrowable(() -> client.submitMetadataCommand(FINALIZE, false)))
                            .endsWith("feature level 3 needs every node: node 3 supports 2, so upgrade it"));
            assertStartIsRefused(3, NEXT_RELEASE, "the cluster is at feature level 2, but node 3 supports 3 to 4");
            installRelease(3, NEW_RELEASE);
            finalizeUpgrade(client);

            String mismatch = "the cluster requires feature level 3, but node 3 supports 2";
            assertStartIsRefused(3, OLD_RELEASE, mismatch);
            assertHelloIsRefused(3, FeatureLevels.createFinalized(2), mismatch);
            cluster.deleteData(3, "");
            assertThatThrownBy(() -> cluster.startNode(3)).hasMessageStartingWith(mismatch);
            assertThat(directory.resolve("data-3/metadata")).doesNotExist();

            cluster.setSupportedLevels(3, new FeatureRange(1, 3));
            assertHelloIsRefused(
                    3, FeatureLevels.FIRST, "the cluster is at feature level 1, but node 1 supports 2 to 3");
            cluster.setSupportedLevels(3, NEXT_RELEASE);
            assertHelloIsRefused(3, new FeatureLevels(3, 4), "requires feature level 4, but node 1 supports 2 to 3");
            cluster.startAllNodes();
        }
    }

    private void installRelease(int nodeId, FeatureRange release) throws IOException {
        cluster.stopNode(nodeId);
        cluster.setSupportedLevels(nodeId, release);
        cluster.startAllNodes();
    }

    /** The leader may still hold the report of a node's previous process, and then refuses. */
    private static void finalizeUpgrade(VelocityClient client) {
        waitUntil(
                "level 3 is active on every node",
                () -> catchThrowable(() -> client.submitMetadataCommand(FINALIZE, false)) == null
                        && client.getStatus().nodes().stream()
                                .allMatch(node ->
                                        node.counters().getOrDefault(FeatureLevels.ACTIVE_LEVEL_COUNTER, 0L) == 3));
    }

    private void assertStartIsRefused(int nodeId, FeatureRange release, String expectedMessage) throws IOException {
        cluster.stopNode(nodeId);
        cluster.setSupportedLevels(nodeId, release);
        Map<Path, String> files = cluster.describeFiles(nodeId);
        assertThatThrownBy(() -> cluster.startNode(nodeId))
                .isInstanceOf(ConfigException.class)
                .hasMessageStartingWith(expectedMessage);
        assertThat(cluster.describeFiles(nodeId)).isEqualTo(files);
    }

    /** Sends node 1 the HELLO of a node whose metadata has {@code levels}. */
    private void assertHelloIsRefused(int nodeId, FeatureLevels levels, String expectedMessage) throws IOException {
        NodeConfig config = cluster.loadConfig(nodeId);
        NodeHello hello = new NodeHello(
                config,
                NodeIdentity.fromConfig(config).computeClusterFingerprint(),
                new ClusterView(config.createInitialMetadata().withFeatureLevels(levels), config));
        try (Socket socket =
                RawConnection.openSocket(cluster.getPort(1), hello.createFrame(new Hello(Hello.Role.PEER, 0), 1))) {
            assertThatThrownBy(() -> NodeHello.requireAcceptance(RawConnection.readFrame(socket)))
                    .hasMessageContaining(expectedMessage);
        }
    }
}
