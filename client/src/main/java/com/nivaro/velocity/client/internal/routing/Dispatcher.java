package com.nivaro.velocity.client.internal.routing;

import com.nivaro.velocity.client.internal.connection.Backoff;
import com.nivaro.velocity.client.internal.connection.Connection;
import com.nivaro.velocity.client.metrics.CallObserver;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.Responses;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Routes, retries, hedges and completes requests. Confined to the I/O thread. */
public final class Dispatcher {
    private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MIN_MARGIN_NANOS = 3 * MILLISECOND;
    private static final long MAX_MARGIN_NANOS = 100 * MILLISECOND;
    private static final long ROUTER_HEDGE_DELAY_NANOS = 500 * MILLISECOND;
    private static final long PERMIT_POLL_NANOS = 2 * MILLISECOND;
    private static final Backoff RETRY_BACKOFF = new Backoff(2, 100);
    private static final Backoff OVERLOAD_BACKOFF = new Backoff(20, 500);
    private static final Backoff HEDGE_BACKOFF = new Backoff(8, 200);

    /** Only new reads refill the hedge budget, so a read that has waited through this many back-offs ignores it. */
    private static final int MAX_HEDGE_DENIAL_COUNT = 8;

    private static final int ALL_REPLICAS_MASK = (1 << ClusterLayout.ZONE_COUNT) - 1;

    private final EventLoop eventLoop;
    private final ConnectionPool pool;
    private final SchemaConfirmer confirmer;
    private final RollbackDetector rollbackDetector;
    private final InFlightLimit inFlight;
    private final AnswerLabeler labeler;
    private final TimeRefusals timeRefusals;
    private final @Nullable CallObserver observer;
    private final RequestTable table = new RequestTable(MonotonicClock.nanoTime());
    private final AttemptBudget hedgeBudget = new AttemptBudget(20, 1_000, MonotonicClock.nanoTime());
    private final AttemptBudget overloadRetryBudget = new AttemptBudget(10_000, 10_000, MonotonicClock.nanoTime());
    private @Nullable ScheduledFuture<?> timer;
    private long timerNanos = Long.MAX_VALUE;

    public Dispatcher(EventLoop eventLoop, ClientOptions options, InFlightLimit inFlight) {
        this.eventLoop = eventLoop;
        this.inFlight = inFlight;
        observer = options.observer();
        labeler = options.labeler();
        timeRefusals = new TimeRefusals(options.handshake());
        pool = new ConnectionPool(this, eventLoop, options);
        confirmer = new SchemaConfirmer(this, eventLoop);
        rollbackDetector = new RollbackDetector(this, eventLoop);
    }

    public static VelocityException createClosedError() {
        return new VelocityException(ErrorCode.CLIENT_CLOSED, "the client is closed");
    }

    /** Returns the retryable form of a refusal that rests on a schema that may be outdated. */
    public static VelocityException createUnconfirmedError(VelocityException refusal) {
        return new VelocityException(
                ErrorCode.NO_QUORUM,
                "no majority of the metadata group has confirmed the schema, under which the request is refused: "
                        + refusal.getMessage());
    }

    public ConnectionPool getPool() {
        return pool;
    }

    RollbackDetector getRollbackDetector() {
        return rollbackDetector;
    }

    public boolean isIdle() {
        return table.getSize() == rollbackDetector.getRequestCount();
    }

    /** See {@link RequestTable#streamUnsynchronized}. */
    public Stream<Request<?>> streamRequests() {
        return table.streamUnsynchronized();
    }

