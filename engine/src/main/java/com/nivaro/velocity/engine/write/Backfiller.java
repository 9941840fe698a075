package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.checkpoint.Checkpointer;
import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.apply.BackfillBatch;
import com.nivaro.velocity.processor.apply.BackfillScan;
import com.nivaro.velocity.processor.apply.UpdatedEvents;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs an owner's backfill: it scans ahead, and queues each {@link BackfillBatch} like a client's write. The progress is
 * replicated state, so the next owner continues it, and so does this one after a batch has failed ({@code
 * journal/design/backfill.md}).
 */
final class Backfiller {
    /** The backfill pauses while more deltas than this wait for their partitions. */
    private static final long MAX_OUTBOX_BYTES = 16L << 20;

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Covers a commit of 5 ms at 400,000 events per second. */
    private static final int MAX_QUEUED_BATCH_COUNT = 8;

    /** The next scan starts when fewer batches wait. */
    private static final int MIN_SCANNED_BATCH_COUNT = 16;

    /** Passing an event in a scan of updates costs this fraction of backfilling it. */
    private static final int UPDATE_SCAN_COST_DIVISOR = 16;

    private enum Phase {
        /** The schema has not changed since the last backfill ended. */
        IDLE,
        /** Selects a stream. */
        STARTING,
        /** An empty batch follows the updates that were logged before {@link #updates} existed. */
        FLUSHING,
        /** The scans read only the checkpoint, which must have every event and update from before. */
        CHECKPOINTING,
        SCANNING_UPDATES,
        BACKFILLING
    }

    private final ShardContext context;
    private final RaftReplica raft;
    private final PartitionState state;
    private final PartitionStorage storage;
    private final Checkpointer checkpointer;
    private final ArrayDeque<BackfillBatch> scannedBatches = new ArrayDeque<>();
    private Phase phase = Phase.IDLE;
    private long schemaRevision;
    private int streamId;
    private long requiredCheckpointIndex;
    private long retryNanos;

    /** Null unless a backfilled aggregate reads a mutable field. */
    private @Nullable UpdatedEvents updates;

    /** The batch that continues the scanned ones, or null. */
    private @Nullable BackfillBatch unscannedBatch;

    private @Nullable BackfillBatch lastQueuedBatch;
    private int queuedCount;
    private boolean isScanning;

    /** Whether the scanned batches may not continue the replicated progress. */
    private boolean hasFailed;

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

    /** Must precede the command of each write, because it may update a stored event. */
    void observeWrite(PendingWrite write) {
        if (updates != null && !(write.prepared instanceof BackfillBatch)) {
            for (int index = 0; index < write.keys.length; index++) {
                byte[] value = write.stored[index];
                if (value != null) {
                    updates.addRecord(write.keys[index], value);
                }
            }
        }
    }

    /** Starts what is due, and returns the next deadline. Must not be called while the schema is changing. */
    long poll(Consumer<PendingWrite> writeQueue, long nowNanos) {
        boolean hasNewSchema = schemaRevision != state.getSchema().getRevision();
        if (phase == Phase.IDLE && !hasNewSchema) {
            return Instants.NO_DEADLINE;
        }
        if (hasFailed || hasNewSchema) {
            if (isScanning || queuedCount > 0) {
                return Instants.NO_DEADLINE;
            }
            // A batch selects its events for the columns of the version at which it was created.
            phase = hasNewSchema ? Phase.STARTING : phase;
            schemaRevision = state.getSchema().getRevision();
            retryNanos = hasFailed ? nowNanos + RETRY_DELAY_NANOS : nowNanos;
            scannedBatches.clear();
            unscannedBatch = null;
            lastQueuedBatch = null;
            hasFailed = false;
        }
        if (nowNanos < retryNanos) {
            return retryNanos;
        }
        return switch (phase) {
            case IDLE -> Instants.NO_DEADLINE;
            case STARTING -> startStream(nowNanos);
            case FLUSHING -> flushWrites(writeQueue, nowNanos);
            case CHECKPOINTING -> awaitCheckpoint(nowNanos);
            case SCANNING_UPDATES -> scanUpdates(nowNanos);
            case BACKFILLING -> continueBackfill(writeQueue, nowNanos);
        };
    }

