package com.nivaro.velocity.server.network.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.metadata.ClusterView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeHelloTest {
    @Test
    void refusesANodeThatHasLostTheCompiledSchema(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            MetadataState state = NodeConfig.load(cluster.getConfigFile(1)).createInitialMetadata();
            MetadataState textOnly =
                    state.withSchemas(List.of(state.schemas().getFirst().withoutCompiled()));
            NodeHello receiver = createHello(cluster, 1, state);

            assertThat(verifySender(createHello(cluster, 2, state), receiver)).isEqualTo(2);
            assertThatThrownBy(() -> verifySender(createHello(cluster, 2, textOnly), receiver))
                    .hasMessageContaining("schema that they first started with");
        }
    }

    /** The texts are those of release 0.2.0. */
    @ParameterizedTest
    @CsvSource({
        "'refused: the sender claims to be node 1 on 127.0.0.1, but its certificate is for another host',true",
        "'refused: nodes 1 and 3 differ in cluster_id, partition_count or secret_file',false",
        "'refused: node 1 expected node 3 at the address of node 2',false",
        "'invalid frame length',false"
    })
    void distinguishesARefusalByTheTargetFromAnotherProcessAtItsAddress(String message, boolean isTarget) {
        assertThat(NodeHello.isRefusalByTarget(new MalformedDataException(message)))
                .isEqualTo(isTarget);
    }

    @ParameterizedTest
    @CsvSource({"valid,1", "forged,0", "absent,0"})
    void recordsAnUnlistedPeerAndOnlyAnAddressWithAValidTag(
            String tag, int expectedAddressCount, @TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            MetadataState state = cluster.loadConfig(1).createInitialMetadata();
            NodeAddress node = cluster.configureJoiningNode(4);
            NodeHello receiver = createHello(cluster, 1, state);
            NodeHello sender = createHello(cluster, 4, state);
            Consumer<ByteWriter> trailer = hello -> {
                hello.writeLong(1).writeLong(0);
                if (tag.equals("valid")) {
                    sender.getUnlistedPeers().writeOwnAddress(hello);
                } else if (tag.equals("forged")) {
                    hello.writeString(node.host()).writeVarLong(node.port()).writeLong(0);
                }
            };

            assertThatThrownBy(() -> verifySender(sender, receiver, trailer))
                    .hasMessageContaining("is not in the cluster");
            assertThat(receiver.getUnlistedPeers().listAddresses()).hasSize(expectedAddressCount);
            assertThatThrownBy(receiver.getUnlistedPeers()::requireNone).hasMessageContaining("nodes [4] are running");
        }
    }

    @ParameterizedTest
    @CsvSource({"127.0.0.1,0", "127.0.0.2,1"})
    void recordsAMemberOnlyIfItProvesAnotherAddress(String host, int expectedAddressCount, @TempDir Path directory)
            throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            MetadataState state = cluster.loadConfig(1).createInitialMetadata();
            Path configFile = cluster.getConfigFile(3);
            Files.writeString(configFile, Files.readString(configFile).replace("127.0.0.1", host));
            NodeHello receiver = createHello(cluster, 1, state);
            NodeHello sender = createHello(cluster, 3, state);

            assertThat(verifySender(
                            sender,
                            receiver,
                            hello -> sender.getUnlistedPeers()
                                    .writeOwnAddress(hello.writeLong(1).writeLong(0))))
                    .isEqualTo(3);
            assertThat(receiver.getUnlistedPeers().listAddresses())
                    .hasSize(expectedAddressCount)
                    .allMatch(node -> node.host().equals(host));
        }
    }

    private static NodeHello createHello(InProcessCluster cluster, int nodeId, MetadataState state) throws IOException {
        NodeConfig config = NodeConfig.load(cluster.getConfigFile(nodeId));
        return new NodeHello(config, new byte[1], new ClusterView(state, config));
    }

    private static int verifySender(NodeHello sender, NodeHello receiver) {
        return verifySender(sender, receiver, _ -> {});
    }

    private static int verifySender(NodeHello sender, NodeHello receiver, Consumer<ByteWriter> trailer) {
        ByteReader frame = new ByteReader(
                sender.createFrame(new Hello(Hello.Role.PEER, 1), 1, trailer).toByteArray());
        frame.readInt();
        assertThat(FrameType.read(frame)).isEqualTo(FrameType.HELLO);
        return receiver.verifySender(Hello.read(frame).role(), frame);
    }
}
