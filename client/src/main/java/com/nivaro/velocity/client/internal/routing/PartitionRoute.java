package com.nivaro.velocity.client.internal.routing;

import com.nivaro.velocity.client.internal.connection.Connection;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Chooses among the replicas of one partition, identified by their index. Confined to the I/O thread. */
public final class PartitionRoute {
    private static final int BOUNDED_STALE = 1;
    private static final int MIN_POSITION = 2;
    private static final int SECONDARY_KEY = 4;

    /** The class of the reads that scan the history, whatever their bounds. */
    public static final int HISTORY_READ_CLASS = 8;

    private static final long LAG_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int READ_CLASS_COUNT = 9;
    private static final int TIMEOUT_CLASS_COUNT = computeTimeoutClass(ConcurrencyLimit.MAX_TIMEOUT_NANOS) + 1;
    private static final int REPLICA_COUNT = ClusterLayout.ZONE_COUNT;
    private static final long NOT_LAGGING = Long.MIN_VALUE;
    private static final int MAX_RETRIES_AT_FORMER_OWNER = 3;

    /** In the order of {@link ClusterLayout#getHolders}, so the current replicas, which serve reads, come first. */
    private Connection[] connections = {};

    private final int localIndex;
    private final ForwardingRamp forwardingRamp = new ForwardingRamp(MonotonicClock.nanoTime());

    /** By read class and replica: when to probe a lagging replica next. */
    private final long[] probeNanos = new long[READ_CLASS_COUNT * REPLICA_COUNT];

    /** By read class, then for appends and for other writes: requests that wait for one thing do not limit the others. */
    private final @Nullable ConcurrencyLimit[] limits =
            new ConcurrencyLimit[(READ_CLASS_COUNT + 2) * TIMEOUT_CLASS_COUNT];

    private final AnswerWindow answerWindow = new AnswerWindow();
    private int ownerIndex = Request.NONE;
    private long ownerEpoch = -1;

    PartitionRoute(int localIndex) {
        this.localIndex = localIndex;
        Arrays.fill(probeNanos, NOT_LAGGING);
    }

    /** Groups reads by what they wait for: a replica that is too slow for one class can still serve another. */
    public static int getReadClass(boolean boundedStale, boolean hasMinPosition, boolean secondaryKey) {
        return (boundedStale ? BOUNDED_STALE : 0)
                | (hasMinPosition ? MIN_POSITION : 0)
                | (secondaryKey ? SECONDARY_KEY : 0);
    }

    /** Returns a time that a healthy replica rarely needs. A secondary key may wait for a second commit and proofs. */
    static long getHedgeDelayNanos(int readClass) {
        if (readClass == HISTORY_READ_CLASS) {
            return TimeUnit.MILLISECONDS.toNanos(500);
        }
        boolean isSecondary = (readClass & SECONDARY_KEY) != 0;
        if (isSecondary && (readClass & BOUNDED_STALE) == 0) {
            return TimeUnit.MILLISECONDS.toNanos(25);
        }
        return TimeUnit.MILLISECONDS.toNanos(isSecondary && (readClass & MIN_POSITION) != 0 ? 10 : 8);
    }

    /** A timeout says nothing about requests with twice its time, which can be those of another caller of the HTTP API. */
    ConcurrencyLimit getLimit(Request<?> request, long timeoutNanos, long nowNanos) {
        int requestClass = request.kind == Request.Kind.READ
                ? request.readClass
                : READ_CLASS_COUNT + (request.type == FrameType.APPEND ? 0 : 1);
        int index = requestClass * TIMEOUT_CLASS_COUNT + computeTimeoutClass(timeoutNanos);
        ConcurrencyLimit limit = limits[index];
        if (limit == null) {
            limit = new ConcurrencyLimit(nowNanos);
            limits[index] = limit;
        }
        return limit;
    }

    /** Returns 0 below about 1 ms, and one more for each doubling. */
    private static int computeTimeoutClass(long timeoutNanos) {
        return Long.SIZE - Long.numberOfLeadingZeros(timeoutNanos >> 20);
    }

    AnswerWindow getAnswerWindow() {
        return answerWindow;
    }

    /** Returns an array that never changes, so that requests can keep it. */
    Connection[] getConnections() {
        return connections;
    }

    void setConnections(Connection[] newConnections) {
        if (!Arrays.equals(connections, newConnections)) {
            int ownerNodeId = ownerIndex == Request.NONE ? NodeAddress.NO_NODE : connections[ownerIndex].getNodeId();
            if (connections.length > 0
                    && connections[localIndex].getNodeId() != newConnections[localIndex].getNodeId()) {
                forwardingRamp.recordMove(MonotonicClock.nanoTime());
            }
            connections = newConnections;
            ownerIndex = findIndex(ownerNodeId);
        }
    }

    /** Returns the replica whose zone is {@code zoneOffset} after the client's. */
    Connection getReplicaAfterLocal(int zoneOffset) {
        return connections[(localIndex + zoneOffset) % REPLICA_COUNT];
    }

    int findIndex(int nodeId) {
        for (int index = 0; index < connections.length; index++) {
            if (connections[index].getNodeId() == nodeId) {
                return index;
            }
        }
        return Request.NONE;
    }

    /** Records a claim of ownership, and returns whether it is newer than the previous one. */
    boolean updateOwner(int nodeId, long epoch) {
        int index = findIndex(nodeId);
        if (index == Request.NONE || epoch <= ownerEpoch) {
            return false;
        }
        ownerIndex = index;
        ownerEpoch = epoch;
        return true;
    }