    public void addRequest(Request<?> request, long nowNanos) {
        long timeoutNanos = Math.max(0, request.deadlineNanos - nowNanos);
        long marginNanos = Math.min(Math.max(timeoutNanos / 10, MIN_MARGIN_NANOS), MAX_MARGIN_NANOS);
        request.nodeDeadlineNanos = request.deadlineNanos - Math.min(marginNanos, timeoutNanos / 2);
        overloadRetryBudget.recordRequest(nowNanos);
        if (request.kind == Request.Kind.READ) {
            hedgeBudget.recordRequest(nowNanos);
        }
        if (timeoutNanos <= ConcurrencyLimit.MAX_TIMEOUT_NANOS
                && (request.kind == Request.Kind.WRITE || canTryAnotherReplica(request))) {
            request.permit = pool.getRoute(request.partition).getLimit(request, timeoutNanos, nowNanos)
            .new Permit(nowNanos, timeoutNanos);
        }
        table.add(request);
        if (request.kind == Request.Kind.CONFIRMATION) {
            confirmer.addRequest(request);
        }
        dispatch(request, nowNanos);
    }

    boolean isActive(Request<?> request) {
        return table.find(request.id) == request;
    }

    /** The schema is at least as new as it was when {@code request} began to wait. */
    void onSchemaConfirmed(Request<?> request) {
        VelocityException refusal = request.unconfirmedRefusal;
        request.unconfirmedRefusal = null;
        if (refusal == null) {
            completeRequest(request, Request.NONE, new ByteReader());
        } else if (getSchemaVersion() == request.refusedSchemaVersion) {
            failRequest(request, refusal);
        } else {
            dispatch(request, MonotonicClock.nanoTime());
        }
    }

    void prefetchRequests(long[] ids, int count) {
        table.prefetchRequests(ids, count);
    }

    void onResponse(Connection connection, ByteReader response) {
        Request<?> request = table.find(response.readVarLong());
        int index = request == null ? Request.NONE : request.findPendingIndex(connection);
        if (request == null || index == Request.NONE) {
            return;
        }
        // A response that fails to decode leaves its attempt pending, so closing the socket makes the outcome unknown.
        int status = response.readByte();
        if (status == Responses.STATUS_OK) {
            completeRequest(request, index, response);
            return;
        }
        VelocityException refusal = timeRefusals.translateRefusal(
                request, Responses.readRefusal(status, response), connection.getClockDifferenceMillis());
        if (refusal.getCode().dependsOnSchema() && pool.hasOlderSchema(connection)) {
            refusal = new VelocityException(
                    ErrorCode.POSITION_NOT_REACHED, "the node has an older schema: " + refusal.getMessage());
        }
        PartitionOwner hint = new PartitionOwner(request.partition, response.readVarInt(), response.readVarLong());
        request.pendingMask &= ~(1 << index);
        long nowNanos = MonotonicClock.nanoTime();
        if (request.kind == Request.Kind.WRITE && refusal.getCode().isTransient()) {
            pool.getRoute(request.partition).recordWriteFailure(index, nowNanos);
        }
        if (request.mayDependOnSchema(refusal.getCode()) && !request.isOutcomeUnknown()) {
            confirmRefusal(request, refusal);
        } else {
            handleRefusal(request, refusal, nowNanos);
        }
        pool.updateOwner(hint);
        if (refusal.getCode() == ErrorCode.WRONG_SHARD && pool.isSettledReplica(request.partition, connection)) {
            connection.reconnect("the shard does not hold the partition");
        }
    }

    void onClockDifference(long differenceMillis) {
        timeRefusals.recordDifference(differenceMillis);
    }

    void onDisconnected(Connection connection) {
        long nowNanos = MonotonicClock.nanoTime();
        table.forEach(request -> {
            int index = request.findPendingIndex(connection);
            if (index != Request.NONE) {
                request.pendingMask &= ~(1 << index);
                request.possiblyLogged = true;
                if (request.wasRefusedWith(ErrorCode.NOT_OWNER)) {
                    // That redirect preceded the lost attempt, so it is no sign that the owner denies its ownership.
                    request.lastRefusal = null;
                }
                schedule(request, nowNanos);
            } else if (request.kind == Request.Kind.OPERATOR && request.pendingMask == 0) {
                schedule(request, nowNanos);
            }
        });
    }

    /** Sends the requests that wait at a silent or suspected node to another one. */
    void onUnresponsive(Connection connection) {
        long nowNanos = MonotonicClock.nanoTime();
        table.forEach(request -> {
            if (request.findPendingIndex(connection) != Request.NONE
                    && (request.kind == Request.Kind.WRITE
                            || request.kind == Request.Kind.UNROUTED
                            || (canTryAnotherReplica(request) && !request.expectsAnswer()))) {
                dispatch(request, nowNanos);
            }
        });
    }

