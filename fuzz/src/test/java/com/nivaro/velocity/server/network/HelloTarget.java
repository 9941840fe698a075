package com.nivaro.velocity.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.fuzz.Inputs;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.creation.BootstrapStep;
import com.nivaro.velocity.server.network.peer.NodeHello;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Splits a byte stream into frames, and decodes each as a HELLO or as the answer to one. */
public final class HelloTarget implements FuzzTarget {
    private static final int READ_BYTES = 7;

    private final NodeHello receiver;
    private final NodeHello sender;

    public HelloTarget(Path directory) throws IOException {
        Files.writeString(directory.resolve("schema.yaml"), Inputs.SCHEMA_TEXT);
        receiver = createHello(directory, 1);
        sender = createHello(directory, 2);
    }

    @Override
    public List<byte[]> createSeeds() {
        return List.of(
                sender.createFrame(new Hello(Hello.Role.PEER, 3), 1).toByteArray(),
                sender.createFrame(
                                new Hello(Hello.Role.FOUNDING, 0),
                                1,
                                new BootstrapStep(BootstrapStep.Kind.COMMIT, 7)::write)
                        .toByteArray(),
                NodeHello.createAcceptance().toByteArray());
    }

    @Override
    public void runInput(byte[] input) {
        FrameBuffer frames = new FrameBuffer();
        try {
            for (int offset = 0; offset < input.length; offset += READ_BYTES) {
                int length = Math.min(READ_BYTES, input.length - offset);
                frames.addInput(ByteBuffer.wrap(input, offset, length), length, ByteBuffer::get);
                ByteReader frame;
                while ((frame = frames.pollFrame(NodeHello.MAX_FRAME_BYTES)) != null) {
                    decodeFrame(frame.readBytes(frame.getRemaining()));
                }
            }
        } catch (MalformedDataException | VelocityException refusal) {
            assertThat(refusal.getMessage()).isNotBlank();
        }
    }

    private void decodeFrame(byte[] bytes) {
        ByteReader frame = new ByteReader(bytes);
        if (FrameType.read(frame) == FrameType.HELLO) {
            Hello hello = Hello.read(frame);
            assertThat(hello.shardIndex()).isNotNegative();
            assertThat(receiver.verifySender(hello.role(), frame)).isIn(2, 3);
            if (hello.role() == Hello.Role.FOUNDING) {
                assertThat(BootstrapStep.read(frame).kind()).isNotNull();
            }
        } else {
            NodeHello.requireAcceptance(new ByteReader(bytes));
        }
    }

    private static NodeHello createHello(Path directory, int nodeId) throws IOException {
        Path configFile = Files.writeString(directory.resolve("node.yaml"), """
                cluster_id: 00000000-0000-0000-0000-000000000001
                node_id: %s
                data_directory: data
                schema: schema.yaml
                partition_count: 3
                nodes:
                  - {id: 1, zone: a, address: "127.0.0.1:7400"}
                  - {id: 2, zone: b, address: "127.0.0.1:7402"}
                  - {id: 3, zone: c, address: "127.0.0.1:7404"}
                """.formatted(nodeId));
        return new NodeHello(NodeConfig.load(configFile), new byte[] {1, 2, 3});
    }
}
