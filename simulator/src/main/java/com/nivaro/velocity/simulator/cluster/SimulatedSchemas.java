package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;

/**
 * The schema versions that the metadata group has committed. Each version gives three aggregates of both keys a new
 * condition that is always true. They get new columns and a backfill, and the model of their values stays the same.
 */
public final class SimulatedSchemas {
    private static final long MAX_DELAY_NANOS = 300 * Scheduler.MILLISECOND;

    private final SimulatedCluster cluster;
    private Schema latest = SimulatedCluster.SCHEMA;

    SimulatedSchemas(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Commits the next version, which reaches each running node after a random delay. */
    public void commitVersion() {
        String condition = "event.amount > -" + latest.getVersion();
        String text = SimulatedCluster.SCHEMA
                .getSource()
                .text()
                .replace("field: refunded, window: lifetime", "field: refunded, window: lifetime, where: " + condition)
                .replace("function: min,", "function: min, where: %s,".formatted(condition))
                .replace("where: event.refunded == 0", "where: event.refunded == 0 && " + condition);
        latest = latest.resolveSuccessor(new SchemaSource(text, true));
        cluster.countEvent("schema_versions");
        cluster.getNodes().forEach(this::sendVersion);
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
}