    /** Sends the partition's writes to its new owner at once, as the previous one may never answer. Those that wait at
     * {@code forwarder} or another follower stay there, because it still answers them. */
    void onOwnerChanged(int partition, @Nullable Connection forwarder) {
        long nowNanos = MonotonicClock.nanoTime();
        table.forEach(request -> {
            if (request.kind == Request.Kind.WRITE
                    && request.partition == partition
                    && !request.isForwardedBy(forwarder)
                    && !request.isForwardedBy(request.forwarder)) {
                request.retryCount = 0;
                dispatch(request, nowNanos);
            }
        });
    }

    /** Called when a connection becomes ready, or the map changes. */
    void dispatchWaitingRequests() {
        long nowNanos = MonotonicClock.nanoTime();
        table.forEach(request -> {
            if (request.pendingMask == 0 && !request.wasRefusedWith(ErrorCode.OVERLOADED)) {
                dispatch(request, nowNanos);
            }
        });
    }

    /** Sends the writes that have waited for the {@link RollbackDetector}. */
    void dispatchWrites(int partition) {
        long nowNanos = MonotonicClock.nanoTime();
        table.forEach(request -> {
            if (RollbackDetector.getWritePartition(request) == partition && request.isBlocked) {
                dispatch(request, nowNanos);
            }
        });
    }

    /**
     * Continues an unrouted write whose partition is now known. The {@code refusal} of that lookup fails the write, unless an
     * earlier attempt may still be answered.
     */
    void onPartitionLookup(Request<?> write, @Nullable VelocityException refusal) {
        if (!isActive(write) || !write.isBlocked) {
            return;
        }
        if (refusal == null) {
            dispatch(write, MonotonicClock.nanoTime());
        } else if (write.pendingMask == 0) {
            failRequest(write, refusal);
        } else {
            schedule(write, MonotonicClock.nanoTime() + ROUTER_HEDGE_DELAY_NANOS);
        }
    }

    public void close() {
        rollbackDetector.close();
        table.forEach(request -> failRequest(request, createClosedError()));
        pool.close();
    }

    /** Makes the next attempt if one is possible, and leaves {@code request} scheduled or finished. */
    private void dispatch(Request<?> request, long nowNanos) {
        request.isBlocked = false;
        if (request.kind == Request.Kind.DISCOVERY && pool.getMetadata() != null) {
            completeRequest(request, Request.NONE, new ByteReader());
        } else if (pool.getClientRefusal() != null) {
            failRequest(request, pool.getClientRefusal());
        } else if (request.encoder != null && request.encoder != pool.getMetadata()) {
            failRequest(
                    request,
                    new VelocityException(
                            ErrorCode.NO_QUORUM,
                            "accepted data loss has taken the schema version with which the request was encoded"));
        } else if (nowNanos >= request.deadlineNanos) {

            failRequest(request, describeTimeout(request));
        } else if (nowNanos >= request.nodeDeadlineNanos
                || request.kind == Request.Kind.DISCOVERY
                || request.kind == Request.Kind.CONFIRMATION
                || request.unconfirmedRefusal != null) {
            schedule(request, request.deadlineNanos);
        } else if (rollbackDetector.blocksRequest(request)) {
            request.isBlocked = true;
            rollbackDetector.lookUpPartition(request);
            schedule(request, request.deadlineNanos);
        } else if (request.kind == Request.Kind.OPERATOR) {
            dispatchOperatorRequest(request, nowNanos);
        } else if (request.kind == Request.Kind.UNROUTED) {
            dispatchUnrouted(request, nowNanos);
        } else if (request.permit != null && !request.permit.tryAcquire(nowNanos)) {
            waitForPermit(request, request.permit.getWaitEndNanos(), nowNanos);
        } else if (request.kind == Request.Kind.WRITE
                && !getAnswerWindow(request).tryAdmit(request)) {
            schedule(request, request.deadlineNanos);
        } else {
            PartitionRoute route = pool.getRoute(request.partition);
            request.setCandidates(route.getConnections());
            if (request.kind == Request.Kind.WRITE) {
                int index = route.chooseWriteIndex(request, nowNanos);
                request.forwarder =
                        route.isFollower(index) && request.type.isForwardable() ? request.candidates[index] : null;
                dispatchToReplica(request, index, nowNanos);
            } else if (request.pinnedNodeId != NodeAddress.NO_NODE) {
                dispatchToReplica(request, route.findIndex(request.pinnedNodeId), nowNanos);
            } else {
                dispatchRead(request, route, nowNanos);
            }
        }
    }

