package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.context.SchemaHolder;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.schema.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Logs new versions of the schema for an owner. A write is validated, looked up and applied under one version, so the
 * owner first finishes its pending writes, and new ones are deferred until the version has been applied.
 */
final class SchemaUpdater {
    private final SchemaHolder schemas;
    private final PartitionState state;
    private final EntryProposer proposer;
    private @Nullable Schema target;
    private boolean isLogged;

    SchemaUpdater(SchemaHolder schemas, PartitionState state, EntryProposer proposer) {
        this.schemas = schemas;
        this.state = state;
        this.proposer = proposer;
        // After accepted data loss, the state's version can be one that was replaced long ago.
        target = schemas.findNewerSchema(state);
    }

    boolean isChangingSchema() {
        return target != null && target.getRevision() > state.getSchema().getRevision();
    }

    boolean canPropose(boolean hasPendingWrites) {
        return target != null && !isLogged && !hasPendingWrites;
    }

    void proposeVersions(boolean hasPendingWrites, long nowNanos) {
        if (!isChangingSchema()) {
            target = schemas.findDueSchema(state, nowNanos);
            isLogged = false;
        }
        if (target != null && canPropose(hasPendingWrites)) {
            isLogged = true;
            Schema schema = target;
            proposer.addInternalCommand(entry -> state.writeSchemaCommand(schema, entry), nowNanos);
        }
    }
}
