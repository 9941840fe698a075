package com.nivaro.velocity.server;

import com.nivaro.velocity.server.shard.ShardThread;
import java.time.Duration;
import java.util.List;

/**
 * Decides whether a node should get requests. It routes them to any replica, so it can serve for as long as it belongs
 * to some majority, whichever other partitions are unavailable. A node that has just started first catches up, because
 * a rolling restart continues when it is ready. Thread-safe.
 */
final class NodeReadiness {
    /** How long a started node waits for its partitions that have no owner, or are unavailable as a source. */
    private static final long START_GRACE_NANOS = Duration.ofSeconds(10).toNanos();

    private final List<ShardThread> shards;
    private final long startNanos = System.nanoTime();
    private volatile boolean hasCaughtUp;

    NodeReadiness(List<ShardThread> shards) {
        this.shards = shards;
    }

    boolean isReady() {
        if (shards.stream().allMatch(ShardThread::isServing)) {
            hasCaughtUp = true;
            return true;
        }
        boolean hasCurrentReplica = shards.stream().anyMatch(ShardThread::hasCurrentReplica);
        if (hasCurrentReplica
                && System.nanoTime() - startNanos > START_GRACE_NANOS
                && shards.stream().noneMatch(ShardThread::isCatchingUp)) {
            hasCaughtUp = true;
        }
        return hasCaughtUp && hasCurrentReplica;
    }
}
