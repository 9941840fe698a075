package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In {@code src/test/hosts}, the name has two addresses without a node before that of the nodes. */
class HostNameTest extends FakeClusterFixture {
    private static final String HOST = "nodes.test";

    @Test
    void findsTheNodeBehindASilentAndARefusingAddress() throws Exception {
        int port = cluster.getNode(2).getAddress().port();
        try (ServerSocket silent = new ServerSocket(port, 50, InetAddress.getAllByName(HOST)[0]);
                VelocityClient newClient = cluster.createBuilder()
                        .servers(HOST + ":" + silent.getLocalPort())
                        .timeout(Duration.ofSeconds(2))
                        .build()) {
            cluster.handler = FakeRequest::answerAggregates;
            assertThat(newClient.read(STREAM, "card", "4000").aggregates().getLong("count"))
                    .isOne();
        }
    }

    @Test
    void triesEveryAddressOfAnAdvertisedName() {
        List<NodeAddress> nodes = cluster.layout.getNodes().stream()
                .map(node -> new NodeAddress(node.id(), node.zone(), HOST, node.port()))
                .toList();
        cluster.layout = new ClusterLayout(FakeCluster.CLUSTER_ID, FakeCluster.PARTITION_COUNT, nodes);
        replaceClient(cluster.createBuilder());
        cluster.handler = request -> request.answerAppend(request.nodeId());
        assertThat(client.append(STREAM, FakeCluster.createEvent()).position().offset())
                .isOne();
    }
}