    private void waitForPermit(Request<?> request, long waitEndNanos, long nowNanos) {
        if (nowNanos < waitEndNanos) {
            schedule(request, Math.min(waitEndNanos, nowNanos + PERMIT_POLL_NANOS));
        } else {
            failRequest(
                    request,
                    new VelocityException(
                            ErrorCode.OVERLOADED,
                            "the request was not sent, because earlier ones to partition " + request.partition
                                    + " have timed out"));
        }
    }

    private void dispatchToReplica(Request<?> request, int index, long nowNanos) {
        if (index == Request.NONE) {
            failRequest(request, createAbsenceError(request));
            return;
        }
        if (!request.isPendingAt(index) && request.candidates[index].isWritable()) {
            sendAttempt(request, index, nowNanos);
        }
        schedule(
                request,
                request.isPendingAt(index)
                        ? request.deadlineNanos
                        : nowNanos + RETRY_BACKOFF.computeDelayNanos(request.retryCount++));
    }

    private void dispatchRead(Request<?> request, PartitionRoute route, long nowNanos) {
        int index = route.chooseReadIndex(request.readClass, request.triedMask | request.pendingMask, nowNanos);
        boolean hedging = request.pendingMask != 0;
        boolean needsBudget = request.expectsAnswer() && request.retryCount < MAX_HEDGE_DENIAL_COUNT;
        if (index == Request.NONE || (needsBudget && !hedgeBudget.tryAcquireAttempt())) {
            request.triedMask = request.pendingMask;
            schedule(
                    request,
                    nowNanos + (hedging ? HEDGE_BACKOFF : RETRY_BACKOFF).computeDelayNanos(request.retryCount++));
            return;
        }
        if (request.firstCandidateIndex == Request.NONE) {
            int probeIndex = route.pollProbeIndex(request.readClass, nowNanos);
            if (probeIndex != Request.NONE && probeIndex != index) {
                sendAttempt(request, probeIndex, nowNanos);
            }
        }
        sendAttempt(request, index, nowNanos);
        schedule(
                request,
                request.pendingMask == ALL_REPLICAS_MASK
                        ? request.deadlineNanos
                        : nowNanos + PartitionRoute.getHedgeDelayNanos(request.readClass));
    }

    /** A node retries for as long as it is given, so a further one is tried only in case the first is cut off. */
    private void dispatchUnrouted(Request<?> request, long nowNanos) {
        if (request.pendingMask == 0) {
            request.setCandidates(pool.chooseRouters(request));
            if (request.candidates.length == 0) {
                failRequest(
                        request,
                        new VelocityException(
                                ErrorCode.INVALID_INPUT,
                                "pinnedNodeId=%s is not in the cluster".formatted(request.pinnedNodeId)));
                return;
            }
            if (request.lastRefusal != null && request.nodeDeadlineNanos - nowNanos < MAX_MARGIN_NANOS) {
                // An attempt that is too short to be refused would turn a known outcome into an unknown one.
                failRequest(request, request.lastRefusal);
                return;
            }
        }
        for (int step = 0; step < request.candidates.length; step++) {
            int index = (request.retryCount + step) % request.candidates.length;
            if (!request.isPendingAt(index) && request.candidates[index].isResponsive()) {
                sendAttempt(request, index, nowNanos);
                break;
            }
        }
        schedule(
                request,
                nowNanos
                        + (request.pendingMask == 0
                                ? RETRY_BACKOFF.computeDelayNanos(request.retryCount++)
                                : ROUTER_HEDGE_DELAY_NANOS));
    }

