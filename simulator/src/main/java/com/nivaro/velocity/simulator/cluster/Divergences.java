package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.engine.host.ShardObserver;
import com.nivaro.velocity.processor.format.StateDigest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Makes replicas diverge, and fails the run if any do by themselves. */
public final class Divergences implements ShardObserver {
    private record ReplicaId(int nodeId, int partition) {}

    private final Map<ReplicaId, StateDigest> digests = new HashMap<>();
    private final Set<Integer> injectedPartitions = new HashSet<>();

    /** Makes the replica's digest differ from all others, as a flipped bit in its memory would. */
    public void injectDivergence(int nodeId, int partition) {
        injectedPartitions.add(partition);
        Objects.requireNonNull(digests.get(new ReplicaId(nodeId, partition))).mixValue(nodeId + 1L);
    }

    @Override
    public void addDigestMismatch(int partition) {
        if (!injectedPartitions.contains(partition)) {
            throw new IllegalStateException("the replicas of partition=%s have diverged".formatted(partition));
        }
    }

    void registerDigest(int nodeId, int partition, StateDigest digest) {
        digests.put(new ReplicaId(nodeId, partition), digest);
    }
}
