package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.checkpoint.Checkpointer;
import com.nivaro.velocity.engine.context.BackfillPacer;
import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.apply.BackfillBatch;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs an owner's backfill, one {@link BackfillBatch} at a time. The progress is replicated state, so the next owner
 * continues it. A batch is queued like a client's write, and this class is the session that receives the answer.
 */
final class Backfiller implements ClientSession {
    /** The backfill pauses while more deltas than this wait for their partitions. */
    private static final long MAX_OUTBOX_BYTES = 16L << 20;

    private final ShardContext context;
    private final RaftReplica raft;
    private final PartitionState state;
    private final PartitionStorage storage;
    private final Checkpointer checkpointer;
    private final ByteWriter answer = new ByteWriter();
    private long schemaRevision;
    private long requiredCheckpointIndex;
    private long batchStartNanos;
    private boolean hasWork;
    private boolean isBatchRunning;
    private @Nullable BackfillBatch scannedBatch;

    Backfiller(
            ShardContext context,
            RaftReplica raft,
            PartitionState state,
            PartitionStorage storage,
            Checkpointer checkpointer) {
        this.context = context;
        this.raft = raft;
        this.state = state;
        this.storage = storage;
        this.checkpointer = checkpointer;
    }

    /** Starts what is due, and returns the next deadline. Must not be called while the schema is changing. */
    long poll(Consumer<PendingWrite> writeQueue, long nowNanos) {
        if (scannedBatch != null) {
            // A batch selects its events for the columns of the version at which it was created.
            isBatchRunning = schemaRevision == state.getSchema().getRevision();
            if (isBatchRunning) {
                writeQueue.accept(new PendingWrite(new Request(this, 0, Long.MAX_VALUE), scannedBatch, 0, true));
            }
            scannedBatch = null;
        }
        if (!isBatchRunning && schemaRevision != state.getSchema().getRevision()) {
            adoptSchemaRevision();
            return nowNanos;
        }
        if (!hasWork || isBatchRunning || checkpointer.getCheckpointIndex() < requiredCheckpointIndex) {
            return Instants.NO_DEADLINE;
        }
        if (isShortOfResources()) {
            return nowNanos + BackfillPacer.INTERVAL_NANOS;
        }
        if (nowNanos < context.backfillPacer().getNextBatchNanos()) {
            return context.backfillPacer().getNextBatchNanos();
        }
        startBatch(nowNanos);
        return Instants.NO_DEADLINE;
    }

    @Override
    public ByteWriter beginResponse() {
        context.backfillPacer().recordCompletion(batchStartNanos, context.host().getMonotonicNanos());
        isBatchRunning = false;
        answer.clear();
        return answer;
    }

    /** The scan reads only the checkpoint, which must therefore have every event from before the change. */
    private void adoptSchemaRevision() {
        schemaRevision = state.getSchema().getRevision();
        hasWork = state.findBackfillBatch() != null;
        if (hasWork) {
            requiredCheckpointIndex = raft.getAppliedIndex();
            checkpointer.requestCheckpoint();
        }
    }

    private void startBatch(long nowNanos) {
        BackfillBatch batch = state.findBackfillBatch();
        hasWork = batch != null;
        if (batch != null) {
            isBatchRunning = true;
            context.backfillPacer().recordStart(nowNanos);
            batchStartNanos = nowNanos;
            storage.scanRecords(batch, isComplete -> {
                scannedBatch = isComplete ? batch : null;
                isBatchRunning = isComplete;
            });
        }
    }

    private boolean isShortOfResources() {
        return context.host().getResourceShortage() != null
                || checkpointer.isBehind()
                || state.getOutboxBytes() > MAX_OUTBOX_BYTES;
    }
}
