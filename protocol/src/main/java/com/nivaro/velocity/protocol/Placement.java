package com.nivaro.velocity.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * Where one Raft group lives. Both lists have one element per zone, and are equal unless the group is moving.
 *
 * @param targetVersion the version of the layout that set {@code targets}; 0 for the initial placement
 * @param preferredZoneIndex the zone whose target replica should own the partition
 */
record Placement(List<Location> replicas, List<Location> targets, long targetVersion, int preferredZoneIndex) {
    /** A replica's node, and the number that selects its shard there, modulo the node's shard count. */
    record Location(int nodeId, int shardSlot) {
        static Location read(ByteReader reader) {
            return new Location(reader.readVarInt(), reader.readVarInt());
        }

        void write(ByteWriter writer) {
            writer.writeVarLong(nodeId).writeVarLong(shardSlot);
        }
    }

    static Placement read(ByteReader reader) {
        List<Location> replicas = reader.readList(Location::read);
        return new Placement(
                replicas,
                reader.readBoolean() ? reader.readList(Location::read) : replicas,
                reader.readVarLong(),
                reader.readVarInt());
    }

    void write(ByteWriter writer) {
        writer.writeList(replicas, Location::write).writeBoolean(isMoving());
        if (isMoving()) {
            writer.writeList(targets, Location::write);
        }
        writer.writeVarLong(targetVersion).writeVarLong(preferredZoneIndex);
    }

    boolean isMoving() {
        return !replicas.equals(targets);
    }

    /** Returns the location on {@code nodeId} in its zone, or the zone's current one if the node has no replica. */
    Location getLocation(int zoneIndex, int nodeId) {
        Location target = targets.get(zoneIndex);
        return target.nodeId() == nodeId ? target : replicas.get(zoneIndex);
    }

    /** A target that is the current replica cancels the zone's move, and keeps its shard. */
    Placement withTarget(int zoneIndex, Location target, long version) {
        Location current = replicas.get(zoneIndex);
        List<Location> newTargets = new ArrayList<>(targets);
        newTargets.set(zoneIndex, current.nodeId() == target.nodeId() ? current : target);
        return new Placement(replicas, List.copyOf(newTargets), version, preferredZoneIndex);
    }
}
