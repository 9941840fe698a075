package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.threads.NodeThreads;
import com.nivaro.velocity.server.threads.PeriodicTask;
import com.nivaro.velocity.storage.file.AdaptiveRates;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads every stored file of a node periodically, and reports damage to its store. The partition's owner grants the repair. */
public final class BackgroundScrub implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundScrub.class);

    private static final long MIN_BYTES_PER_SECOND = 4L << 20;
    private static final long INITIAL_BYTES_PER_SECOND = 16L << 20;

    /** Reads 10 TB in a day. */
    private static final long MAX_BYTES_PER_SECOND = 128L << 20;

    /** A node that restarts daily must be scrubbed too. */
    private static final Duration MAX_FIRST_DELAY = Duration.ofHours(1);

    /** No peer can repair a replica after a device error that all replicas have had, or while one is down. */
    private static final Duration DEVICE_ERROR_RETRY_INTERVAL = Duration.ofSeconds(10);

    private interface ReplicaCheck {
        void checkReplica(StoredPartition replica) throws IOException;
    }

    private final Map<Integer, StoredPartition> partitions;
    private final Pacer pacer;
    private final ScheduledExecutorService threads =
            Executors.newScheduledThreadPool(2, NodeThreads.createLowPriorityFactory("scrub"));

    /** Starts scrubbing {@code partitions}, which holds the node's current replicas. */
    public BackgroundScrub(NodeConfig config, Map<Integer, StoredPartition> partitions, AdaptiveRates rates) {
        this.partitions = partitions;
        pacer = rates.createPacer(MIN_BYTES_PER_SECOND, INITIAL_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
        PeriodicTask.scheduleTask(
                threads,
                () -> scrubReplicas(this::clearDeviceErrors),
                DEVICE_ERROR_RETRY_INTERVAL,
                DEVICE_ERROR_RETRY_INTERVAL);
        long intervalMillis = config.scrubIntervalMillis();
        if (intervalMillis > 0) {
            PeriodicTask.scheduleTask(
                    threads,
                    () -> scrubReplicas(this::verifyIntactReplica),
                    Duration.ofMillis(Math.min(intervalMillis, MAX_FIRST_DELAY.toMillis())),
                    Duration.ofMillis(intervalMillis));
        }
    }

    public void addCounters(Map<String, Long> counters) {
        counters.put("scrubbed_bytes", pacer.getAcquiredBytes());
        counters.put(
                "damaged_replica_count",
                partitions.values().stream()
                        .filter(replica -> replica.store().hasDamage())
                        .count());
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void verifyIntactReplica(StoredPartition replica) throws IOException {
        if (!replica.store().hasDamage()) {
            replica.store().getVerifier().verifyFiles(pacer);
        }
    }

    private void clearDeviceErrors(StoredPartition replica) throws IOException {
        if (replica.store().getVerifier().tryClearDeviceErrors(pacer)) {
            LOGGER.warn(
                    "the files of partition {} are intact after a device error; check the disk", replica.partition());
        }
    }

    /** The order is random, so that frequent restarts do not leave the same partitions out. */
    private void scrubReplicas(ReplicaCheck check) {
        List<StoredPartition> replicas = new ArrayList<>(partitions.values());
        Collections.shuffle(replicas);
        for (StoredPartition replica : replicas) {
            try {
                if (!threads.isShutdown()) {
                    check.checkReplica(replica);
                }
            } catch (IOException | RuntimeException failure) {
                // The files of a replica that has moved away meanwhile are deleted, not damaged.
                if (!threads.isShutdown() && isCurrent(replica)) {
                    LOGGER.error("the scrub of partition {} failed: {}", replica.partition(), failure.toString());
                    if (failure instanceof DamagedStoreException damage) {
                        replica.store().getVerifier().reportDamage(damage);
                    }
                }
            }
        }
    }

    private boolean isCurrent(StoredPartition replica) {
        return replica.equals(partitions.get(replica.partition()));
    }
}