    private long startStream(long nowNanos) {
        BackfillBatch batch = state.findBackfillBatch();
        updates = batch == null ? null : batch.createUpdateFilter();
        if (batch == null) {
            phase = Phase.IDLE;
            return Instants.NO_DEADLINE;
        }
        streamId = batch.getStreamId();
        lastQueuedBatch = null;
        if (updates == null) {
            requestCheckpoint();
        } else {
            phase = Phase.FLUSHING;
        }
        return nowNanos;
    }

    private long flushWrites(Consumer<PendingWrite> writeQueue, long nowNanos) {
        if (lastQueuedBatch == null) {
            queueBatch(Objects.requireNonNull(state.findBackfillBatch()).createEmptyBatch(), writeQueue);
        }
        if (queuedCount > 0) {
            return Instants.NO_DEADLINE;
        }
        if (!hasFailed) {
            requestCheckpoint();
        }
        return nowNanos;
    }

    private void requestCheckpoint() {
        phase = Phase.CHECKPOINTING;
        requiredCheckpointIndex = raft.getAppliedIndex();
        checkpointer.requestCheckpoint();
    }

    private long awaitCheckpoint(long nowNanos) {
        if (checkpointer.getCheckpointIndex() < requiredCheckpointIndex) {
            return Instants.NO_DEADLINE;
        }
        phase = updates == null ? Phase.BACKFILLING : Phase.SCANNING_UPDATES;
        return nowNanos;
    }

    private long scanUpdates(long nowNanos) {
        if (isScanning) {
            return Instants.NO_DEADLINE;
        }
        if (!context.backfillPacer().isStepDue(nowNanos)) {
            return context.backfillPacer().getNextStepNanos();
        }
        UpdatedEvents.Scan scan = Objects.requireNonNull(updates).createScan();
        startScan(scan, () -> {
            long cost = scan.getPassedCount() / UPDATE_SCAN_COST_DIVISOR;
            context.backfillPacer().chargeEvents(cost, context.host().getMonotonicNanos());
            phase = scan.isLast() ? Phase.BACKFILLING : phase;
        });
        return Instants.NO_DEADLINE;
    }

    private long continueBackfill(Consumer<PendingWrite> writeQueue, long nowNanos) {
        if (isShortOfResources()) {
            return nowNanos + RETRY_DELAY_NANOS;
        }
        if (unscannedBatch == null && scannedBatches.isEmpty() && queuedCount == 0 && !isScanning) {
            BackfillBatch first = state.findBackfillBatch();
            if (first == null || first.getStreamId() != streamId) {
                return startStream(nowNanos);
            }
            unscannedBatch = first.withLookupsOf(updates);
        }
        if (unscannedBatch != null && scannedBatches.size() < MIN_SCANNED_BATCH_COUNT) {
            var scan = new BackfillScan(unscannedBatch);
            unscannedBatch = null;
            startScan(scan, () -> {
                scannedBatches.addAll(scan.getBatches());
                unscannedBatch = scan.getBatches().getLast().findNextBatch();
            });
        }
        // A batch that waits for its lookups must not be overtaken, because only the next one in order takes effect.
        while (!scannedBatches.isEmpty()
                && queuedCount < MAX_QUEUED_BATCH_COUNT
                && (lastQueuedBatch == null || !lastQueuedBatch.awaitsLookups())) {
            if (!context.backfillPacer().isStepDue(nowNanos)) {
                return context.backfillPacer().getNextStepNanos();
            }
            context.backfillPacer().chargeEvents(scannedBatches.getFirst().estimateCost(), nowNanos);
            queueBatch(scannedBatches.remove(), writeQueue);
        }
        return Instants.NO_DEADLINE;
    }

    private void startScan(RecordScan scan, Runnable completion) {
        isScanning = true;
        storage.scanRecords(scan, isComplete -> {
            isScanning = false;
            hasFailed |= !isComplete;
            if (isComplete) {
                completion.run();
            }
        });
    }

    private void queueBatch(BackfillBatch batch, Consumer<PendingWrite> writeQueue) {
        queuedCount++;
        lastQueuedBatch = batch;
        ClientSession session = () -> {
            queuedCount--;
            hasFailed |= !batch.isLoggedWhole();
            return new ByteWriter();
        };
        writeQueue.accept(new PendingWrite(new Request(session, 0, Long.MAX_VALUE), batch, 0, true));
    }

    private boolean isShortOfResources() {
        return context.host().getResourceShortage() != null
                || context.host().isNearMemoryBudget()
                || checkpointer.isBehind()
                || state.getOutboxBytes() > MAX_OUTBOX_BYTES;
    }
}
