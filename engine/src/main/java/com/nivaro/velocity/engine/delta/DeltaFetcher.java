package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.PeerMessenger;
import com.nivaro.velocity.engine.host.BackgroundWork;
import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.processor.delta.Outbox;
import com.nivaro.velocity.protocol.NodeAddress;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the deltas that a shard's owners know of but lack: after a lost message, a change of owner or an outage. It
 * asks for one batch per pair of partitions at a time, takes the pairs in turn with the short lags first, and limits
 * the rate, so that a backlog delays neither requests nor other sources.
 */
final class DeltaFetcher {
    private static final int MAX_CREDIT_BYTES = 2 * Outbox.BLOCK_BYTES;
    private static final int TYPICAL_DELTA_BYTES = 32;
    private static final int MAX_FULLY_COUNTED_BYTES = 128;
    private static final int LARGE_DELTA_DIVISOR = 16;

    /** A request costs its source a scan of its log, so even small ones are limited to 64 at a time. */
    private static final int MIN_RESERVED_DELTAS = 32;

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A sender can be unable to read its spilled deltas. After this many timeouts, the next zone's replica is asked. */
    private static final int MAX_TIMEOUT_COUNT = 10;

    /** What one owner lacks of one source. */
    static final class Lag {
        private final DeltaReceiver receiver;
        private final int source;
        private long announcedSequence;
        private boolean isQueued;
        private int timeoutCount;

        /** How often another replica was chosen since the owner last lacked nothing. */
        private int failoverCount;

        private @Nullable Attempt attempt;

        Lag(DeltaReceiver receiver, int source) {
            this.receiver = receiver;
            this.source = source;
        }

        void cancel() {
            announcedSequence = 0;
        }

        private int estimateBatchBytes() {
            long deltaCount = announcedSequence - receiver.getLoggedSequence(source);
            return deltaCount <= 0
                    ? 0
                    : Math.clamp(deltaCount, MIN_RESERVED_DELTAS, Outbox.BLOCK_BYTES / TYPICAL_DELTA_BYTES)
                            * TYPICAL_DELTA_BYTES;
        }
    }

    private record Attempt(Lag lag, int reservedBytes, long retryNanos) {}

    private final PeerMessenger messenger;
    private final SourceNodes sourceNodes;
    private final ShardHost host;
    private final ArrayDeque<Lag> shortLags = new ArrayDeque<>();
    private final ArrayDeque<Lag> longLags = new ArrayDeque<>();
    private final ArrayDeque<Attempt> attempts = new ArrayDeque<>();
    private double nanosPerByte = 1e9 / BackgroundWork.DELTA_FETCH.initialRate;
    private long creditBytes;
    private long reservedBytes;
    private long creditNanos;

    DeltaFetcher(PeerMessenger messenger, SourceNodes sourceNodes, ShardHost host, long nowNanos) {
        this.host = host;
        this.messenger = messenger;
        this.sourceNodes = sourceNodes;
        creditNanos = nowNanos;
    }

    void recordLag(Lag lag, long announcedSequence) {
        if (lag.failoverCount > 0 && lag.estimateBatchBytes() == 0) {
            lag.failoverCount = 0;
        }
        lag.announcedSequence = Math.max(lag.announcedSequence, announcedSequence);
        if (!lag.isQueued && lag.attempt == null) {
            enqueueLag(lag);
        }
    }

    /** Raises the limit by deltas that were dropped on arrival, so that a backlog shrinks at any rate of traffic. */
    void addCredit(long byteCount) {
        creditBytes = Math.min(creditBytes + byteCount, MAX_CREDIT_BYTES);
    }

    /** The work of a batch follows its {@code deltaCount}, so the bytes of large strings count only in part. */
    void recordProgress(Lag lag, int batchBytes, long deltaCount) {
        creditBytes -= Math.min(batchBytes, deltaCount * MAX_FULLY_COUNTED_BYTES + batchBytes / LARGE_DELTA_DIVISOR);
        lag.timeoutCount = 0;
        if (lag.attempt != null) {
            endAttempt(lag.attempt);
        }
    }

    /** Sends the requests that are due, and returns the next deadline. */
    long poll(long nowNanos) {
        addCredit((long) (Math.max(0, nowNanos - creditNanos) / nanosPerByte));
        creditNanos = nowNanos;
        while (!attempts.isEmpty() && attempts.getFirst().retryNanos <= nowNanos) {
            Attempt attempt = attempts.remove();
            if (attempt.equals(attempt.lag.attempt)) {
                if (++attempt.lag.timeoutCount == MAX_TIMEOUT_COUNT) {
                    attempt.lag.timeoutCount = 0;
                    attempt.lag.failoverCount++;
                }
                endAttempt(attempt);
            }
        }
        long deadline = Instants.NO_DEADLINE;
        while (!shortLags.isEmpty() || !longLags.isEmpty()) {
            if (creditBytes <= reservedBytes) {
                nanosPerByte = 1e9 / host.acquireRate(BackgroundWork.DELTA_FETCH, true);
                deadline = nowNanos + (long) ((Outbox.BLOCK_BYTES / 4 + reservedBytes - creditBytes) * nanosPerByte);
                break;
            }
            startAttempt(shortLags.isEmpty() ? longLags.remove() : shortLags.remove(), nowNanos);
        }
        return attempts.isEmpty() ? deadline : Math.min(deadline, attempts.getFirst().retryNanos);
    }

    private void enqueueLag(Lag lag) {
        int batchBytes = lag.estimateBatchBytes();
        lag.isQueued = batchBytes > 0;
        if (lag.isQueued) {
            (batchBytes < Outbox.BLOCK_BYTES ? shortLags : longLags).add(lag);
        }
    }

    /** An attempt that cannot be sent only waits for its retry. */
    private void startAttempt(Lag lag, long nowNanos) {
        lag.isQueued = false;
        int batchBytes = lag.estimateBatchBytes();
        if (batchBytes == 0) {
            return;
        }
        int nodeId = sourceNodes.findSender(lag.source, nowNanos);
        if (nodeId != NodeAddress.NO_NODE && lag.failoverCount > 0) {
            nodeId = sourceNodes.getReplicaNodeId(lag.source, lag.failoverCount);
        }
        boolean canSend = nodeId != NodeAddress.NO_NODE && messenger.isWritable(nodeId) && lag.receiver.canLog();
        if (canSend) {
            long loggedSequence = lag.receiver.getLoggedSequence(lag.source);
            BatchResponder.sendRequest(messenger, nodeId, lag.source, lag.receiver.partition, loggedSequence);
        }
        lag.attempt = new Attempt(lag, canSend ? batchBytes : 0, nowNanos + RETRY_DELAY_NANOS);
        reservedBytes += lag.attempt.reservedBytes;
        attempts.add(lag.attempt);
    }

    private void endAttempt(Attempt attempt) {
        reservedBytes -= attempt.reservedBytes;
        attempt.lag.attempt = null;
        enqueueLag(attempt.lag);
    }
}
