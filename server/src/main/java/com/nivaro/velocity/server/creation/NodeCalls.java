package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.network.peer.NodeSocket;
import com.nivaro.velocity.server.tls.NodeTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Blocking requests of a node that has no cluster map, one per connection. Each throws {@link VelocityException} with
 * the other node's refusal, or with {@code NO_QUORUM} if it does not answer.
 */
public record NodeCalls(NodeHello hello, @Nullable NodeTls tls) {
    private static final int FETCH_TIMEOUT_MILLIS = 1000;

    /** A step syncs files. */
    private static final int STEP_TIMEOUT_MILLIS = 10_000;

    private static final int MAX_ANSWER_BYTES = 8 << 20;

    /** Runs {@code call} for all {@code nodes} in parallel, and returns the completed results in their order. */
    public static <T> Map<NodeAddress, CompletableFuture<T>> callNodes(
            List<NodeAddress> nodes, Function<NodeAddress, T> call) {
        Map<NodeAddress, CompletableFuture<T>> results = new LinkedHashMap<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            nodes.forEach(node -> results.put(node, CompletableFuture.supplyAsync(() -> call.apply(node), executor)));
        }
        return results;
    }

    public MetadataState fetchState(NodeAddress node) {
        ByteWriter frame = hello.createFrame(new Hello(Hello.Role.METADATA_COPY, 0), node.id());
        return sendRequest(node, frame, FETCH_TIMEOUT_MILLIS, MetadataState::read);
    }

    /** Returns the incarnation of {@code node}, which is empty. */
    public long sendStep(NodeAddress node, BootstrapStep step) {
        ByteWriter frame = hello.createFrame(new Hello(Hello.Role.FOUNDING, 0), node.id(), step::write);
        return sendRequest(node, frame, STEP_TIMEOUT_MILLIS, ByteReader::readLong);
    }

    RestoreReply sendRestoreStep(NodeAddress node, BootstrapStep step) {
        return sendRequest(
                node, hello.createRestoreFrame(node.id(), step::write), STEP_TIMEOUT_MILLIS, RestoreReply::read);
    }

    private <T> T sendRequest(
            NodeAddress node, ByteWriter frame, int timeoutMillis, Function<ByteReader, T> answerDecoder) {
        InetSocketAddress address = new InetSocketAddress(node.host(), node.port());
        try (SocketChannel channel = SocketChannel.open()) {
            Socket socket = NodeSocket.connectChannel(channel, address, node, tls, timeoutMillis);
            socket.getOutputStream().write(frame.toByteArray());
            ByteReader answer = NodeSocket.readFrame(socket.getInputStream(), MAX_ANSWER_BYTES);
            return answerDecoder.apply(Responses.readHelloAnswer(answer));
        } catch (IOException | MalformedDataException failure) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM,
                    "node %s at %s:%s does not answer: %s"
                            .formatted(node.id(), node.host(), node.port(), failure.getMessage()));
        }
    }
}
