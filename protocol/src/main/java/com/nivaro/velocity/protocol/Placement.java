package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one Raft group lives. {@code replicas} and {@code targets} have one element per zone, and are equal unless the
 * group is moving.
 *
 * @param abandoned earlier targets of the current move, which keep their replicas because they may already be voters
 * @param completedVersion the {@code targetVersion} of the last completed move
 * @param targetVersion the version of the layout that set {@code targets}; 0 for the initial placement
 * @param preferredZoneIndex the zone whose target replica should own the partition
 */
record Placement(
        List<Location> replicas,
        List<Location> targets,
        List<Location> abandoned,
        long completedVersion,
        long targetVersion,
        int preferredZoneIndex) {
    /** A replica's node, and the number that selects its shard there, modulo the node's shard count. */
    record Location(int nodeId, int shardSlot) {
        static Location read(ByteReader reader) {
            return new Location(reader.readVarInt(), reader.readVarInt());
        }

        void write(ByteWriter writer) {
            writer.writeVarLong(nodeId).writeVarLong(shardSlot);
        }
    }

    static Placement createStable(List<Location> replicas, long version, int preferredZoneIndex) {
        return new Placement(replicas, replicas, List.of(), version, version, preferredZoneIndex);
    }

    static Placement read(ByteReader reader) {
        List<Location> replicas = reader.readList(Location::read);
        long completedVersion = reader.readVarLong();
        long targetVersion = reader.readVarLong();
        int preferredZoneIndex = reader.readVarInt();
        if (targetVersion == completedVersion) {
            return createStable(replicas, completedVersion, preferredZoneIndex);
        }
        return new Placement(
                replicas,
                reader.readList(Location::read),
                reader.readList(Location::read),
                completedVersion,
                targetVersion,
                preferredZoneIndex);
    }

    void write(ByteWriter writer) {
        writer.writeList(replicas, Location::write);
        writer.writeVarLong(completedVersion).writeVarLong(targetVersion).writeVarLong(preferredZoneIndex);
        if (isMoving()) {
            writer.writeList(targets, Location::write).writeList(abandoned, Location::write);
        }
    }

    /** A cancelled move is also moving until the group confirms it. */
    boolean isMoving() {
        return completedVersion != targetVersion;
    }

    List<Location> listHolders() {
        return isMoving()
                ? Stream.of(replicas, targets, abandoned)
                        .flatMap(List::stream)
                        .distinct()
                        .toList()
                : replicas;
    }

    @Nullable
    Location findLocation(int nodeId) {
        Location current = findLocation(replicas, nodeId);
        Location location = current != null ? current : findLocation(targets, nodeId);
        return location != null ? location : findLocation(abandoned, nodeId);
    }

    /** A target that already has a replica keeps its shard. If it is the current one, the zone's move is cancelled. */
    Placement withTarget(int zoneIndex, Location target, long version) {
        Location existing = findLocation(target.nodeId());
        List<Location> newTargets = new ArrayList<>(targets);
        newTargets.set(zoneIndex, existing != null ? existing : target);
        List<Location> newAbandoned = listHolders().stream()
                .filter(holder -> !replicas.contains(holder) && !newTargets.contains(holder))
                .toList();
        return new Placement(
                replicas, List.copyOf(newTargets), newAbandoned, completedVersion, version, preferredZoneIndex);
    }

    Placement withPreferredZone(int zoneIndex) {
        return new Placement(replicas, targets, abandoned, completedVersion, targetVersion, zoneIndex);
    }

    private static @Nullable Location findLocation(List<Location> locations, int nodeId) {
        for (int index = 0; index < locations.size(); index++) {
            if (locations.get(index).nodeId() == nodeId) {
                return locations.get(index);
            }
        }
        return null;
    }
}
