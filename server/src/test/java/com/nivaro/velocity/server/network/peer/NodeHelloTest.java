package com.nivaro.velocity.server.network.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.metadata.ClusterView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    private static NodeHello createHello(InProcessCluster cluster, int nodeId, MetadataState state) throws IOException {
        NodeConfig config = NodeConfig.load(cluster.getConfigFile(nodeId));
        return new NodeHello(config, new byte[1], new ClusterView(state, config));
    }

    private static int verifySender(NodeHello sender, NodeHello receiver) {
        ByteReader frame = new ByteReader(
                sender.createFrame(new Hello(Hello.Role.PEER, 1), 1).toByteArray());
        frame.readInt();
        assertThat(FrameType.read(frame)).isEqualTo(FrameType.HELLO);
        return receiver.verifySender(Hello.read(frame).role(), frame);
    }
}