    /** Sends writes straight to the owner for a while, if the replica at {@code index} is the one that forwards them. */
    void recordWriteFailure(int index, long nowNanos) {
        if (index == localIndex) {
            forwardingRamp.recordFailure(nowNanos);
        }
    }

    /** Returns the connection to this zone's replica, unless that is the owner or is not responding. */
    @Nullable
    Connection findForwarder() {
        return localIndex != ownerIndex && connections[localIndex].isResponsive() ? connections[localIndex] : null;
    }

    boolean isFollower(int index) {
        return ownerIndex != Request.NONE && index != ownerIndex;
    }

    /** Returns the one replica whose node both others suspect. A node that is cut off suspects both others itself. */
    @Nullable
    Connection findSuspect() {
        Connection suspect = null;
        for (int index = 0; index < Math.min(connections.length, REPLICA_COUNT); index++) {
            int nodeId = connections[index].getNodeId();
            if (connections[(index + 1) % REPLICA_COUNT].suspectsNode(nodeId)
                    && connections[(index + 2) % REPLICA_COUNT].suspectsNode(nodeId)) {
                if (suspect != null) {
                    return null;
                }
                suspect = connections[index];
            }
        }
        return suspect;
    }

    /**
     * Returns this zone's replica for a first attempt, because it answers a round trip sooner than a remote owner.
     * Otherwise returns the owner; or each replica in turn if it is unknown, unreachable or keeps denying its ownership.
     */
    int chooseWriteIndex(Request<?> request, long nowNanos) {
        if (connections[localIndex].isFailing()) {
            forwardingRamp.recordFailure(nowNanos);
        }
        if (request.triedMask == 0
                && request.type.isForwardable()
                && ThreadLocalRandom.current().nextDouble() < forwardingRamp.getShare(nowNanos)
                && connections[localIndex].isResponsive()
                && !canBypassStall(nowNanos)) {
            return localIndex;
        }
        if (ownerIndex != Request.NONE && connections[ownerIndex].isUnreachable() && request.type.isForwardable()) {
            for (int step = 0; step < REPLICA_COUNT; step++) {
                int index = (localIndex + request.retryCount + step) % REPLICA_COUNT;
                if (connections[index].isResponsive()) {
                    return index;
                }
            }
        }
        boolean denied =
                request.retryCount > MAX_RETRIES_AT_FORMER_OWNER && request.wasRefusedWith(ErrorCode.NOT_OWNER);
        return ownerIndex == Request.NONE || denied
                ? (request.partition + request.retryCount) % connections.length
                : ownerIndex;
    }

    /** Returns the best writable replica outside {@code excludedMask}, or {@link Request#NONE}. */
    int chooseReadIndex(int readClass, int excludedMask, long nowNanos) {
        int bestIndex = Request.NONE;
        int bestRank = Integer.MAX_VALUE;
        for (int index = 0; index < REPLICA_COUNT; index++) {
            int rank = (connections[index].isSuspected() ? 12 : 0)
                    + (isLagging(readClass, index) ? 6 : 0)
                    + (connections[index].isStalled(nowNanos) ? 3 : 0)
                    + (index == localIndex ? 0 : index == ownerIndex ? 1 : 2);
            if (rank < bestRank && (excludedMask & 1 << index) == 0 && connections[index].isWritable()) {
                bestIndex = index;
                bestRank = rank;
            }
        }
        return bestIndex;
    }

    /** Returns a lagging replica that should get a copy of a new read now, or {@link Request#NONE}. */
    int pollProbeIndex(int readClass, long nowNanos) {
        for (int index = 0; index < REPLICA_COUNT; index++) {
            if (isLagging(readClass, index)
                    && probeNanos[readClass * REPLICA_COUNT + index] <= nowNanos
                    && connections[index].isWritable()
                    && !connections[index].isSuspected()) {
                probeNanos[readClass * REPLICA_COUNT + index] = nowNanos + LAG_PROBE_INTERVAL_NANOS;
                return index;
            }
        }
        return Request.NONE;
    }

    /** A replica lags from when another one overtakes it until it is the first to answer a read. */
    void recordReadAnswer(int readClass, int firstIndex, int answeringIndex) {
        probeNanos[readClass * REPLICA_COUNT + answeringIndex] = NOT_LAGGING;
        if (firstIndex != answeringIndex && !isLagging(readClass, firstIndex)) {
            probeNanos[readClass * REPLICA_COUNT + firstIndex] = MonotonicClock.nanoTime() + LAG_PROBE_INTERVAL_NANOS;
        }
    }

    /** A node that comes back is behind, and would hold more reads than the hedge budget can move away. */
    void recordDisconnection(Connection connection) {
        int index = Arrays.asList(connections).indexOf(connection);
        recordWriteFailure(index, MonotonicClock.nanoTime());
        if (index >= 0 && index < REPLICA_COUNT) {
            for (int readClass = 0; readClass < READ_CLASS_COUNT; readClass++) {
                probeNanos[readClass * REPLICA_COUNT + index] = MonotonicClock.nanoTime();
            }
        }
    }

    /** A write that has not been sent can go to the owner instead, at no risk of a duplicate. */
    private boolean canBypassStall(long nowNanos) {
        return connections[localIndex].isStalled(nowNanos)
                && ownerIndex != Request.NONE
                && connections[ownerIndex].isResponsive()
                && !connections[ownerIndex].isStalled(nowNanos);
    }

    private boolean isLagging(int readClass, int index) {
        return probeNanos[readClass * REPLICA_COUNT + index] != NOT_LAGGING;
    }
}
