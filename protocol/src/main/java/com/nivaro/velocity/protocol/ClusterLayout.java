package com.nivaro.velocity.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * Maps keys to partitions, and partitions to nodes and shards. Immutable.
 *
 * <p>The i-th nodes of the three zones form a replica set. Partitions are assigned in runs of three, which share a
 * replica set and a shard and prefer owners in different zones, so every shard owns a third of its partitions.
 */
public final class ClusterLayout {
    public static final int ZONE_COUNT = 3;

    private static final int SLOT_BITS = 16;

    private final UUID clusterId;
    private final int partitionCount;
    private final List<NodeAddress> nodes;
    private final List<List<NodeAddress>> replicaSets = new ArrayList<>();

    /** Throws {@link IllegalArgumentException} unless {@code nodes} spread evenly over three zones. */
    public ClusterLayout(UUID clusterId, int partitionCount, List<NodeAddress> nodes) {
        if (partitionCount < 1 || partitionCount > Limits.MAX_PARTITION_COUNT) {
            throw new IllegalArgumentException(
                    "partition_count=%d is outside 1 to %d".formatted(partitionCount, Limits.MAX_PARTITION_COUNT));
        }
        this.clusterId = clusterId;
        this.partitionCount = partitionCount;
        this.nodes =
                nodes.stream().sorted(Comparator.comparingInt(NodeAddress::id)).toList();
        Map<String, List<NodeAddress>> nodesByZone = new TreeMap<>();
        int previousId = NodeAddress.NO_NODE;
        for (NodeAddress node : this.nodes) {
            if (node.id() <= previousId) {
                throw new IllegalArgumentException("node id=%d must be positive and unique".formatted(node.id()));
            }
            previousId = node.id();
            nodesByZone.computeIfAbsent(node.zone(), zone -> new ArrayList<>()).add(node);
        }
        if (nodesByZone.size() != ZONE_COUNT
                || nodesByZone.values().stream().anyMatch(zoneNodes -> zoneNodes.size() * ZONE_COUNT != nodes.size())) {
            throw new IllegalArgumentException("nodes must spread evenly over 3 zones, but %d nodes are in zones %s"
                    .formatted(nodes.size(), nodesByZone.keySet()));
        }
        for (int index = 0; index < nodes.size() / ZONE_COUNT; index++) {
            int setIndex = index;
            replicaSets.add(nodesByZone.values().stream()
                    .map(zoneNodes -> zoneNodes.get(setIndex))
                    .toList());
        }
    }

    public static ClusterLayout read(ByteReader reader) {
        UUID clusterId = new UUID(reader.readLong(), reader.readLong());
        try {
            return new ClusterLayout(clusterId, reader.readVarInt(), reader.readList(NodeAddress::read));
        } catch (IllegalArgumentException exception) {
            throw new MalformedDataException("invalid cluster layout: " + exception.getMessage());
        }
    }

    public void write(ByteWriter writer) {
        writer.writeLong(clusterId.getMostSignificantBits()).writeLong(clusterId.getLeastSignificantBits());
        writer.writeVarLong(partitionCount).writeVarLong(nodes.size());
        nodes.forEach(node -> node.write(writer));
    }

    /**
     * Returns the partition of a key, given its {@link PackedText} encoding. The hash is part of the stored format: it
     * is the CRC-32C of the bytes, mixed by multiplication, and its top 16 bits are the key's slot.
     */
    public static int findPartition(byte[] array, int offset, int length, int partitionCount) {
        CRC32C checksum = new CRC32C();
        checksum.update(array, offset, length);
        long slot = (checksum.getValue() * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS);
        return (int) ((slot * partitionCount) >>> SLOT_BITS);
    }

    public int findPartition(String key) {
        ByteWriter writer = new ByteWriter();
        PackedText.write(writer, key);
        return findPartition(writer.getArray(), 0, writer.getSize(), partitionCount);
    }

    public UUID getClusterId() {
        return clusterId;
    }

    public int getPartitionCount() {
        return partitionCount;
    }

    /** Returns every node, by rising id. */
    public List<NodeAddress> getNodes() {
        return nodes;
    }

    public NodeAddress getNode(int nodeId) {
        return nodes.stream()
                .filter(node -> node.id() == nodeId)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("node id=%d is not in the cluster".formatted(nodeId)));
    }

    /** Returns the nodes that hold {@code partition}, one per zone, ordered by zone name. */
    public List<NodeAddress> getReplicas(int partition) {
        return replicaSets.get(partition / ZONE_COUNT % replicaSets.size());
    }

    public NodeAddress getPreferredOwner(int partition) {
        return getReplicas(partition).get(partition % ZONE_COUNT);
    }

    /** Returns the shard of {@code partition} on a node that runs {@code shardCount} shards. */
    public int getShardIndex(int partition, int shardCount) {
        return partition / ZONE_COUNT / replicaSets.size() % shardCount;
    }

    /** Returns the partitions of one shard of {@code nodeId}, in rising order. */
    public List<Integer> getPartitions(int nodeId, int shardIndex, int shardCount) {
        NodeAddress node = getNode(nodeId);
        List<Integer> partitions = new ArrayList<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            if (getReplicas(partition).contains(node) && getShardIndex(partition, shardCount) == shardIndex) {
                partitions.add(partition);
            }
        }
        return partitions;
    }
}
