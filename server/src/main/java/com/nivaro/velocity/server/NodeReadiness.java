package com.nivaro.velocity.server;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.server.shard.ShardThread;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Decides whether a node should get requests. It routes them to any replica, so it can serve for as long as it belongs
 * to some majority, whichever other partitions are unavailable. A node that has just started first catches up, because
 * a rolling restart continues when it is ready. A node without replicas must reach a current owner. Thread-safe.
 */
final class NodeReadiness {
    /** How long a started node waits for its partitions that have no owner, or are unavailable as a source. */
    private static final long START_GRACE_NANOS = Duration.ofSeconds(10).toNanos();

    private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(2);

    /** Covers two checks, so that one slow answer does not take the node out of service. */
    private static final long CONTACT_VALIDITY_NANOS = Duration.ofSeconds(4).toNanos();

    private final List<ShardThread> shards;
    private final BooleanSupplier hasReplicas;
    private final long startNanos = MonotonicClock.nanoTime();
    private volatile boolean hasCaughtUp;
    private volatile long contactExpiryNanos = startNanos;

    NodeReadiness(List<ShardThread> shards, BooleanSupplier hasReplicas) {
        this.shards = shards;
        this.hasReplicas = hasReplicas;
    }

    /** To be called once per second. A node with replicas needs no request, because they hear from their peers. */
    void checkContact(Function<Duration, CompletableFuture<ClusterStatus>> statusRequest) {
        if (!hasReplicas.getAsBoolean()) {
            statusRequest.apply(CONTACT_TIMEOUT).thenAccept(status -> {
                if (status.partitions().stream().anyMatch(NodeReadiness::hasCurrentOwner)) {
                    contactExpiryNanos = MonotonicClock.nanoTime() + CONTACT_VALIDITY_NANOS;
                }
            });
        }
    }

    boolean isReady() {
        if (!hasReplicas.getAsBoolean()) {
            return contactExpiryNanos - MonotonicClock.nanoTime() > 0;
        }
        if (shards.stream().allMatch(ShardThread::isServing)) {
            hasCaughtUp = true;
            return true;
        }
        boolean hasCurrentReplica = shards.stream().anyMatch(ShardThread::hasCurrentReplica);
        if (hasCurrentReplica
                && MonotonicClock.nanoTime() - startNanos > START_GRACE_NANOS
                && shards.stream().noneMatch(ShardThread::isCatchingUp)) {
            hasCaughtUp = true;
        }
        return hasCaughtUp && hasCurrentReplica;
    }

    private static boolean hasCurrentOwner(ClusterStatus.Partition partition) {
        return partition.replicas().stream()
                .anyMatch(replica -> replica.nodeId() == partition.ownerNodeId() && replica.isCurrent());
    }
}
