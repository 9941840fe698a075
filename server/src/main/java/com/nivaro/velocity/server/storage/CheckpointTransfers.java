package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.server.network.ChannelStreams;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.network.peer.NodeSocket;
import com.nivaro.velocity.server.network.peer.PeerWatchdog;
import com.nivaro.velocity.storage.checkpoint.DamagedSourceException;
import com.nivaro.velocity.storage.checkpoint.ReceiveOptions;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Both ends of a checkpoint transfer connection. After the handshake the fetching node sends the partition as an i32,
 * and the two stores then speak their own protocol.
 */
public final class CheckpointTransfers {
    /** They share one rate, so more would only finish later, and need more disk space meanwhile. */
    static final int MAX_PACED_FETCH_COUNT = 2;

    private static final long URGENCY_CHECK_INTERVAL_MILLIS = 50;
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointTransfers.class);

    private final NetworkContext context;
    private final Map<Integer, StoredPartition> partitions;
    private final StorageThreads threads;
    private final FetchTimeouts timeouts = new FetchTimeouts();
    private final Semaphore pacedFetchPermits = new Semaphore(MAX_PACED_FETCH_COUNT);

    /** One paced fetch per source, so that a rebuild reads from both peers instead of loading one. */
    private final Map<Integer, Semaphore> permitsBySource = new ConcurrentHashMap<>();

    private final AtomicLong repairCount = new AtomicLong();
    private final AtomicLong receivedBytes = new AtomicLong();

    public CheckpointTransfers(
            NetworkContext context, Map<Integer, StoredPartition> partitions, StorageThreads threads) {
        this.context = context;
        this.partitions = partitions;
        this.threads = threads;
    }

    public void addCounters(Map<String, Long> counters) {
        counters.put("rebuilt_replica_count", repairCount.get());
        counters.put("copied_bytes", receivedBytes.get());
    }

    /** Serves one transfer in the background. */
    public void serveTransfer(ChannelStreams streams, int receiverNodeId) {
        try {
            threads.sendPool.execute(() -> sendCheckpoint(streams, receiverNodeId));
        } catch (RejectedExecutionException exception) {
            streams.close();
        }
    }

    /** Counts a received checkpoint that has replaced a store. */
    void recordInstallation(boolean isRepair) {
        repairCount.addAndGet(isRepair ? 1 : 0);
    }

    /** Returns whether a checkpoint was received and verified. The store is unchanged. Blocks. */
    boolean fetchCheckpoint(StoredPartition target, int requestedNodeId, ReceiveOptions options, FetchProgress progress)
            throws InterruptedException {
        int sourceNodeId = progress.selectSource(
                requestedNodeId, isUrgent(target.partition(), context.config().nodeId()), MonotonicClock.nanoTime());
        List<Semaphore> acquired = new ArrayList<>();
        try {
            Semaphore sourcePermit = permitsBySource.computeIfAbsent(sourceNodeId, _ -> new Semaphore(1, true));
            for (Semaphore permits : List.of(sourcePermit, pacedFetchPermits)) {
                while (!acquired.contains(permits)
                        && !isUrgent(target.partition(), context.config().nodeId())) {
                    if (permits.tryAcquire(URGENCY_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
                        acquired.add(permits);
                    }
                }
            }
            return receiveCheckpoint(target, sourceNodeId, options, progress);
        } finally {
            acquired.forEach(Semaphore::release);
        }
    }

    private boolean receiveCheckpoint(
            StoredPartition target, int sourceNodeId, ReceiveOptions options, FetchProgress progress) {
        InetSocketAddress address = context.addresses().findAddress(sourceNodeId);
        // The source can have failed while this fetch was queued.
        if (address == null || !context.peerMonitor().isReachable(sourceNodeId)) {
            return false;
        }
        LOGGER.info("fetching a checkpoint of partition {} from node {}", target.partition(), sourceNodeId);

        int timeoutMillis = timeouts.getTimeoutMillis(sourceNodeId);
        long startNanos = MonotonicClock.nanoTime();
        var attemptBytes = new AtomicLong();
        try (SocketChannel channel = SocketChannel.open();
                var _ = new PeerWatchdog(context.peerMonitor(), sourceNodeId, channel)) {
            Socket socket = NodeSocket.connectChannel(
                    channel, address, context.view().getKnownNode(sourceNodeId), context.tls(), timeoutMillis);
            InputStream input = countBytes(socket.getInputStream(), attemptBytes);
            OutputStream output = socket.getOutputStream();
            output.write(context.hello()
                    .createFrame(new Hello(Hello.Role.CHECKPOINT_TRANSFER, 0), sourceNodeId)
                    .writeInt(target.partition())
                    .toByteArray());
            NodeHello.requireAcceptance(NodeSocket.readFrame(input, NodeHello.MAX_FRAME_BYTES));
            Pacer pacer = createPacer(target, context.config().nodeId());
            boolean isReceived = target.store().getTransfers().receiveCheckpoint(input, output, options, pacer);
            if (isReceived) {
                timeouts.recordSuccess(sourceNodeId);
                progress.forgetSource();
                LOGGER.info(
                        "received a checkpoint of partition {} from node {} in {} bytes",
                        target.partition(),
                        sourceNodeId,
                        attemptBytes.get());
            }
            return isReceived;
        } catch (IOException | MalformedDataException failure) {
            if (failure instanceof SocketTimeoutException) {
                timeouts.recordExpiry(sourceNodeId, timeoutMillis);
            }
            if (failure instanceof DamagedSourceException) {
                progress.forgetSource();
            } else {
                progress.recordFailure(sourceNodeId, attemptBytes.get(), startNanos, MonotonicClock.nanoTime());
            }
            LOGGER.warn(
                    "cannot fetch partition {} from node {}: {}", target.partition(), sourceNodeId, failure.toString());
            return false;
        }
    }

    private InputStream countBytes(InputStream input, AtomicLong attemptBytes) {
        return new FilterInputStream(input) {
            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                int byteCount = in.read(target, offset, length);
                attemptBytes.addAndGet(Math.max(0, byteCount));
                receivedBytes.addAndGet(Math.max(0, byteCount));
                return byteCount;
            }
        };
    }

    private void sendCheckpoint(ChannelStreams streams, int receiverNodeId) {
        try (streams;
                var _ = new PeerWatchdog(context.peerMonitor(), receiverNodeId, streams::close)) {
            StoredPartition source = partitions.get(readInt(streams.getInput()));
            // The checksums of a diverged replica's files are valid.
            if (source != null && !source.store().getFlagFiles().readFlags().contains(ReplicaFlag.OUTVOTED)) {
                source.store()
                        .getTransfers()
                        .sendCheckpoint(streams.getInput(), streams.getOutput(), createPacer(source, receiverNodeId));
            }
        } catch (IOException | RuntimeException failure) {
            // Sending changes no replicated state. The store records damage, which leads to a rebuild.
            LOGGER.warn("cannot send a checkpoint: {}", failure.toString());
        }
    }

    private Pacer createPacer(StoredPartition stored, int receiverNodeId) {
        return stored.store()
                .getTransfers()
                .getTransferPacer()
                .createExemptView(() -> isUrgent(stored.partition(), receiverNodeId));
    }

    /** While the third replica is down, the partition commits nothing until the receiver has its copy. */
    private boolean isUrgent(int partition, int receiverNodeId) {
        List<Integer> replicaIds = context.getLayout().getReplicas(partition).stream()
                .map(NodeAddress::id)
                .toList();
        return replicaIds.contains(receiverNodeId)
                && replicaIds.stream()
                        .anyMatch(nodeId -> nodeId != context.config().nodeId()
                                && !context.peerMonitor().isReachable(nodeId));
    }

    private static int readInt(InputStream input) throws IOException {
        return new ByteReader(input.readNBytes(Integer.BYTES)).readInt();
    }
}