    private void dispatchOperatorRequest(Request<?> request, long nowNanos) {
        Connection connection = request.shardIndex == Request.NONE
                ? pool.findReplicaConnection(request.partition, request.pinnedNodeId)
                : pool.findShardConnection(request.pinnedNodeId, request.shardIndex);
        if (connection == null) {
            failRequest(request, createAbsenceError(request));
        } else if (connection.hasFailed()) {
            failRequest(
                    request,
                    new VelocityException(
                            ErrorCode.NO_QUORUM,
                            "node %s is unreachable at %s"
                                    .formatted(request.pinnedNodeId, connection.describeState())));
        } else {
            request.setCandidates(new Connection[] {connection});
            dispatchToReplica(request, 0, nowNanos);
        }
    }

    private static VelocityException createAbsenceError(Request<?> request) {
        return new VelocityException(
                ErrorCode.NO_QUORUM,
                "node %s has left the cluster, or no longer holds partition %s"
                        .formatted(request.pinnedNodeId, request.partition));
    }

    private void sendAttempt(Request<?> request, int index, long nowNanos) {
        request.pendingMask |= 1 << index;
        request.triedMask |= 1 << index;
        if (request.firstCandidateIndex == Request.NONE) {
            request.firstCandidateIndex = index;
        } else if (observer != null) {
            // In a task of its own, an observer that throws cannot leave the request half sent.
            eventLoop.execute(() -> observer.recordRetry(request.type.name().toLowerCase(Locale.ROOT)));
        }
        long timeoutMillis = (request.nodeDeadlineNanos - nowNanos + MILLISECOND - 1) / MILLISECOND;
        request.candidates[index].writeRequest(
                request.type, request.id, request.partition, nowNanos, timeoutMillis, request.body, request.bodyLength);
    }

    /** The node may have been cut off or paused during a change of the schema, and this client with it. */
    private void confirmRefusal(Request<?> request, VelocityException refusal) {
        if (request.unconfirmedRefusal == null) {
            request.unconfirmedRefusal = refusal;
            request.refusedSchemaVersion = getSchemaVersion();
            confirmer.addRequest(request);
        }
        schedule(request, request.deadlineNanos);
    }

    private void handleRefusal(Request<?> request, VelocityException refusal, long nowNanos) {
        request.lastRefusal = refusal;
        request.possiblyLogged |= refusal.isOutcomeUnknown();
        boolean overloaded = refusal.getCode() == ErrorCode.OVERLOADED;
        boolean expired = nowNanos >= request.nodeDeadlineNanos;
        boolean resolved = request.pendingMask == 0 && !request.isOutcomeUnknown();
        if (!refusal.getCode().isTransient()
                || request.kind == Request.Kind.OPERATOR
                || (overloaded && resolved && !overloadRetryBudget.tryAcquireAttempt())) {
            failRequest(request, refusal);
        } else if (expired && request.pendingMask == 0) {
            failRequest(request, describeTimeout(request));
        } else if (overloaded) {
            schedule(request, nowNanos + OVERLOAD_BACKOFF.computeDelayNanos(request.retryCount++));
        } else if (canTryAnotherReplica(request)) {
            dispatch(request, nowNanos);
        } else {
            schedule(request, nowNanos + RETRY_BACKOFF.computeDelayNanos(request.retryCount++));
        }
    }

    private long getSchemaVersion() {
        return Objects.requireNonNull(pool.getMetadata()).getSchema().getWireVersion();
    }

    private boolean canTryAnotherReplica(Request<?> request) {
        return request.kind == Request.Kind.READ && request.pinnedNodeId == NodeAddress.NO_NODE;
    }

