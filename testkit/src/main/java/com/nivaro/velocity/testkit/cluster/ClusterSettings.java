package com.nivaro.velocity.testkit.cluster;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What the caller asks of a local cluster. A null value keeps the existing cluster's, or selects the default. */
public record ClusterSettings(
        @Nullable Integer nodeCount,
        @Nullable Integer basePort,
        @Nullable Path schemaFile,
        @Nullable Integer cpusPerNode,
        @Nullable Integer shardCount,
        @Nullable Integer partitionCount,
        @Nullable Duration zoneRoundTrip,
        @Nullable Boolean usesTls,
        @Nullable Boolean usesAuthentication) {
    public static final ClusterSettings DEFAULTS =
            new ClusterSettings(null, null, null, null, null, null, null, null, null);

    /** Returns these settings with the zone lab at {@code roundTrip}, or without asking for a lab if it is null. */
    public ClusterSettings withZoneRoundTrip(@Nullable Duration roundTrip) {
        return new ClusterSettings(
                nodeCount,
                basePort,
                schemaFile,
                cpusPerNode,
                shardCount,
                partitionCount,
                roundTrip,
                usesTls,
                usesAuthentication);
    }

    public ClusterSettings withSchemaFile(Path file) {
        return new ClusterSettings(
                nodeCount,
                basePort,
                file,
                cpusPerNode,
                shardCount,
                partitionCount,
                zoneRoundTrip,
                usesTls,
                usesAuthentication);
    }

    public ClusterSettings withCpusPerNode(int count) {
        return new ClusterSettings(
                nodeCount,
                basePort,
                schemaFile,
                count,
                shardCount,
                partitionCount,
                zoneRoundTrip,
                usesTls,
                usesAuthentication);
    }

    public ClusterSettings withShardCount(int count) {
        return new ClusterSettings(
                nodeCount,
                basePort,
                schemaFile,
                cpusPerNode,
                count,
                partitionCount,
                zoneRoundTrip,
                usesTls,
                usesAuthentication);
    }
}
