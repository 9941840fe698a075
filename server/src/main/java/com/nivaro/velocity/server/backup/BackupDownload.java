package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.server.network.ChannelStreams;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.network.peer.NodeSocket;
import com.nivaro.velocity.server.threads.PeriodicTask;
import com.nivaro.velocity.storage.backup.BackupReceiver;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.ObjectStoreException;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.transport.NettyTransport;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Copies the files that the nodes retain for one ticket: the nodes in parallel, and their partitions in turn. */
final class BackupDownload {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

    private final BackupTicket ticket;
    private final BackupRun.Options options;
    private final BackupSources sources;
    private final Map<NodeAddress, BackupReceiver> receiverByNode = new HashMap<>();
    private final Map<NodeAddress, List<Integer>> partitionsByNode = new HashMap<>();
    private final Map<Integer, BackupReceiver.Result> resultByPartition = new ConcurrentSkipListMap<>();

    BackupDownload(
            BackupTicket ticket,
            List<NodeAddress> nodeByPartition,
            BackupTarget target,
            BackupRun.Options options,
            BackupSources sources) {
        this.ticket = ticket;
        this.options = options;
        this.sources = sources;
        for (int partition = 0; partition < nodeByPartition.size(); partition++) {
            NodeAddress node = nodeByPartition.get(partition);
            partitionsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(partition);
            receiverByNode.computeIfAbsent(node, _ -> new BackupReceiver(target, options.bytesPerSecond()));
        }
    }

    /** Returns the result of each partition. If a node fails the others finish, so that a retry has less to copy. */
    List<BackupReceiver.Result> downloadFiles(Duration keepAliveInterval, Runnable progressListener)
            throws IOException, InterruptedException {
        EventLoopGroup loops = NettyTransport.createEventLoopGroup(
                Math.min(partitionsByNode.size(), Runtime.getRuntime().availableProcessors()),
                new DefaultThreadFactory("backup", true),
                MonotonicClock::nanoTime);
        ExecutorService pool = Executors.newCachedThreadPool();
        ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(partitionsByNode.size());
        try {
            partitionsByNode
                    .keySet()
                    .forEach(node -> PeriodicTask.scheduleTask(
                            scheduler,
                            () -> sendNotice(loops, node, BackupServer.KEEP_ALIVE_PARTITION),
                            keepAliveInterval,
                            keepAliveInterval));
            List<Future<?>> tasks = new ArrayList<>();
            partitionsByNode.forEach(
                    (node, partitions) -> tasks.add(pool.submit(() -> downloadPartitions(loops, node, partitions))));
            pool.shutdown();
            while (!pool.awaitTermination(PROGRESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
                progressListener.run();
            }
            ParallelTasks.requireSuccess(tasks);
            return List.copyOf(resultByPartition.values());
        } finally {
            pool.shutdownNow();
            scheduler.shutdownNow();
            pool.close();
            scheduler.close();
            loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    long getCopiedBytes() {
        return receiverByNode.values().stream()
                .mapToLong(BackupReceiver::getCopiedBytes)
                .sum();
    }

    long getReusedBytes() {
        return receiverByNode.values().stream()
                .mapToLong(BackupReceiver::getReusedBytes)
                .sum();
    }

    /** Sends a HELLO that downloads nothing. A node gets no other input while a partition is verified or uploaded. */
    private void sendNotice(EventLoopGroup loops, NodeAddress node, int partition) {
        try (ChannelStreams streams = ChannelStreams.connect(loops, node, options.tls())) {
            sendHello(streams, ticket, partition);
        } catch (IOException | MalformedDataException _) {
            // The download reports a failure of the node.
        }
    }

    static void sendHello(ChannelStreams streams, BackupTicket ticket, int partition) throws IOException {
        ByteWriter hello = new ByteWriter();
        int prefixOffset = FrameType.HELLO.beginFrame(hello);
        new Hello(Hello.Role.BACKUP, 0).write(hello);
        ticket.write(hello).writeVarLong(partition).endLengthPrefix(prefixOffset);
        streams.getOutput().write(hello.toByteArray());
        NodeHello.requireAcceptance(NodeSocket.readFrame(streams.getInput(), NodeHello.MAX_FRAME_BYTES));
    }

    private NodeAddress downloadPartitions(EventLoopGroup loops, NodeAddress node, List<Integer> partitions)
            throws IOException {
        BackupReceiver receiver = Objects.requireNonNull(receiverByNode.get(node));
        for (int partition : partitions) {
            try (ChannelStreams streams = ChannelStreams.connect(loops, node, options.tls())) {
                sendHello(streams, ticket, partition);
                resultByPartition.put(
                        partition, receiver.receivePartition(partition, streams.getInput(), streams.getOutput()));
            } catch (ObjectStoreException failure) {
                sendNotice(loops, node, BackupServer.RELEASE_PARTITION);
                throw failure;
            } catch (IOException | MalformedDataException failure) {
                if (failure instanceof DamagedStoreException) {
                    sources.recordDamage(partition, node.id());
                } else {
                    sources.recordFailure(node.id(), failure);
                }
                String cause = failure instanceof EOFException ? "the connection was closed" : failure.toString();
                throw new IOException(
                        "cannot copy partition=%s from node id=%s: %s".formatted(partition, node.id(), cause), failure);
            }
        }
        return node;
    }
}
