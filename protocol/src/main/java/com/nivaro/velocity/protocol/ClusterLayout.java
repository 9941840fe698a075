package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.Placement.Location;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The cluster map: keys to partitions, and partitions to nodes and shards. Immutable; each {@code with} method returns
 * the next version, and throws {@link IllegalArgumentException} if that would be invalid.
 *
 * <p>A partition has one current and one target replica in each zone, which differ while it moves. Every method that
 * takes a partition also accepts {@link #METADATA_PARTITION}.
 */
public final class ClusterLayout {
    public static final int ZONE_COUNT = 3;
    /** The number of the metadata group, which is placed like a partition but holds no keys. */
    public static final int METADATA_PARTITION = Limits.MAX_PARTITION_COUNT;

    public static final long INITIAL_VERSION = 1;

    private static final int SLOT_BITS = 16;
    /** Three nodes with this many partitions have several runs per shard, which few shard counts divide evenly. */
    private static final int MIN_SPARE_PARTITION_COUNT = 48;

    private record Member(NodeAddress address, NodeState state) {}

    private final UUID clusterId;
    private final long version;
    private final Map<Integer, Member> members;
    /** By partition; the last is the metadata group's. */
    private final List<Placement> placements;

    private final List<NodeAddress> nodes;
    private final List<String> zones;
    private final List<List<NodeAddress>> replicas;
    private final List<List<NodeAddress>> targetReplicas;
    private final List<List<NodeAddress>> holders;

    /**
     * Computes the initial map. Partitions are assigned to the nodes of each zone in turn, in runs of three, which
     * prefer owners in different zones. The last runs are shorter, so that the nodes of a zone differ by at most one replica.
     * A run shares a shard only where its node is likely to have a run for every shard.
     */
    public ClusterLayout(UUID clusterId, int partitionCount, List<NodeAddress> nodes) {
        this(
                clusterId,
                INITIAL_VERSION,
                nodes.stream().map(node -> new Member(node, NodeState.ACTIVE)).toList(),
                computeInitialPlacements(partitionCount, nodes));
    }

    private ClusterLayout(UUID clusterId, long version, Iterable<Member> members, List<Placement> placements) {
        requirePartitionCount(placements.size() - 1);
        this.clusterId = clusterId;
        this.version = version;
        this.placements = placements;
        this.members = new HashMap<>();
        Map<Integer, NodeAddress> sortedNodes = new TreeMap<>();
        for (Member member : members) {
            int nodeId = member.address().id();
            if (nodeId <= NodeAddress.NO_NODE || this.members.put(nodeId, member) != null) {
                throw new IllegalArgumentException("node id=%s must be positive and unique".formatted(nodeId));
            }
            sortedNodes.put(nodeId, member.address());
        }
        nodes = List.copyOf(sortedNodes.values());
        zones = listZones(nodes);
        replicas =
                placements.stream().map(each -> resolveNodes(each.replicas())).toList();
        targetReplicas =
                placements.stream().map(each -> resolveNodes(each.targets())).toList();
        holders = placements.stream().map(each -> getNodes(each.listHolders())).toList();
        if (placements.stream().anyMatch(each -> each.preferredZoneIndex() >= ZONE_COUNT)) {
            throw new IllegalArgumentException("a preferred zone index is outside 0 to 2");
        }
    }

    public static ClusterLayout read(ByteReader reader) {
        try {
            return new ClusterLayout(
                    new UUID(reader.readLong(), reader.readLong()),
                    reader.readVarLong(),
                    reader.readList(member -> new Member(NodeAddress.read(member), NodeState.read(member))),
                    reader.readList(Placement::read));
        } catch (IllegalArgumentException exception) {
            throw new MalformedDataException("invalid cluster layout: " + exception.getMessage());
        }
    }

    public void write(ByteWriter writer) {
        writer.writeLong(clusterId.getMostSignificantBits()).writeLong(clusterId.getLeastSignificantBits());
        writer.writeVarLong(version).writeVarLong(nodes.size());
        for (NodeAddress node : nodes) {
            node.write(writer);
            getNodeState(node.id()).write(writer);
        }
        writer.writeList(placements, Placement::write);
    }

    /**
     * Returns the partition of a key, given its {@link PackedText} encoding. The hash is part of the stored format: it
     * is the CRC-32C of the bytes, mixed by multiplication, and its top 16 bits are the key's slot.
     */
    public static int findPartition(byte[] array, int offset, int length, int partitionCount) {
        return findPartition(hashKey(array, offset, length), partitionCount);
    }

    /** Returns the unsigned 32-bit hash of an encoded key. */
    public static long hashKey(byte[] array, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(array, offset, length);
        return checksum.getValue();
    }

    public static int findPartition(long keyHash, int partitionCount) {
        long slot = (keyHash * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS);
        return (int) ((slot * partitionCount) >>> SLOT_BITS);
    }

    public int findPartition(String key) {
        ByteWriter writer = new ByteWriter();
        PackedText.write(writer, key);
        return findPartition(writer.getArray(), 0, writer.getSize(), getPartitionCount());
    }

    public UUID getClusterId() {
        return clusterId;
    }

    /** Of two maps of one cluster, the one with the higher version is newer. */
    public long getVersion() {
        return version;
    }

    /** Leaves three eighths of a node's CPUs to the log, lookups, checkpoints and the collector. */
    public static int computeShardCpuCount(int cpuCount) {
        return cpuCount * 5 / 8;
    }

    public int getPartitionCount() {
        return placements.size() - 1;
    }

    /** Returns the zone names in rising order; a zone index refers to this list. */
    public List<String> getZones() {
        return zones;
    }

    /** Returns every node, by rising id. */
    public List<NodeAddress> getNodes() {
        return nodes;
    }

    public @Nullable NodeAddress findNode(int nodeId) {
        Member member = members.get(nodeId);
        return member == null ? null : member.address();
    }

    public NodeAddress getNode(int nodeId) {
        return getMember(nodeId).address();
    }

    public NodeState getNodeState(int nodeId) {
        return getMember(nodeId).state();
    }

    public int getZoneIndex(int nodeId) {
        return zones.indexOf(getNode(nodeId).zone());
    }

    /** Returns the nodes that hold {@code partition}, by zone index. */
    public List<NodeAddress> getReplicas(int partition) {
        return replicas.get(getIndex(partition));
    }

    /** Returns the nodes that will hold {@code partition} once its move is complete, by zone index. */
    public List<NodeAddress> getTargetReplicas(int partition) {
        return targetReplicas.get(getIndex(partition));
    }

    /** Returns the version of the map that last changed the target replicas, or 0 if none has. */
    public long getTargetVersion(int partition) {
        return getPlacement(partition).targetVersion();
    }

    public boolean isMoving(int partition) {
        return getPlacement(partition).isMoving();
    }

    /** Returns the target version of the last completed move, or 0 if there was none. */
    public long getCompletedTargetVersion(int partition) {
        return getPlacement(partition).completedVersion();
    }

    /** Returns the current replicas, then the targets, then the targets that were replaced during this move. */
    public List<NodeAddress> getHolders(int partition) {
        return holders.get(getIndex(partition));
    }

    /** Returns whether {@code nodeId} is among {@link #getHolders}. */
    public boolean hasReplica(int partition, int nodeId) {
        return getPlacement(partition).findLocation(nodeId) != null;
    }

    /** Returns one of the target replicas. */
    public NodeAddress getPreferredOwner(int partition) {
        return getTargetReplicas(partition).get(getPlacement(partition).preferredZoneIndex());
    }

    /** Returns the number that selects a replica's shard. It does not change while the replica is on that node. */
    public int getShardSlot(int partition, int nodeId) {
        Location location = getPlacement(partition).findLocation(nodeId);
        return location == null ? 0 : location.shardSlot();
    }

    /** Returns the shard of {@code partition} on a node with {@code shardCount} shards; 0 if it has no replica. */
    public int getShardIndex(int partition, int nodeId, int shardCount) {
        return getShardSlot(partition, nodeId) % shardCount;
    }

    /** Returns the partitions with a replica on one shard of {@code nodeId}, in rising order. */
    public List<Integer> getPartitions(int nodeId, int shardIndex, int shardCount) {
        return IntStream.range(0, getPartitionCount())
                .filter(partition ->
                        hasReplica(partition, nodeId) && getShardIndex(partition, nodeId, shardCount) == shardIndex)
                .boxed()
                .toList();
    }

    /** Returns every partition, followed by {@link #METADATA_PARTITION}. */
    public IntStream streamGroups() {
        return IntStream.concat(IntStream.range(0, getPartitionCount()), IntStream.of(METADATA_PARTITION));
    }

    /** Adds a node, or replaces its address and state. */
    public ClusterLayout withNode(NodeAddress node, NodeState state) {
        Map<Integer, Member> newMembers = new HashMap<>(members);
        newMembers.put(node.id(), new Member(node, state));
        return new ClusterLayout(clusterId, version + 1, newMembers.values(), placements);
    }

    public ClusterLayout withoutNode(int nodeId) {
        Map<Integer, Member> newMembers = new HashMap<>(members);
        newMembers.remove(nodeId);
        return new ClusterLayout(clusterId, version + 1, newMembers.values(), placements);
    }

    /** Starts to move the replica in the zone of {@code nodeId} to that node. */
    public ClusterLayout withTargetReplica(int partition, int nodeId, int shardSlot) {
        Location target = new Location(nodeId, shardSlot);
        return withPlacement(partition, old -> old.withTarget(getZoneIndex(nodeId), target, version + 1));
    }

    public ClusterLayout withCompletedMove(int partition) {
        return withPlacement(
                partition, old -> Placement.createStable(old.targets(), old.targetVersion(), old.preferredZoneIndex()));
    }

    public ClusterLayout withPreferredZone(int partition, int zoneIndex) {
        return withPlacement(partition, old -> old.withPreferredZone(zoneIndex));
    }

    public ClusterLayout withVersion(long newVersion) {
        return new ClusterLayout(clusterId, newVersion, members.values(), placements);
    }

    /** Returns the same version, in which a node that is also in {@code addresses} has the address given there. */
    public ClusterLayout overrideAddresses(List<NodeAddress> addresses) {
        Map<Integer, Member> newMembers = new HashMap<>(members);
        for (NodeAddress node : addresses) {
            newMembers.computeIfPresent(
                    node.id(),
                    (nodeId, old) -> old.address().zone().equals(node.zone()) ? new Member(node, old.state()) : old);
        }
        return new ClusterLayout(clusterId, version, newMembers.values(), placements);
    }

    private ClusterLayout withPlacement(int partition, UnaryOperator<Placement> change) {
        List<Placement> newPlacements = new ArrayList<>(placements);
        newPlacements.set(getIndex(partition), change.apply(getPlacement(partition)));
        return new ClusterLayout(clusterId, version + 1, members.values(), newPlacements);
    }

    private int getIndex(int partition) {
        return partition == METADATA_PARTITION ? getPartitionCount() : partition;
    }

    private Placement getPlacement(int partition) {
        return placements.get(getIndex(partition));
    }

    private Member getMember(int nodeId) {
        Member member = members.get(nodeId);
        if (member == null) {
            throw new IllegalArgumentException("node id=%s is not in the cluster".formatted(nodeId));
        }
        return member;
    }

    private List<NodeAddress> getNodes(List<Location> locations) {
        return locations.stream().map(location -> getNode(location.nodeId())).toList();
    }

    private List<NodeAddress> resolveNodes(List<Location> locations) {
        List<NodeAddress> resolved = getNodes(locations);
        if (!resolved.stream().map(NodeAddress::zone).toList().equals(zones)) {
            throw new IllegalArgumentException("replicas %s are not one in each of %s".formatted(resolved, zones));
        }
        return resolved;
    }

    private static List<Placement> computeInitialPlacements(int partitionCount, List<NodeAddress> nodes) {
        requirePartitionCount(partitionCount);
        List<List<Integer>> nodeIdsByZone = listZones(nodes).stream()
                .map(zone -> nodes.stream()
                        .filter(node -> node.zone().equals(zone))
                        .map(NodeAddress::id)
                        .sorted()
                        .toList())
                .toList();
        List<Placement> placements = new ArrayList<>();
        Map<Integer, Integer> replicaCounts = new HashMap<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            List<Location> locations = new ArrayList<>();
            for (List<Integer> nodeIds : nodeIdsByZone) {
                int nodeId = nodeIds.get(findInitialRank(partition, partitionCount, nodeIds.size()));
                int replicaIndex = replicaCounts.merge(nodeId, 1, Integer::sum) - 1;
                // With a slot for each replica, a shard count that is a multiple of 3 gives a shard all owners or none.
                boolean sharesSlot = (nodeIds.size() == 1 && partitionCount < MIN_SPARE_PARTITION_COUNT)
                        || partitionCount % (3 * ZONE_COUNT * nodeIds.size()) == 0;
                locations.add(new Location(nodeId, sharesSlot ? replicaIndex / ZONE_COUNT : replicaIndex));
            }
            placements.add(Placement.createStable(locations, 0, partition % ZONE_COUNT));
        }
        placements.add(placements.get(0));
        return placements;
    }

    /** Returns the index of the partition's node among the {@code nodeCount} of a zone. */
    private static int findInitialRank(int partition, int partitionCount, int nodeCount) {
        int remainingCount = partitionCount % (ZONE_COUNT * nodeCount);
        int remainingIndex = partition - (partitionCount - remainingCount);
        return remainingIndex < 0 ? partition / ZONE_COUNT % nodeCount : remainingIndex * nodeCount / remainingCount;
    }

    private static List<String> listZones(List<NodeAddress> nodes) {
        List<String> zones =
                nodes.stream().map(NodeAddress::zone).distinct().sorted().toList();
        if (zones.size() != ZONE_COUNT) {
            throw new IllegalArgumentException(
                    "nodes must be in exactly 3 zones, but %s nodes are in zones %s".formatted(nodes.size(), zones));
        }
        return zones;
    }

    private static void requirePartitionCount(int partitionCount) {
        if (partitionCount < 1 || partitionCount > Limits.MAX_PARTITION_COUNT) {
            throw new IllegalArgumentException(
                    "partition_count=%s is outside 1 to %s".formatted(partitionCount, Limits.MAX_PARTITION_COUNT));
        }
    }
}
