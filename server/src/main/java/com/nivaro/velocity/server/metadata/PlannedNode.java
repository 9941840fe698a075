package com.nivaro.velocity.server.metadata;

import java.util.BitSet;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One node in the placement that {@link PlacementPlanner} is building. */
final class PlannedNode {
    final int id;
    final int zoneIndex;
    final boolean isDraining;
    /** The position among the active nodes of its zone. Nodes of equal rank form a replica set, as in the initial map. */
    int rank = -1;

    int replicaWeight;
    int ownedWeight;

    private final TreeMap<Integer, Integer> slotsByPartition = new TreeMap<>();
    private final int[] replicaCountByShard;
    private final int[] ownedCountByShard;

    PlannedNode(int id, int zoneIndex, boolean isDraining, int shardCount) {
        this.id = id;
        this.zoneIndex = zoneIndex;
        this.isDraining = isDraining;
        replicaCountByShard = new int[shardCount];
        ownedCountByShard = new int[shardCount];
    }

    /** Returns a view, from the highest partition down. */
    NavigableSet<Integer> getPartitions() {
        return slotsByPartition.descendingKeySet();
    }

    int getSlot(int partition) {
        return Objects.requireNonNull(slotsByPartition.get(partition));
    }

    /** Returns the number of replicas on the shard of {@code partition}. */
    int countShardReplicas(int partition) {
        return replicaCountByShard[getShardIndex(getSlot(partition))];
    }

    /** Returns the number of owned partitions on the shard of {@code partition}. */
    int countShardOwnerships(int partition) {
        return ownedCountByShard[getShardIndex(getSlot(partition))];
    }

    void addReplica(int partition, int slot, int weight) {
        slotsByPartition.put(partition, slot);
        replicaCountByShard[getShardIndex(slot)]++;
        replicaWeight += weight;
    }

    void removeReplica(int partition, int weight) {
        replicaCountByShard[getShardIndex(getSlot(partition))]--;
        slotsByPartition.remove(partition);
        replicaWeight -= weight;
    }

    /** A negative {@code weight} gives the ownership up. */
    void addOwnership(int partition, int weight) {
        ownedCountByShard[getShardIndex(getSlot(partition))] += Integer.signum(weight);
        ownedWeight += weight;
    }

    /**
     * Returns a slot on a shard with the fewest replicas. One of {@code preferredSlots} wins, because replicas on equal
     * shards exchange messages without a hop between threads. Otherwise the slot is the lowest unused one, which also
     * spreads evenly if the node turns out to have another shard count.
     */
    int chooseSlot(IntStream preferredSlots) {
        int minCount = IntStream.of(replicaCountByShard).min().orElseThrow();
        BitSet usedSlots = new BitSet();
        slotsByPartition.values().forEach(usedSlots::set);
        return IntStream.concat(preferredSlots, IntStream.iterate(0, slot -> slot + 1))
                .filter(slot -> !usedSlots.get(slot) && replicaCountByShard[getShardIndex(slot)] == minCount)
                .findFirst()
                .orElseThrow();
    }

    private int getShardIndex(int slot) {
        return slot % replicaCountByShard.length;
    }
}
