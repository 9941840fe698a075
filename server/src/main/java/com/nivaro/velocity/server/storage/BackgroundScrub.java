package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.client.VelocityClientBuilder;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.threads.FatalErrors;
import com.nivaro.velocity.server.threads.NodeThreads;
import com.nivaro.velocity.storage.checkpoint.StoreScrubber;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads every stored file of a node periodically, and has a damaged replica rebuilt while its peers are healthy. */
public final class BackgroundScrub implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundScrub.class);

    /** Reads 200 GB in under 4 hours. */
    private static final long BYTES_PER_SECOND = 16L << 20;

    /** A start verifies most files itself, but a node that restarts daily must still be scrubbed. */
    private static final Duration MAX_FIRST_DELAY = Duration.ofHours(1);

    private static final Duration REPAIR_RETRY_INTERVAL = Duration.ofSeconds(5);

    private final NodeConfig config;
    private final Map<Integer, StoredPartition> partitions;
    private final VelocityClientBuilder clientBuilder;
    private final IntConsumer replicaRebuilder;
    private final StoreScrubber scrubber = new StoreScrubber(BYTES_PER_SECOND);
    private final Set<StoredPartition> damagedReplicas = ConcurrentHashMap.newKeySet();
    private final AtomicLong rebuildCount = new AtomicLong();
    private final ScheduledExecutorService threads =
            Executors.newScheduledThreadPool(2, NodeThreads.createLowPriorityFactory("scrub"));

    /**
     * Starts scrubbing.
     *
     * @param partitions the node's current replicas
     * @param clientBuilder connects to this node
     * @param replicaRebuilder replaces the replica of a partition by an empty one, which catches up from its peers
     */
    public BackgroundScrub(
            NodeConfig config,
            Map<Integer, StoredPartition> partitions,
            VelocityClientBuilder clientBuilder,
            IntConsumer replicaRebuilder) {
        this.config = config;
        this.partitions = partitions;
        this.clientBuilder = clientBuilder;
        this.replicaRebuilder = replicaRebuilder;
        long intervalMillis = config.scrubIntervalMillis();
        if (intervalMillis > 0) {
            repeatTask(this::scrubReplicas, Math.min(intervalMillis, MAX_FIRST_DELAY.toMillis()), intervalMillis);
            repeatTask(this::rebuildReplicas, 0, Math.min(intervalMillis, REPAIR_RETRY_INTERVAL.toMillis()));
        }
    }

    public void addCounters(Map<String, Long> counters) {
        counters.put("scrubbed_bytes", scrubber.getScrubbedBytes());
        counters.put("damaged_replica_count", (long) damagedReplicas.size());
        counters.put("rebuilt_replica_count", rebuildCount.get());
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void repeatTask(Runnable task, long firstDelayMillis, long delayMillis) {
        var _ = threads.scheduleWithFixedDelay(
                () -> FatalErrors.runOrHalt(task), firstDelayMillis, delayMillis, TimeUnit.MILLISECONDS);
    }

    /** The order is random, so that frequent restarts do not leave the same partitions out. */
    private void scrubReplicas() {
        List<StoredPartition> replicas = new ArrayList<>(partitions.values());
        Collections.shuffle(replicas);
        for (StoredPartition replica : replicas) {
            try {
                if (!threads.isShutdown() && !damagedReplicas.contains(replica)) {
                    scrubber.scrubStore(replica.store());
                }
            } catch (IOException failure) {
                // The files of a replica that has moved away meanwhile are deleted, not damaged.
                if (!threads.isShutdown() && isCurrent(replica)) {
                    LOGGER.error("the scrub of partition {} failed: {}", replica.partition(), failure.toString());
                    if (failure instanceof DamagedStoreException) {
                        damagedReplicas.add(replica);
                    }
                }
            }
        }
    }

    private void rebuildReplicas() {
        damagedReplicas.removeIf(replica -> !isCurrent(replica));
        for (StoredPartition replica : List.copyOf(damagedReplicas)) {
            if (hasHealthyPeers(replica.partition())) {
                LOGGER.warn("partition {} is damaged here, and is copied again from a peer", replica.partition());
                replicaRebuilder.accept(replica.partition());
                damagedReplicas.remove(replica);
                rebuildCount.incrementAndGet();
            }
        }
    }

    private boolean isCurrent(StoredPartition replica) {
        return replica.equals(partitions.get(replica.partition()));
    }

    /** Until then the damaged replica is still needed: it votes, and most of its data is intact. */
    private boolean hasHealthyPeers(int partition) {
        try (VelocityClient client = clientBuilder.connect()) {
            List<ClusterStatus.Replica> replicas =
                    client.getStatus().partitions().get(partition).replicas();
            return replicas.size() == ClusterLayout.ZONE_COUNT
                    && replicas.stream()
                            .allMatch(replica -> replica.nodeId() == config.nodeId()
                                    || (List.of("owner", "follower").contains(replica.role()) && replica.isCurrent()));
        } catch (VelocityException failure) {
            LOGGER.warn("cannot check the peers of damaged partition {}: {}", partition, failure.getMessage());
            return false;
        }
    }
}
