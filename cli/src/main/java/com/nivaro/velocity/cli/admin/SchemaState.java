package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaReadiness;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster's schema, and how far each partition is with it. */
record SchemaState(List<SchemaSource> sources, Schema latest, List<SchemaProgress> partitions) {
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);
    private static final int MAX_READ_COUNT = 100;

    /** A node's copy of the metadata can be behind the partitions for a moment. */
    static SchemaState readState(VelocityClient client) {
        List<SchemaProgress> partitions = client.getSchemaProgress();
        long revision = partitions.stream()
                .mapToLong(partition -> partition.readiness().revision())
                .max()
                .orElseThrow();
        for (int readCount = 0; readCount < MAX_READ_COUNT; readCount++) {
            List<SchemaSource> sources = client.getMetadata().schemas();
            Schema latest = Schema.parseHistory(sources);
            if (latest.getRevision() >= revision) {
                return new SchemaState(sources, latest, partitions);
            }
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
        }
        throw new VelocityException(
                ErrorCode.POSITION_NOT_REACHED, "the node's metadata lacks schema revision=" + revision);
    }

    String getText(long version, String optionName) {
        if (version < 1 || version > sources.size()) {
            throw new IllegalArgumentException(
                    "%s=%s is outside 1 to %s".formatted(optionName, version, sources.size()));
        }
        String text = sources.get((int) version - 1).text();
        if (text.isEmpty()) {
            throw new IllegalArgumentException((version == sources.size()
                            ? "accepted data loss has taken the text of schema version %s; apply its file again"
                            : "schema version %s has been compacted: the cluster keeps the text of recent versions only")
                    .formatted(version));
        }
        return text;
    }

    boolean hasIncompleteAggregates() {
        return partitions.stream()
                        .anyMatch(partition -> !partition.awaitedAggregates().isEmpty())
                || streamReports()
                        .anyMatch(stream -> !stream.incompleteAggregates().isEmpty());
    }

    long countPendingEvents() {
        return streamReports()
                .mapToLong(SchemaProgress.Stream::pendingEventCount)
                .sum();
    }

    /** Returns null if no backfill is running. */
    @Nullable
    String describeBackfill() {
        long runningCount = partitions.stream()
                .filter(partition -> partition.streams().stream().anyMatch(SchemaProgress.Stream::isBackfilling))
                .count();
        return runningCount == 0
                ? null
                : "backfill: at most %s events remain in %s of %s partitions"
                        .formatted(countPendingEvents(), runningCount, partitions.size());
    }

    /** Returns what the cluster is about to finish by itself, or null. Backfills count only if {@code includesBackfill}. */
    @Nullable
    String findActivity(boolean includesBackfill) {
        List<SchemaReadiness> reports =
                partitions.stream().map(SchemaProgress::readiness).toList();
        long laggingCount = reports.stream()
                .filter(report -> report.revision() < latest.getRevision())
                .count();
        if (laggingCount > 0) {
            return "%s of %s partitions have yet to apply version %s"
                    .formatted(laggingCount, partitions.size(), latest.getVersion());
        }
        if (reports.stream().allMatch(SchemaReadiness::canSwitch)
                || (includesBackfill
                        && latest.isPending()
                        && partitions.stream().allMatch(SchemaState::isAboutToSwitch))) {
            return "waiting for the metadata group to switch to version " + latest.getVersion();
        }
        if (includesBackfill
                && reports.stream().anyMatch(report -> !report.damagedColumns().isEmpty())) {
            return "waiting for the metadata group to repeat a backfill that accepted data loss has damaged";
        }
        return includesBackfill ? describeBackfill() : null;
    }

    /** With a guard on a sliding window, an aggregate is still awaited for some seconds after it has become complete. */
    private static boolean isAboutToSwitch(SchemaProgress partition) {
        return partition.awaitedAggregates().stream()
                .allMatch(awaited -> partition.expiries().stream()
                        .anyMatch(expiry -> awaited.aggregate().completionTime() <= expiry.asOf()));
    }

    private Stream<SchemaProgress.Stream> streamReports() {
        return partitions.stream().flatMap(partition -> partition.streams().stream());
    }
}
