package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.engine.host.FetchRequest;
import com.nivaro.velocity.processor.LineageAncestry;
import com.nivaro.velocity.processor.state.CheckpointAncestry;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.protocol.upgrade.Feature;
import com.nivaro.velocity.server.network.ChannelStreams;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.network.peer.NodeSocket;
import com.nivaro.velocity.server.network.peer.PeerWatchdog;
import com.nivaro.velocity.storage.checkpoint.DamagedSourceException;
import com.nivaro.velocity.storage.checkpoint.ReceiveOptions;
import com.nivaro.velocity.storage.checkpoint.StoreReconciliation;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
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
    /** They share one rate, but one connection may carry only a part of it. Each needs disk space meanwhile. */
    static final int MAX_PACED_FETCH_COUNT = 4;

    /** The source of a query sends nothing while it reads a segment. */
    private static final int QUERY_TIMEOUT_MILLIS = 120_000;

    private static final long URGENCY_CHECK_INTERVAL_MILLIS = 50;
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointTransfers.class);

    private final NetworkContext context;
    private final Map<Integer, StoredPartition> partitions;
    private final StorageThreads threads;
    private final FetchTimeouts timeouts = new FetchTimeouts();
    private final Semaphore pacedFetchPermits = new Semaphore(MAX_PACED_FETCH_COUNT, true);

    /** The source of each running fetch. It is its own lock. */
    private final List<Integer> activeSourceIds = new ArrayList<>();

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

    /** Call it before each checkpoint of {@code stored}. */
    void prepareCheckpoint(StoredPartition stored) {
        if (context.view().isActive(Feature.RECORD_CHECKSUMS)) {
            stored.store().enableChecksums();
        }
    }

    /** Counts a received checkpoint that has replaced a store. */
    void recordInstallation(boolean isRepair) {
        repairCount.addAndGet(isRepair ? 1 : 0);
    }

    /** Returns whether a checkpoint was received and verified. The store is unchanged. Blocks. */
    boolean fetchCheckpoint(StoredPartition target, FetchRequest request, FetchProgress progress)
            throws InterruptedException {
        boolean hasPermit = false;
        while (!hasPermit && !isUrgent(target.partition(), context.config().nodeId())) {
            hasPermit = pacedFetchPermits.tryAcquire(URGENCY_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
        Integer sourceNodeId;
        synchronized (activeSourceIds) {
            sourceNodeId = selectSource(target, request, progress);
            activeSourceIds.add(sourceNodeId);
        }
        try {
            var options = new ReceiveOptions(
                    request.minimumIndex(),
                    context.view().isActive(Feature.RECORD_CHECKSUMS)
                            ? new LineageAncestry(target.schema(), target.partition(), target.partitionCount())
                            : CheckpointAncestry.UNKNOWN,
                    request.trustsOwnRecords(),
                    sourceNodeId == request.sourceNodeId()
                            ? OptionalLong.empty()
                            : OptionalLong.of(request.minimumEpoch()));
            boolean isReceived = receiveCheckpoint(target, sourceNodeId, options, progress);
            progress.recordResult(isReceived);
            return isReceived;
        } finally {
            synchronized (activeSourceIds) {
                activeSourceIds.remove(/* element */ sourceNodeId);
            }
            pacedFetchPermits.release(hasPermit ? 1 : 0);
        }
    }

    /** A voter's first attempt takes the peer with fewer fetches, so that a rebuild reads from both whoever the owner is. */
    private int selectSource(StoredPartition target, FetchRequest request, FetchProgress progress) {
        if (!context.view().isActive(Feature.SUBSTITUTE_SOURCES)) {
            return request.sourceNodeId();
        }
        int ownId = context.config().nodeId();
        List<Integer> replicaIds = listReplicaIds(target.partition());
        int sourceId = request.sourceNodeId();
        boolean isRepair = !request.trustsOwnRecords() || target.store().hasDamage();
        if (replicaIds.contains(ownId) && !isRepair && !progress.hasFailed()) {
            for (int nodeId : replicaIds) {
                if (nodeId != ownId
                        && context.peerMonitor().isReachable(nodeId)
                        && Collections.frequency(activeSourceIds, nodeId)
                                < Collections.frequency(activeSourceIds, sourceId)) {
                    sourceId = nodeId;
                }
            }
        }
        return progress.selectSource(sourceId, isUrgent(target.partition(), ownId), MonotonicClock.nanoTime());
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
            Socket socket = connectTransfer(channel, address, sourceNodeId, target.partition(), timeoutMillis);
            InputStream input = countBytes(socket.getInputStream(), attemptBytes);
            OutputStream output = socket.getOutputStream();
            Pacer pacer = createPacer(target, context.config().nodeId());
            boolean isReceived = target.store().getTransfers().receiveCheckpoint(input, output, options, pacer);
            if (isReceived) {
                timeouts.recordSuccess(sourceNodeId);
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

    /** Opens a connection for a query of the records of {@code partition}. Blocks. */
    StoreReconciliation.Connection openQueryConnection(int nodeId, int partition) throws IOException {
        InetSocketAddress address = context.addresses().findAddress(nodeId);
        if (address == null) {
            throw new IOException("node %s has no address".formatted(nodeId));
        }
        SocketChannel channel = SocketChannel.open();
        var watchdog = new PeerWatchdog(context.peerMonitor(), nodeId, channel);
        Closeable closer = () -> {
            watchdog.close();
            channel.close();
        };
        try {
            Socket socket = connectTransfer(channel, address, nodeId, partition, QUERY_TIMEOUT_MILLIS);
            return new StoreReconciliation.Connection(socket.getInputStream(), socket.getOutputStream(), closer);
        } catch (IOException | RuntimeException failure) {
            closer.close();
            throw failure;
        }
    }

    private Socket connectTransfer(
            SocketChannel channel, InetSocketAddress address, int nodeId, int partition, int timeoutMillis)
            throws IOException {
        Socket socket = NodeSocket.connectChannel(
                channel, address, context.view().getKnownNode(nodeId), context.tls(), timeoutMillis);
        socket.getOutputStream()
                .write(context.hello()
                        .createFrame(new Hello(Hello.Role.CHECKPOINT_TRANSFER, 0), nodeId)
                        .writeInt(partition)
                        .toByteArray());
        NodeHello.requireAcceptance(NodeSocket.readFrame(socket.getInputStream(), NodeHello.MAX_FRAME_BYTES));
        return socket;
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
            if (source != null) {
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
        List<Integer> replicaIds = listReplicaIds(partition);
        return replicaIds.contains(receiverNodeId)
                && replicaIds.stream()
                        .anyMatch(nodeId -> nodeId != context.config().nodeId()
                                && !context.peerMonitor().isReachable(nodeId));
    }

    private List<Integer> listReplicaIds(int partition) {
        return context.getLayout().getReplicas(partition).stream()
                .map(NodeAddress::id)
                .toList();
    }

    private static int readInt(InputStream input) throws IOException {
        return new ByteReader(input.readNBytes(Integer.BYTES)).readInt();
    }
}
