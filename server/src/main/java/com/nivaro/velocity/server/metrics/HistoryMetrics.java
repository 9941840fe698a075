package com.nivaro.velocity.server.metrics;

import com.nivaro.velocity.server.shard.NodeResources;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The metrics of a node's history stores. A sum over its replicas is absent from the counters while it has no term. */
final class HistoryMetrics {
    private static final List<String> FILE_KINDS =
            List.of("events", "permanent", "key_state", "answers", "outbox", "dictionary", "index", "window");

    private HistoryMetrics() {}

    static void addMetrics(SnapshotBuilder builder, NodeResources resources) {
        Map<String, Long> counters = new HashMap<>();
        resources.addCounters(counters);
        ToLongFunction<String> counter = name -> counters.getOrDefault(name, 0L);
        builder.addGauge(
                "velocity_stored_records",
                "Record versions in the segments of all replicas.",
                counter.applyAsLong("stored_record_count"));
        builder.addIntegerGauges(
                "velocity_stored_bytes",
                "Committed bytes of the checkpoints of all replicas.",
                FILE_KINDS.stream()
                        .collect(Collectors.toMap(kind -> Labels.of("kind", kind), "stored_%s_bytes"::formatted)),
                counter);
        builder.addGauge("velocity_filter_bytes", "Filter planes in memory.", counter.applyAsLong("filter_bytes"));
        builder.addGauge(
                "velocity_filter_budget_bytes",
                "The filter_budget setting, or the smaller part of memory_budget that is free for filters.",
                counter.applyAsLong("filter_budget_bytes"));
        builder.addGauge(
                "velocity_dictionary_bytes", "Dictionaries in memory.", counter.applyAsLong("dictionary_memory_bytes"));
        builder.addCounter(
                "velocity_record_lookups",
                "Keys that were looked up on disk.",
                counter.applyAsLong("record_lookup_count"));
        builder.addCounter(
                "velocity_record_reads",
                "Index pages and record blocks that lookups have read.",
                counter.applyAsLong("record_read_count"));
        builder.addGauge(
                "velocity_index_runs", "Runs in the indexes of all replicas.", counter.applyAsLong("index_run_count"));
        builder.addGauge(
                "velocity_merge_backlog_entries",
                "Index entries that the next due merge of each replica has yet to write.",
                counter.applyAsLong("merge_backlog_count"));
    }
}