    private <T> void completeRequest(Request<T> request, int index, ByteReader answer) {
        int nodeId = index == Request.NONE ? NodeAddress.NO_NODE : request.candidates[index].getNodeId();
        if (request.kind == Request.Kind.WRITE) {
            getAnswerWindow(request).recordAnswer(answer.getRemaining());
        }
        T result = request.decoder.decodeAnswer(answer, request.partition, nodeId);
        long differenceMillis = index == Request.NONE ? 0 : request.candidates[index].getClockDifferenceMillis();
        if (differenceMillis != 0) {
            result = labeler.labelAnswer(result, differenceMillis);
        }
        if (canTryAnotherReplica(request) && index < ClusterLayout.ZONE_COUNT) {
            pool.getRoute(request.partition).recordReadAnswer(request.readClass, request.firstCandidateIndex, index);
        }
        if (request.permit != null) {
            request.permit.releaseAfterAnswer(MonotonicClock.nanoTime());
        }
        removeRequest(request);
        request.completeWithAnswer(result);
    }

    private void failRequest(Request<?> request, VelocityException cause) {
        if (request.permit != null) {
            long nowNanos = MonotonicClock.nanoTime();
            request.permit.releaseAfterFailure(nowNanos >= request.nodeDeadlineNanos, nowNanos);
        }
        removeRequest(request);
        request.completeWithError(request.getFinalError(cause));
    }

    private void removeRequest(Request<?> request) {
        table.remove(request);
        if (request.isCountedInFlight) {
            inFlight.release();
        }
        if (request.kind == Request.Kind.WRITE) {
            AnswerWindow window = getAnswerWindow(request);
            window.removeWrite(request);
            for (Request<?> next = window.admitNextWrite(); next != null; next = window.admitNextWrite()) {
                dispatchLater(next);
            }
        }
    }

    /** A task of its own is needed while the caller may be iterating over the table. */
    private void dispatchLater(Request<?> request) {
        eventLoop.execute(() -> {
            if (isActive(request)) {
                dispatch(request, MonotonicClock.nanoTime());
            }
        });
    }

    private AnswerWindow getAnswerWindow(Request<?> request) {
        return pool.getRoute(request.partition).getAnswerWindow();
    }

    private VelocityException describeTimeout(Request<?> request) {
        if (request.unconfirmedRefusal != null) {
            return createUnconfirmedError(request.unconfirmedRefusal);
        }
        if (request.lastRefusal != null && !request.wasRefusedWith(ErrorCode.NOT_OWNER)) {
            return request.lastRefusal;
        }
        boolean discovery = request.kind == Request.Kind.DISCOVERY;
        StringBuilder message = new StringBuilder("no answer before the timeout from ");
        message.append(
                switch (request.kind) {
                    case DISCOVERY, UNROUTED -> "any server";
                    case CONFIRMATION -> "a majority of the metadata group";
                    case OPERATOR -> "node " + request.pinnedNodeId;
                    case WRITE, READ -> "partition " + request.partition;
                });
        if (rollbackDetector.blocksRequest(request)) {
            message.append(", which must first confirm that it has kept this client's acknowledged writes");
        }
        for (Connection connection :
                discovery ? pool.getConnections(NodeAddress.NO_NODE) : Arrays.asList(request.candidates)) {
            if (!connection.isReady()) {
                message.append("; ").append(connection.describeState());
            }
        }
        return new VelocityException(ErrorCode.NO_QUORUM, message.toString());
    }

    private void schedule(Request<?> request, long wakeNanos) {
        startTimer(table.schedule(request, Math.min(wakeNanos, request.deadlineNanos)));
    }

    private void startTimer(long wakeNanos) {
        if (wakeNanos < timerNanos) {
            if (timer != null) {
                timer.cancel(false);
            }
            timerNanos = wakeNanos;
            timer = eventLoop.schedule(
                    this::expireRequests, wakeNanos - MonotonicClock.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private void expireRequests() {
        long nowNanos = MonotonicClock.nanoTime();
        timer = null;
        timerNanos = Long.MIN_VALUE;
        try {
            table.expire(nowNanos, request -> dispatch(request, nowNanos));
        } finally {
            timerNanos = Long.MAX_VALUE;
            if (!table.isEmpty()) {
                startTimer(table.findNextWakeNanos());
            }
        }
    }
}
