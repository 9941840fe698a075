package com.nivaro.velocity.server.metrics;

import com.nivaro.velocity.engine.ShardGauges;
import com.nivaro.velocity.processor.aggregate.AggregateMemory;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Turns the answers of a node's shards into gauges. */
final class ReplicaMetrics {
    private ReplicaMetrics() {}

    static void addMetrics(SnapshotBuilder builder, List<ShardGauges> shards) {
        Map<Labels, ShardGauges.Replica> replicas = new HashMap<>();
        for (ShardGauges shard : shards) {
            shard.replicas()
                    .forEach(replica -> replicas.put(
                            Labels.of(
                                    "partition", String.valueOf(replica.status().partition())),
                            replica));
        }
        builder.addIntegerGauges(
                "velocity_replica_owner",
                "1 if this node owns the partition.",
                replicas,
                replica -> replica.status().role().equals("owner") ? 1 : 0);
        builder.addIntegerGauges(
                "velocity_replica_problem",
                "1 if the cluster's status names a problem of this replica.",
                replicas,
                replica -> replica.status().problem().isEmpty() ? 0 : 1);
        builder.addIntegerGauges(
                "velocity_replica_refuses_writes",
                "1 if this node owns the partition and refuses its writes.",
                replicas,
                replica -> replica.refusesWrites() ? 1 : 0);
        builder.addIntegerGauges(
                "velocity_replica_epoch",
                "The partition's epoch, which rises with each election.",
                replicas,
                replica -> replica.status().epoch());
        builder.addIntegerGauges(
                "velocity_replica_offset",
                "Offset of the last applied command.",
                replicas,
                replica -> replica.status().offset());
        builder.addGauges(
                "velocity_replica_staleness_seconds",
                "Time since the replica's primary keys were last proven current.",
                replicas,
                replica -> convertStaleness(replica.status().stalenessMillis()));
        builder.addGauges(
                "velocity_replica_secondary_staleness_seconds",
                "Time since the replica's secondary keys were last proven current.",
                replicas,
                replica -> convertStaleness(replica.secondaryStalenessMillis()));
        builder.addIntegerGauges(
                "velocity_replica_keys", "Keys with window state.", replicas, ShardGauges.Replica::keyCount);
        builder.addIntegerGauges(
                "velocity_aggregate_memory_bytes",
                "Memory of an aggregate in this node's replicas, with its share of the keys.",
                replicas.values().stream()
                        .flatMap(replica -> replica.aggregates().stream())
                        .collect(Collectors.toMap(ReplicaMetrics::createLabels, AggregateMemory::bytes, Long::sum)),
                Long::longValue);
        builder.addGauge(
                "velocity_retry_values_memory_bytes",
                "Memory of the values for the retries of feature calls.",
                replicas.values().stream()
                        .mapToLong(ShardGauges.Replica::retryValueBytes)
                        .sum());
        builder.addIntegerGauges(
                "velocity_outbox_bytes",
                "Secondary-key updates that their partitions have not confirmed.",
                replicas,
                ShardGauges.Replica::outboxBytes);
        builder.addGauges(
                "velocity_outbox_age_seconds",
                "Lower bound of the age of the oldest unconfirmed secondary-key update.",
                replicas,
                replica -> replica.outboxAgeNanos() / 1e9);
        builder.addIntegerGauges(
                "velocity_uncheckpointed_bytes",
                "Changes in memory since the last checkpoint.",
                replicas,
                ShardGauges.Replica::uncheckpointedBytes);
        builder.addGauge(
                "velocity_archive_lag_seconds",
                "Age of the archive's newest cut; 0 without an archive.",
                sumArchiveCounter(shards, ArchiveReport.LAG_MILLIS) / 1e3);
        builder.addGauge(
                "velocity_archive_max_lag_seconds",
                "Lag beyond which the archive is behind; 0 without an archive.",
                sumArchiveCounter(shards, ArchiveReport.MAX_LAG_MILLIS) / 1e3);
        builder.addGauge(
                "velocity_clock_skew_seconds",
                "This node's wall clock minus cluster time.",
                shards.stream()
                                .filter(shard -> !shard.replicas().isEmpty())
                                .mapToLong(ShardGauges::clockSkewMillis)
                                .average()
                                .orElse(0)
                        / 1e3);
    }

    private static Labels createLabels(AggregateMemory memory) {
        return Labels.of(
                "stream",
                memory.stream(),
                "key",
                memory.key(),
                "aggregate",
                memory.aggregate().name());
    }

    /** A negative {@code stalenessMillis} means that the replica was never proven current. */
    private static double convertStaleness(long stalenessMillis) {
        return stalenessMillis < 0 ? Double.POSITIVE_INFINITY : stalenessMillis / 1e3;
    }

    private static long sumArchiveCounter(List<ShardGauges> shards, String name) {
        return shards.stream()
                .mapToLong(shard -> shard.archiveCounters().getOrDefault(name, 0L))
                .sum();
    }
}
