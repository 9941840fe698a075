package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import java.util.ArrayList;
import java.util.List;

/**
 * The schema as the metadata group holds it. Each version gives three aggregates of both keys, and those of the hard
 * limits and of local keys, a new condition that is always true. They get new columns and a backfill, and the model of their values stays
 * the same.
 */
public final class SimulatedSchemas {
    private static final long MAX_DELAY_NANOS = 300 * Scheduler.MILLISECOND;
    private static final String DROPPED_DECISION = "inspect: {target: event, parameters: {amount: int}}";
    private static final long REPORT_INTERVAL_NANOS = 50 * Scheduler.MILLISECOND;

    private final SimulatedCluster cluster;
    private final List<String> texts =
            new ArrayList<>(List.of(SimulatedCluster.SCHEMA.getSource().text()));
    private Schema initial = SimulatedCluster.SCHEMA;
    private Schema latest = initial;
    private boolean hasSwitchedEarly;

    SimulatedSchemas(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /**
     * Shortens the windows of the hard limits, whose allowed lateness delays every purge by minutes. No node may have
     * started, and the run must not use their streams.
     */
    public void shortenLimitWindows() {
        texts.set(0, texts.getFirst().replace("window: 1h", "window: 1s"));
        initial = Schema.parse(texts.getFirst(), "simulator");
        latest = initial;
    }

    /** Commits the next version, which reaches each running node after a random delay. */
    public void commitVersion(boolean switchesAtOnce) {
        String condition = "event.amount > -" + latest.getVersion();
        commitText(
                texts.getFirst()
                        .replace(DROPPED_DECISION, "")
                        .replace(
                                "field: refunded, window: lifetime",
                                "field: refunded, window: lifetime, where: " + condition)
                        // After an erasure, a secondary key's sum becomes complete only together with a new count.
                        .replace("count, window: lifetime", "count, window: lifetime, where: " + condition)
                        .replace("function: min,", "function: min, where: %s,".formatted(condition))
                        .replace("where: event.refunded == 0", "where: event.refunded == 0 && " + condition)
                        .replace("where: outcome.approved", "where: outcome.approved && " + condition)
                        .replace("!event.declined", "!event.declined && " + condition),
                switchesAtOnce);
    }

    /** Cancels the pending version or returns to the previous one, if there is any. */
    public void commitRollback() {
        if (latest.getRollbackVersion() > 0) {
            cluster.countEvent(latest.isPending() ? "schema_cancellations" : "schema_rollbacks");
            commitText(texts.get((int) latest.getRollbackVersion() - 1), false);
        }
    }

    /** Returns whether the latest version lacks the decision {@code inspect}, which only a rollback restores. */
    public boolean hasDroppedDecision() {
        return !texts.getLast().contains(DROPPED_DECISION);
    }

    public boolean hasChanged() {
        return latest.getVersion() > 1;
    }

    /** Returns whether a version has served without being pending first, so that aggregates could be incomplete. */
    public boolean hasSwitchedEarly() {
        return hasSwitchedEarly;
    }

    /** Returns whether no version is pending, and every replica has the latest revision and no damaged column. */
    public boolean isSettled() {
        return !latest.isPending()
                && cluster.listMembers().stream()
                        .flatMap(node -> node.getReplicaReports().stream())
                        .map(ReplicaReport::schema)
                        .allMatch(report -> report.revision() == latest.getRevision()
                                && report.damagedColumns().isEmpty());
    }

    Schema getInitialSchema() {
        return initial;
    }

    void sendVersion(SimulatedNode node) {
        Schema schema = latest;
        if (schema.getVersion() > 1) {
            cluster.getScheduler()
                    .schedule(
                            cluster.splitRandom().nextLong(MAX_DELAY_NANOS),
                            () -> node.submitToShards(shard -> shard.updateSchema(schema)));
        }
    }

    private void commitText(String text, boolean switchesAtOnce) {
        if (latest.getVersion() == 1) {
            cluster.getScheduler().schedule(REPORT_INTERVAL_NANOS, this::collectReports);
        }
        texts.add(text);
        Schema next = latest.parseSuccessor(new SchemaSource(text, true), "simulator");
        hasSwitchedEarly |= switchesAtOnce;
        commitRevision(switchesAtOnce ? next.completeSwitch() : next, "schema_versions");
    }

    private void collectReports() {
        List<ReplicaReport> reports = cluster.getNodes().stream()
                .filter(node -> !node.isPaused())
                .flatMap(node -> node.getReplicaReports().stream())
                .toList();
        Schema next = latest.advanceRevision(reports, cluster.getLayout().getPartitionCount());
        if (next.getRevision() > latest.getRevision()) {
            commitRevision(next, next.isPending() == latest.isPending() ? "column_rebuilds" : "schema_switches");
        }
        cluster.getScheduler().schedule(REPORT_INTERVAL_NANOS, this::collectReports);
    }

    private void commitRevision(Schema next, String eventName) {
        latest = next;
        cluster.countEvent(eventName);
        cluster.getNodes().forEach(this::sendVersion);
    }
}
