package com.nivaro.velocity.server.config;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The settings that give stored data its meaning, and so cannot change once a node has started.
 *
 * @param secretFingerprint 0 without a {@code secret_file}
 */
public record NodeIdentity(UUID clusterId, int nodeId, int partitionCount, long secretFingerprint) {

    private static final int FORMAT_VERSION = 4;

    public static NodeIdentity fromConfig(NodeConfig config) {
        return new NodeIdentity(
                config.layout().getClusterId(),
                config.nodeId(),
                config.layout().getPartitionCount(),
                config.security().getSecretFingerprint());
    }

    /** Returns a SHA-256 hash of everything that all nodes of a cluster must agree on. */
    public byte[] computeClusterFingerprint() {
        ByteWriter writer = new ByteWriter();
        writeClusterSettings(writer);
        return Hashes.computeSha256(writer.toByteArray());
    }

    /** Returns null if the checksum is wrong. */
    static @Nullable NodeIdentity decode(byte[] bytes) {
        ByteReader reader = ChecksummedFile.verifyContent(bytes);
        if (reader == null) {
            return null;
        }
        int version = reader.readVarInt();
        if (version != FORMAT_VERSION) {
            throw new ConfigException("the data directory has format version %s, but this release reads version %s"
                    .formatted(version, FORMAT_VERSION));
        }
        int nodeId = reader.readVarInt();
        return new NodeIdentity(
                new UUID(reader.readLong(), reader.readLong()), nodeId, reader.readVarInt(), reader.readLong());
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter().writeVarLong(FORMAT_VERSION).writeVarLong(nodeId);
        return ChecksummedFile.appendChecksum(writeClusterSettings(writer));
    }

    /** Describes the first setting in which {@code configured} differs from this stored identity, or returns null. */
    @Nullable
    String findDifference(NodeIdentity configured) {
        if (!clusterId.equals(configured.clusterId)) {
            return describeDifference("cluster_id", clusterId, configured.clusterId);
        }
        if (nodeId != configured.nodeId) {
            return describeDifference("node_id", nodeId, configured.nodeId);
        }
        if (partitionCount != configured.partitionCount) {
            return describeDifference("partition_count", partitionCount, configured.partitionCount);
        }

        if (secretFingerprint != configured.secretFingerprint) {
            return "was created with another secret_file";
        }
        return null;
    }

    private ByteWriter writeClusterSettings(ByteWriter writer) {
        return writer.writeLong(clusterId.getMostSignificantBits())
                .writeLong(clusterId.getLeastSignificantBits())
                .writeVarLong(partitionCount)
                .writeLong(secretFingerprint);
    }

    private static String describeDifference(String key, Object stored, Object configured) {
        return "was created with %s=%s, but the configuration has %s=%s".formatted(key, stored, key, configured);
    }
}
