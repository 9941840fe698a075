package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.processor.state.CheckpointSummary;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.upgrade.Feature;
import com.nivaro.velocity.server.network.NetworkContext;
import com.nivaro.velocity.server.threads.NodeThreads;
import com.nivaro.velocity.server.threads.PeriodicTask;
import com.nivaro.velocity.storage.checkpoint.StoreReconciliation;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link StoreReconciliation} of each replica of a node, one at a time. */
public final class BackgroundReconciliation implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundReconciliation.class);
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration CHECKPOINT_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration CHECKPOINT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(2);

    /** A failed attempt can have read the whole store, so its retries take at most this fraction of the time. */
    private static final int RETRY_TIME_DIVISOR = 4;

    private final NetworkContext context;
    private final Map<Integer, StoredPartition> partitions;
    private final CheckpointTransfers transfers;
    private final Map<Integer, Long> retryNanosByPartition = new HashMap<>();
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(NodeThreads.createLowPriorityFactory("reconcile"));

    /** {@code partitions} holds the node's current replicas. */
    public BackgroundReconciliation(
            NetworkContext context, Map<Integer, StoredPartition> partitions, CheckpointTransfers transfers) {
        this.context = context;
        this.partitions = partitions;
        this.transfers = transfers;
        if (context.config().environment().supportedLevels().supportsLevel(Feature.RECORD_CHECKSUMS.getLevel())) {
            PeriodicTask.scheduleTask(
                    thread, () -> partitions.values().forEach(this::reconcileReplica), INTERVAL, INTERVAL);
        }
    }

    public void addCounters(Map<String, Long> counters) {
        counters.put(
                "unreconciled_replica_count",
                partitions.values().stream()
                        .filter(replica -> replica.store().getReconciliation().isPending())
                        .count());
    }

    @Override
    public void close() {
        thread.shutdownNow();
        thread.close();
    }

    private void reconcileReplica(StoredPartition replica) {
        long startNanos = MonotonicClock.nanoTime();
        if (thread.isShutdown()
                || replica.store().hasDamage()
                || startNanos - retryNanosByPartition.getOrDefault(replica.partition(), startNanos) < 0) {
            return;
        }
        try {
            replica.store()
                    .getReconciliation()
                    .advanceReconciliation(
                            CheckpointSummary.createReader(
                                    replica.schema(), replica.partition(), replica.partitionCount()),
                            new ReplicaPeers(replica.partition()),
                            context.view().isActive(Feature.RECORD_CHECKSUMS),
                            replica.store().getTransfers().getTransferPacer());
        } catch (IOException | RuntimeException failure) {
            long nowNanos = MonotonicClock.nanoTime();
            retryNanosByPartition.put(
                    replica.partition(),
                    nowNanos + Math.max(MIN_RETRY_DELAY.toNanos(), RETRY_TIME_DIVISOR * (nowNanos - startNanos)));
            if (!thread.isShutdown() && !replica.store().isClosed()) {
                LOGGER.warn(
                        "cannot compare the records of partition {} yet: {}", replica.partition(), failure.toString());
            }
        }
    }

    private final class ReplicaPeers implements StoreReconciliation.Peers {
        private final int partition;

        ReplicaPeers(int partition) {
            this.partition = partition;
        }

        @Override
        public Collection<Integer> listNodeIds() {
            return context.getLayout().getHolders(partition).stream()
                    .map(NodeAddress::id)
                    .filter(nodeId -> nodeId != context.config().nodeId())
                    .toList();
        }

        @Override
        public boolean isAvailable(int nodeId) {
            return context.peerMonitor().isReachable(nodeId)
                    && context.hello().hasShownSupport(nodeId, Feature.RECORD_CHECKSUMS.getLevel());
        }

        @Override
        public StoreReconciliation.Connection openConnection(int nodeId) throws IOException {
            return transfers.openQueryConnection(nodeId, partition);
        }

        @Override
        public boolean waitForCheckpoint(int waitCount) throws InterruptedIOException {
            try {
                Thread.sleep(CHECKPOINT_POLL_INTERVAL);
            } catch (InterruptedException shutdown) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("the node is stopping");
            }
            return waitCount < CHECKPOINT_TIMEOUT.dividedBy(CHECKPOINT_POLL_INTERVAL);
        }
    }
}
