package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.cli.common.TextTable;
import com.nivaro.velocity.processor.change.SchemaChanges;
import com.nivaro.velocity.processor.change.SchemaEffects;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaRisk;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The output of a {@code schema} command, as text and as JSON. */
final class SchemaReport {
    private static final double BYTES_PER_MEBIBYTE = 1 << 20;

    private final ObjectNode json = JsonNodeFactory.instance.objectNode();
    private final StringBuilder text = new StringBuilder();

    private final long version;

    SchemaReport(long version) {
        this.version = version;
        json.put("version", version);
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

    void addChanges(SchemaChanges changes, SchemaEffects effects) {
        long memoryBytes = changes.getMemoryBytes();
        text.append(describeChanges(changes, true, json));
        text.append("estimated new memory in each zone: %s\n".formatted(formatMemory(memoryBytes)));
        ArrayNode array = json.put("estimated_memory_bytes", memoryBytes).putArray("effects");
        ArrayNode warnings = json.putArray("warnings");
        for (SchemaEffects.Effect effect : effects.getEffects()) {
            SchemaRisk risk = effect.risk();
            array.addObject()
                    .put("description", effect.description())
                    .put("option", risk == null ? null : risk.getOptionName());
            text.append(risk == null ? "effect: " : "warning: ")
                    .append(effect.description())
                    .append('\n');
            if (risk != null) {
                warnings.add(effect.description());
            }
        }
    }

    void addProgress(SchemaState state) {
        Schema latest = state.latest();
        Map<String, Long> incompleteTimes = new TreeMap<>();
        Map<String, Long> awaitedTimes = new TreeMap<>();
        for (SchemaProgress partition : state.partitions()) {
            for (int streamId = 0; streamId < partition.streams().size(); streamId++) {
                String streamName = latest.getStreams().get(streamId).name();
                partition
                        .streams()
                        .get(streamId)
                        .incompleteAggregates()
                        .forEach(aggregate -> mergeTime(streamName, aggregate, incompleteTimes));
            }
            partition
                    .awaitedAggregates()
                    .forEach(awaited -> mergeTime(awaited.streamName(), awaited.aggregate(), awaitedTimes));
        }
        json.put(
                "applied_version",
                state.partitions().stream()
                        .mapToLong(SchemaProgress::version)
                        .min()
                        .orElseThrow());
        json.put("serving_version", latest.isPending() ? latest.getRollbackVersion() : latest.getVersion());
        json.put("pending_version", latest.isPending() ? Long.valueOf(latest.getVersion()) : null);
        json.put("backfill_remaining_event_count", state.countPendingEvents());
        if (latest.isPending()) {
            text.append("pending: the aggregates and decisions of version %s still serve\n"
                    .formatted(latest.getRollbackVersion()));
        }
        addAggregates("awaited", awaitedTimes);
        addAggregates("incomplete", incompleteTimes);
        String backfill = state.describeBackfill();
        text.append(backfill == null ? "" : backfill + "\n");
    }

    ClientCommand.Output createOutput(String status) {
        json.put("valid", !status.equals("refused")).put("status", status);
        return new ClientCommand.Output(json.toString(), "schema version %s: %s\n%s".formatted(version, status, text));
    }

    long getVersion() {
        return version;
    }

    ObjectNode getJson() {
        return json;
    }

    String getText() {
        return text.toString();
    }

    private void addAggregates(String label, Map<String, Long> completionTimes) {
        ArrayNode array = json.putArray(label);
        completionTimes.forEach((name, time) -> {
            String instant = time == SchemaProgress.NEVER
                    ? null
                    : Instant.ofEpochMilli(time).toString();
            array.addObject().put("name", name).put("complete_at", instant);
            text.append("%s: %s, until %s\n"
                    .formatted(label, name, instant == null ? "a backfill" : instant + " or a backfill"));
        });
    }

    private static void mergeTime(
            String streamName, SchemaProgress.IncompleteAggregate aggregate, Map<String, Long> times) {
        times.merge(
                String.join(".", streamName, aggregate.keyName(), aggregate.name()),
                aggregate.completionTime(),
                Math::max);
    }

    private static String formatMemory(long byteCount) {
        return TextTable.formatDecimal((double) byteCount / BYTES_PER_MEBIBYTE) + " MiB";
    }
}
