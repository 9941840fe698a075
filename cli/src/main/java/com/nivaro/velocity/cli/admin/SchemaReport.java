package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.TextTable;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.SchemaChanges;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The output of a {@code schema} command, as text and as JSON. */
final class SchemaReport {
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);
    private static final int MAX_READ_COUNT = 100;
    private static final double BYTES_PER_MEBIBYTE = 1 << 20;

    private final ObjectNode json = JsonNodeFactory.instance.objectNode();
    private final StringBuilder text = new StringBuilder();

    SchemaReport(long version, String heading) {
        json.put("version", version);
        text.append(heading).append('\n');
    }

    /** Returns every version. A node's copy of the metadata can be behind {@code partitions} for a moment. */
    static List<SchemaSource> readSources(VelocityClient client, List<SchemaProgress> partitions) {
        long version =
                partitions.stream().mapToLong(SchemaProgress::version).max().orElseThrow();
        for (int readCount = 0; readCount < MAX_READ_COUNT; readCount++) {
            List<SchemaSource> sources = client.getMetadata().schemas();
            if (sources.size() >= version) {
                return sources;
            }
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
        }
        throw new VelocityException(
                ErrorCode.POSITION_NOT_REACHED, "the node's metadata lacks schema version=" + version);
    }

    static boolean hasIncompleteAggregates(List<SchemaProgress> partitions) {
        return listStreams(partitions).stream()
                .anyMatch(stream -> !stream.incompleteAggregates().isEmpty());
    }

    /** Returns null if no backfill is running. */
    static @Nullable String describeBackfill(List<SchemaProgress> partitions) {
        long runningCount = partitions.stream()
                .filter(partition -> partition.streams().stream().anyMatch(SchemaProgress.Stream::isBackfilling))
                .count();
        return runningCount == 0
                ? null
                : "backfill: at most %d events remain in %d of %d partitions"
                        .formatted(countPendingEvents(partitions), runningCount, partitions.size());
    }

    /** Adds the changes to {@code json}, and returns them as text. */
    static String describeChanges(SchemaChanges changes, boolean includesMemory, ObjectNode json) {
        StringBuilder lines = new StringBuilder();
        ArrayNode array = json.putArray("changes");
        for (SchemaChanges.Change change : changes.getChanges()) {
            ObjectNode element = array.addObject()
                    .put("action", change.action())
                    .put("kind", change.kind())
                    .put("name", change.name());
            lines.append("  %s %s %s".formatted(change.action(), change.kind(), change.name()));
            if (includesMemory) {
                element.put("estimated_memory_bytes", change.memoryBytes());
            }
            lines.append(change.memoryBytes() == 0 ? "" : " (%s)".formatted(formatMemory(change.memoryBytes())))
                    .append('\n');
        }
        return lines.toString();
    }

    /** A finished backfill has made the warnings obsolete, so {@code includesWarnings} is then false. */
    void addChanges(SchemaChanges changes, boolean includesWarnings) {
        long memoryBytes = changes.getChanges().stream()
                .mapToLong(SchemaChanges.Change::memoryBytes)
                .sum();
        text.append(describeChanges(changes, true, json));
        text.append("estimated new memory in each zone: %s\n".formatted(formatMemory(memoryBytes)));
        ArrayNode warnings = json.put("estimated_memory_bytes", memoryBytes).putArray("warnings");
        for (String warning : includesWarnings ? changes.getWarnings() : List.<String>of()) {
            warnings.add(warning);
            text.append("warning: ").append(warning).append('\n');
        }
    }

    void addProgress(SchemaDescriptor schema, List<SchemaProgress> partitions) {
        Map<String, Long> completionTimes = new TreeMap<>();
        for (SchemaProgress partition : partitions) {
            for (int streamId = 0; streamId < partition.streams().size(); streamId++) {
                for (SchemaProgress.IncompleteAggregate aggregate :
                        partition.streams().get(streamId).incompleteAggregates()) {
                    String name = String.join(
                            ".", schema.streams().get(streamId).name(), aggregate.keyName(), aggregate.name());
                    completionTimes.merge(name, aggregate.completionTime(), Math::max);
                }
            }
        }
        json.put(
                "applied_version",
                partitions.stream().mapToLong(SchemaProgress::version).min().orElseThrow());
        json.put("backfill_remaining_event_count", countPendingEvents(partitions));
        ArrayNode incomplete = json.putArray("incomplete");
        completionTimes.forEach((name, time) -> {
            String instant = time == SchemaProgress.NEVER
                    ? null
                    : Instant.ofEpochMilli(time).toString();
            incomplete.addObject().put("name", name).put("complete_at", instant);
            text.append("incomplete: %s, until %s\n"
                    .formatted(name, instant == null ? "a backfill" : instant + " or a backfill"));
        });
        String backfill = describeBackfill(partitions);
        text.append(backfill == null ? "" : backfill + "\n");
    }

    ObjectNode getJson() {
        return json;
    }

    String getText() {
        return text.toString();
    }

    private static long countPendingEvents(List<SchemaProgress> partitions) {
        return listStreams(partitions).stream()
                .mapToLong(SchemaProgress.Stream::pendingEventCount)
                .sum();
    }

    private static List<SchemaProgress.Stream> listStreams(List<SchemaProgress> partitions) {
        return partitions.stream()
                .flatMap(partition -> partition.streams().stream())
                .toList();
    }

    private static String formatMemory(long byteCount) {
        return TextTable.formatDecimal((double) byteCount / BYTES_PER_MEBIBYTE) + " MiB";
    }
}
