package com.nivaro.velocity.engine.context;

import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The newest schema that a shard knows, from the metadata group or from the log of one of its replicas. */
public final class SchemaHolder {
    /** Lets the other nodes compile a version before it reaches their shard threads through a log. */
    private static final long LOGGING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ShardHost host;
    private @Nullable Schema schema;
    private long revision;
    private long appliedRevision;
    private long loggingNanos;

    public SchemaHolder(ShardHost host) {
        this.host = host;
    }

    /** Adopts a version that the metadata group has committed, if it is newer. */
    public void adoptCommitted(Schema committed) {
        if (schema != null) {
            schema.requireSameHashing(committed);
        }
        if (committed.getRevision() > revision) {
            schema = committed;
            revision = committed.getRevision();
            loggingNanos = host.getMonotonicNanos() + LOGGING_DELAY_NANOS;
            host.onSchemaChanged(committed);
        }
    }

    /** Adopts a replica's version before the replica answers with it, so that clients can decode those answers. */
    public void adoptApplied(Schema applied) {
        if (applied.getRevision() > appliedRevision) {
            appliedRevision = applied.getRevision();
            adoptCommitted(applied);
        }
    }

    /** Returns the version that the owner of {@code state} should log now, or null. */
    public @Nullable Schema findDueSchema(PartitionState state, long nowNanos) {
        return appliedRevision == revision || nowNanos >= loggingNanos ? findNewerSchema(state) : null;
    }

    /** Returns the newest version if {@code state} has not applied it, or null. */
    public @Nullable Schema findNewerSchema(PartitionState state) {
        return isAheadOf(state) ? schema : null;
    }

    /** Makes a refusal retryable if the client may be using a version that {@code state} has not applied yet. */
    public VelocityException translateRefusal(PartitionState state, VelocityException refusal) {
        return isAheadOf(state) && refusal.getCode().dependsOnSchema()
                ? new VelocityException(
                        ErrorCode.POSITION_NOT_REACHED,
                        "the partition has not applied schema revision=%s yet: %s"
                                .formatted(revision, refusal.getMessage()))
                : refusal;
    }

    /** Returns the newest revision of which this shard has told its clients, or 0. */
    public long getRevision() {
        return revision;
    }

    private boolean isAheadOf(PartitionState state) {
        return revision > state.getSchema().getRevision();
    }
}
