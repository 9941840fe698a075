package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.protocol.frame.Welcome;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/** One node of a {@link FakeCluster}, with a thread per connection. */
final class FakeNode {
    volatile int shardCount = 2;
    volatile SchemaDescriptor schema = FakeCluster.SCHEMA;
    volatile List<StreamHashing> hashings = List.of();

    /** Whether the node declines to forward writes, as a follower that lags does. */
    volatile boolean redirectsWrites;

    /** Whether a PING to the metadata group goes to the cluster's handler, instead of being answered. */
    volatile boolean scriptsConfirmations;

    /** Whether the node closes each socket after its HELLO, and adds the shard index to {@link #refusedShardIndexes}. */
    volatile boolean refusesHellos;

    final BlockingQueue<Integer> refusedShardIndexes = new LinkedBlockingQueue<>();

    /** The instants of the CLOCK frames that clients have sent. */
    final BlockingQueue<Long> sendTimes = new LinkedBlockingQueue<>();

    private final FakeCluster cluster;
    private final int nodeId;
    private final ServerSocket listener;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final Set<Socket> silentSockets = ConcurrentHashMap.newKeySet();

    FakeNode(FakeCluster cluster, int nodeId) {
        this.cluster = cluster;
        this.nodeId = nodeId;
        try {
            listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Sends one frame, and returns false if the socket is closed. */
    static boolean sendFrame(Socket socket, FrameType type, Consumer<ByteWriter> bodyWriter) {
        ByteWriter writer = new ByteWriter();
        int prefixOffset = type.beginFrame(writer);
        bodyWriter.accept(writer);
        writer.endLengthPrefix(prefixOffset);
        try {
            synchronized (socket) {
                socket.getOutputStream().write(writer.toByteArray());
            }
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    NodeAddress getAddress() {
        return new NodeAddress(
                nodeId, String.valueOf((char) ('a' + (nodeId - 1) % 3)), "127.0.0.1", listener.getLocalPort());
    }

    void start() {
        startThread(() -> {
            while (true) {
                Socket socket = listener.accept();
                socket.setTcpNoDelay(true);
                startThread(() -> serveSocket(socket));
            }
        });
    }

    void announceClock(long nodeNanos) {
        sockets.forEach(socket -> sendFrame(socket, FrameType.CLOCK, writer -> writer.writeLong(nodeNanos)));
    }

    void announceLayout() {
        sockets.forEach(socket -> sendFrame(
                socket,
                FrameType.LAYOUT_CHANGED,
                writer -> cluster.layout.write(writer.writeVarLong(cluster.layout.getVersion()))));
    }

    void announceSchema(SchemaDescriptor newSchema) {
        schema = newSchema;
        sockets.forEach(socket -> sendFrame(socket, FrameType.SCHEMA_CHANGED, writer -> {
            newSchema.write(writer.writeVarLong(newSchema.getWireVersion()));
            StreamHashing.writeAll(writer, hashings);
            newSchema.writeTrailer(writer);
        }));
    }

    void announceOwner(PartitionOwner owner) {
        if (owner.nodeId() == nodeId) {
            redirectsWrites = false;
        }
        sockets.forEach(socket -> sendFrame(socket, FrameType.OWNER_CHANGED, owner::write));
    }

    void announceSuspects(Integer... nodeIds) {
        sockets.forEach(socket -> sendFrame(
                socket,
                FrameType.SUSPECTS_CHANGED,
                writer -> writer.writeList(List.of(nodeIds), (id, output) -> output.writeVarLong(id))));
    }

    /** Ignores all further input of the current sockets, as after a network cut. New sockets work. */
    void silenceSockets() {
        silentSockets.addAll(sockets);
    }

    void closeSockets() {
        sockets.forEach(FakeNode::closeResource);
    }

    void close() {
        closeResource(listener);
        closeSockets();
    }

    private void serveSocket(Socket socket) throws IOException {
        try (socket) {
            InputStream input = new BufferedInputStream(socket.getInputStream());
            int shardIndex = 0;
            for (byte[] prefix = input.readNBytes(4); prefix.length == 4; prefix = input.readNBytes(4)) {
                ByteReader frame = new ByteReader(input.readNBytes(LittleEndian.getInt(prefix, 0)));
                FrameType type = FrameType.read(frame);
                if (type == FrameType.HELLO) {
                    shardIndex = Hello.read(frame).shardIndex() % shardCount;
                    if (refusesHellos) {
                        refusedShardIndexes.add(shardIndex);
                        return;
                    }
                    sockets.add(socket);
                    if (listener.isClosed()) {
                        return;
                    }
                    sendFrame(
                            socket,
                            FrameType.WELCOME,
                            new Welcome(
                                    nodeId,
                                    shardCount,
                                    cluster.layout,
                                    schema,
                                    List.copyOf(cluster.owners.values()),
                                    hashings,
                                    cluster.featureLevel)::write);
                } else if (type == FrameType.CLOCK) {
                    sendTimes.add(frame.readLong());
                } else if (!silentSockets.contains(socket)) {
                    FakeRequest request = new FakeRequest(
                            socket,
                            nodeId,
                            shardIndex,
                            type,
                            frame.readVarLong(),
                            frame.readVarInt(),
                            frame.readVarLong(),
                            frame.readBytes(frame.getRemaining()));
                    if (type == FrameType.PING
                            && !(scriptsConfirmations && request.partition() == ClusterLayout.METADATA_PARTITION)) {
                        request.answer(writer -> {});
                    } else if (redirectsWrites && type.isForwardable()) {
                        request.refuse(ErrorCode.NOT_OWNER);
                    } else {
                        cluster.handler.accept(request);
                    }
                }
            }
        }
    }

    private static void closeResource(Closeable resource) {
        try {
            resource.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static void startThread(SocketTask task) {
        Thread thread = new Thread(() -> {
            try {
                task.run();
            } catch (IOException expected) {
                // The test or the client has closed the socket.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    private interface SocketTask {
        void run() throws IOException;
    }
}
