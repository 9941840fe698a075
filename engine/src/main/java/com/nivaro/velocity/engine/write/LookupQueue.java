package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.context.Instants;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The writes of one partition that must read the disk. The storage's own queue is shared and knows no deadlines, so it
 * gets only as many writes as it serves within {@link #TARGET_NANOS}. The others wait here, where they can be refused
 * before they cost a read ({@code journal/design/write-admission.md}).
 */
final class LookupQueue {
    /** A batch that takes longer than this is reading the disk, so later writes do not wait for it. */
    private static final long SLOW_BATCH_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final int MAX_RUNNING_BATCHES = 8;
    private static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MIN_RUNNING_LIMIT = 8;
    private static final int INITIAL_RUNNING_LIMIT = 256;
    private static final int MAX_RUNNING_LIMIT = 4096;

    /** Keeps callers with long timeouts from filling the queue beyond the timeouts of the others. */
    private static final long MAX_DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final String TOO_SLOW = "the owner's disk cannot look up the request's records in time";

    /** Writes that were passed to the storage together. */
    private static final class Batch {
        final List<PendingWrite> writes;
        final long startNanos;

        /** The writes that the storage had by then, including these. */
        final int runningCount;

        Batch(List<PendingWrite> writes, long startNanos, int runningCount) {
            this.writes = writes;
            this.startNanos = startNanos;
            this.runningCount = runningCount;
        }
    }

    private final boolean isBatching;
    private final BiConsumer<List<PendingWrite>, Runnable> reader;
    private final Consumer<PendingWrite> refusalListener;
    private final DrainRate drainRate = new DrainRate();
    private final List<PendingWrite> addedWrites = new ArrayList<>();
    private final ArrayDeque<PendingWrite> waitingWrites = new ArrayDeque<>();
    private final ArrayDeque<Batch> runningBatches = new ArrayDeque<>();
    private final List<Batch> finishedBatches = new ArrayList<>();
    private int runningCount;
    private int runningLimit = INITIAL_RUNNING_LIMIT;

    /**
     * {@code reader} starts the lookup of a batch, and runs its second argument at the end. Unless {@code isBatching},
     * each write is a batch. {@code refusalListener} gets the writes that have been given a {@code lookupFailure}.
     */
    LookupQueue(
            boolean isBatching,
            BiConsumer<List<PendingWrite>, Runnable> reader,
            Consumer<PendingWrite> refusalListener) {
        this.isBatching = isBatching;
        this.reader = reader;
        this.refusalListener = refusalListener;
    }

    void addWrite(PendingWrite write) {
        addedWrites.add(write);
    }

    /** Admits the added writes, starts the batches that are due, and returns the next deadline. */
    long poll(long nowNanos) {
        if (addedWrites.isEmpty() && waitingWrites.isEmpty() && finishedBatches.isEmpty()) {
            return Instants.NO_DEADLINE;
        }
        finishedBatches.forEach(batch -> adjustLimit(batch, nowNanos - batch.startNanos));
        finishedBatches.clear();
        admitAddedWrites(nowNanos);
        long deadlineNanos = startBatches(nowNanos);
        drainRate.update(!waitingWrites.isEmpty(), nowNanos);
        return deadlineNanos;
    }

    /** Returns for how long the oldest write has waited for the disk, or 0. */
    long getWaitNanos(long nowNanos) {
        PendingWrite oldest = runningBatches.isEmpty()
                ? waitingWrites.peek()
                : runningBatches.getFirst().writes.getFirst();
        return oldest == null ? 0 : nowNanos - oldest.lookupStartNanos;
    }

    void forEachWrite(Consumer<PendingWrite> action) {
        runningBatches.forEach(batch -> batch.writes.forEach(action));
        waitingWrites.forEach(action);
        addedWrites.forEach(action);
    }

    private void adjustLimit(Batch batch, long latencyNanos) {
        long limit;
        if (latencyNanos > TARGET_NANOS) {
            limit = Math.min(runningLimit, batch.runningCount * TARGET_NANOS / latencyNanos);
        } else if (waitingWrites.isEmpty()) {
            limit = runningLimit + 1L;
        } else {
            limit = runningLimit + (latencyNanos < TARGET_NANOS / 2 ? (long) batch.writes.size() : 1);
        }
        runningLimit = Math.clamp(limit, MIN_RUNNING_LIMIT, MAX_RUNNING_LIMIT);
    }

    private void admitAddedWrites(long nowNanos) {
        for (PendingWrite write : addedWrites) {
            write.lookupStartNanos = nowNanos;
            long drainNanos = drainRate.estimateNanos(waitingWrites.size());
            if (drainNanos > MAX_DRAIN_NANOS
                    || (drainNanos > 0 && nowNanos + 2 * drainNanos > write.request.deadlineNanos())) {
                refuseWrite(write);
            } else {
                waitingWrites.add(write);
            }
        }
        addedWrites.clear();
    }

    private long startBatches(long nowNanos) {
        while (!waitingWrites.isEmpty() && runningCount < runningLimit) {
            if (isBatching && runningBatches.size() == MAX_RUNNING_BATCHES) {
                break;
            }
            if (isBatching
                    && !runningBatches.isEmpty()
                    && nowNanos < runningBatches.getLast().startNanos + SLOW_BATCH_NANOS) {
                return runningBatches.getLast().startNanos + SLOW_BATCH_NANOS;
            }
            List<PendingWrite> writes = takeWrites(isBatching ? runningLimit - runningCount : 1, nowNanos);
            if (!writes.isEmpty()) {
                runningCount += writes.size();
                Batch batch = new Batch(writes, nowNanos, runningCount);
                runningBatches.add(batch);
                reader.accept(writes, () -> finishBatch(batch));
            }
        }
        return Instants.NO_DEADLINE;
    }

    private List<PendingWrite> takeWrites(int maxCount, long nowNanos) {
        List<PendingWrite> writes = new ArrayList<>(Math.min(maxCount, waitingWrites.size()));
        while (writes.size() < maxCount && !waitingWrites.isEmpty()) {
            PendingWrite write = waitingWrites.remove();
            write.delaysOthers = waitingWrites.size() >= maxCount - writes.size();
            if (write.tryStartWork(nowNanos)) {
                writes.add(write);
            } else {
                refuseWrite(write);
            }
        }
        return writes;
    }

    private void finishBatch(Batch batch) {
        runningBatches.remove(batch);
        runningCount -= batch.writes.size();
        drainRate.recordDrained(batch.writes.size());
        finishedBatches.add(batch);
    }

    private void refuseWrite(PendingWrite write) {
        write.lookupFailure = TOO_SLOW;
        refusalListener.accept(write);
    }
}
