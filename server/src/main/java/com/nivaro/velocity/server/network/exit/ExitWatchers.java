package com.nivaro.velocity.server.network.exit;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.protocol.upgrade.Feature;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.network.peer.NodeSocket;
import com.nivaro.velocity.server.network.peer.PeerWatchdog;
import com.nivaro.velocity.server.threads.NodeThreads;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for the end of the {@link ExitSocket} of each node that shares a partition with this one, on a thread each. */
public final class ExitWatchers implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExitWatchers.class);
    private static final int HANDSHAKE_TIMEOUT_MILLIS = 3_000;

    private final NetworkContext context;
    private final IntConsumer exitListener;
    private final ExecutorService threads =
            Executors.newThreadPerTaskExecutor(NodeThreads.createFactory("exit-watcher"));
    private final Set<Integer> watchedNodeIds = ConcurrentHashMap.newKeySet();

    /** {@code exitListener} gets the id of a node whose process has probably ended, on any thread. */
    public ExitWatchers(NetworkContext context, IntConsumer exitListener) {
        this.context = context;
        this.exitListener = exitListener;
    }

    /** Connects to the reachable peers that are not watched. Called periodically. */
    public void watchPeers() {
        if (!context.view().isActive(Feature.SHARD_HEARTBEATS)) {
            return;
        }
        ClusterLayout layout = context.getLayout();
        int ownId = context.config().nodeId();
        try {
            layout.getPartitions(ownId, 0, 1).stream()
                    .flatMap(partition -> layout.getHolders(partition).stream())
                    .filter(node -> node.id() != ownId && context.peerMonitor().isReachable(node.id()))
                    .filter(node -> watchedNodeIds.add(node.id()))
                    .forEach(node -> threads.execute(() -> watchNode(node)));
        } catch (RejectedExecutionException exception) {
            LOGGER.debug("the node is stopping", exception);
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private void watchNode(NodeAddress node) {
        InetSocketAddress address = context.addresses().findAddress(node.id());
        try (SocketChannel channel = SocketChannel.open();
                var _ = new PeerWatchdog(context.peerMonitor(), node.id(), channel)) {
            if (address == null) {
                return;
            }
            Socket socket = NodeSocket.connectChannel(channel, address, node, context.tls(), HANDSHAKE_TIMEOUT_MILLIS);
            socket.getOutputStream()
                    .write(context.hello()
                            .createFrame(new Hello(Hello.Role.EXIT_WATCH, 0), node.id())
                            .toByteArray());
            NodeHello.requireAcceptance(NodeSocket.readFrame(socket.getInputStream(), NodeHello.MAX_FRAME_BYTES));
            LOGGER.info(
                    "node {} watches the process of node {}", context.config().nodeId(), node.id());
            waitForEnd(channel);
            if (channel.isOpen()) {
                exitListener.accept(node.id());
                LOGGER.info(
                        "node {} saw the process of node {} end",
                        context.config().nodeId(),
                        node.id());
            }
        } catch (IOException | MalformedDataException failure) {
            LOGGER.debug("cannot watch the process of node {}", node.id(), failure);
        } finally {
            watchedNodeIds.remove(node.id());
        }
    }

    /** Reads below TLS, whose handling of an abrupt end is slow. The peer sends nothing that matters. */
    private static void waitForEnd(SocketChannel channel) {
        ByteBuffer buffer = ByteBuffer.allocate(256);
        try {
            while (channel.read(buffer) >= 0) {
                buffer.clear();
            }
        } catch (IOException ended) {
            // A reset is an end too. An interrupt or the watchdog closes the channel.
        }
    }
}
