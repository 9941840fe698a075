package com.nivaro.velocity.client.internal.routing;

import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.client.internal.connection.Connection;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.UnroutedRequest;
import org.jspecify.annotations.Nullable;

/**
 * One request frame and the future of its answer. The caller's thread sets it up; after {@code Submitter#submit}, the
 * fields belong to the I/O thread.
 *
 * <p>A request has at most one unanswered attempt per candidate connection, so all attempts share one request id.
 */
public final class Request<T> extends ClientFuture<T> {
    public static final int NONE = -1;

    private static final Connection[] NO_CANDIDATES = {};

    /** How a request is routed and retried. */
    public enum Kind {
        /** Goes to the owner, at first through the replica in the client's zone. */
        WRITE,
        /** Goes to any replica, or to {@code pinnedNodeId}. */
        READ,
        /** Goes to {@code pinnedNodeId}, and fails if that node is unreachable. */
        OPERATOR,
        /** Has a clear sensitive value, so it goes to any node, or to {@code pinnedNodeId}, which hashes and routes it. */
        UNROUTED,
        /** Is never sent; completes when the first node has described the cluster. */
        DISCOVERY,
        /** Is never sent; completes when the metadata group has confirmed that the client's schema is current. */
        CONFIRMATION
    }

    /** Decodes the body of a successful response. */
    public interface Decoder<T> {
        T decodeAnswer(ByteReader answer, int partition, int nodeId);
    }

    public final Kind kind;
    final FrameType type;
    final int partition;
    final byte[] body;
    final int bodyLength;
    public final long deadlineNanos;
    public final Decoder<T> decoder;
    /** What has encoded {@code body}, or null if that does not depend on the schema. */
    public @Nullable ClusterMetadata encoder;

    /** Is set if the client has an observer and this request is a whole call. */
    public @Nullable CallTimer timer;

    public int pinnedNodeId = NodeAddress.NO_NODE;

    /** The shard of an operator request that has no partition. */
    public int shardIndex = NONE;

    /** See {@link PartitionRoute#getReadClass}. */
    public int readClass;

    /** Chooses the node that routes an unrouted request. It follows from the key, whose requests so stay in order. */
    public int affinity;

    /** The partition of an unrouted write, once the {@link RollbackDetector} has looked it up. */
    int routedPartition = NONE;

    boolean hasPartitionLookup;

    /** Whether the {@link RollbackDetector} holds back the next attempt. Earlier attempts can be pending. */
    boolean isBlocked;

    long id;

    /** When nodes should give up: early enough for their refusal to arrive before {@code deadlineNanos}. */
    long nodeDeadlineNanos;

    /** Null unless the timeout is short. */
    ConcurrencyLimit.@Nullable Permit permit;

    Connection[] candidates = NO_CANDIDATES;

    /** Bit i is set while {@code candidates[i]} has an unanswered attempt. */
    int pendingMask;

    /** Bit i is set if {@code candidates[i]} has had an attempt since the last back-off. */
    int triedMask;

    /** The follower that has had the last attempt of a write, or null if that went to the owner. */
    @Nullable
    Connection forwarder;

    int firstCandidateIndex = NONE;
    int retryCount;

    /** Whether an attempt that is no longer pending may have been logged. */
    boolean possiblyLogged;

    @Nullable
    VelocityException lastRefusal;

    /** A refusal that stands only if the metadata group confirms {@link #refusedSchemaVersion}. */
    @Nullable
    VelocityException unconfirmedRefusal;

    long refusedSchemaVersion;

    /** False for the client's own requests, which no caller has submitted. */
    boolean isCountedInFlight = true;

    /** When the {@link RequestTable} visits it next. */
    long wakeNanos;

    public Request(Kind kind, FrameType type, int partition, ByteWriter body, long deadlineNanos, Decoder<T> decoder) {
        this.kind = kind;
        this.type = type;
        this.partition = partition;
        this.body = body.getArray();
        bodyLength = body.getSize();
        this.deadlineNanos = deadlineNanos;
        this.decoder = decoder;
    }

    public int getBodyLength() {
        return bodyLength;
    }

    void completeWithAnswer(T answer) {
        stopTimer(null);
        complete(answer);
    }

    /** Any thread may call it while the I/O thread does not use this request. */
    public void completeWithError(VelocityException failure) {
        stopTimer(failure);
        completeExceptionally(failure);
    }

    private void stopTimer(@Nullable VelocityException failure) {
        CallTimer runningTimer = timer;
        if (runningTimer != null) {
            timer = null;
            runningTimer.recordEnd(failure);
        }
    }

    /** Returns the index of {@code connection} in {@code candidates} if it has a pending attempt, or {@link #NONE}. */
    int findPendingIndex(Connection connection) {
        for (int index = 0; index < candidates.length; index++) {
            if (candidates[index] == connection && isPendingAt(index)) {
                return index;
            }
        }
        return NONE;
    }

    /** Adopts the route of a newer map. The answer to an attempt at a connection that has left it is not awaited. */
    void setCandidates(Connection[] newCandidates) {
        int newPendingMask = 0;
        for (int index = 0; pendingMask != 0 && index < newCandidates.length; index++) {
            newPendingMask |= findPendingIndex(newCandidates[index]) == NONE ? 0 : 1 << index;
        }
        possiblyLogged |= Integer.bitCount(newPendingMask) < Integer.bitCount(pendingMask);
        pendingMask = newPendingMask;
        candidates = newCandidates;
    }

    /** Returns whether a node that is not suspected has an unanswered attempt. */
    boolean expectsAnswer() {
        for (int index = 0; pendingMask != 0 && index < candidates.length; index++) {
            if (isPendingAt(index) && !candidates[index].isSuspected()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code follower} responds and has an unanswered attempt, which it passes on to a new owner. */
    boolean isForwardedBy(@Nullable Connection follower) {
        return follower != null && follower.isResponsive() && findPendingIndex(follower) != NONE;
    }

    boolean isPendingAt(int candidateIndex) {
        return (pendingMask & 1 << candidateIndex) != 0;
    }

    boolean wasRefusedWith(ErrorCode code) {
        return lastRefusal != null && lastRefusal.getCode() == code;
    }

    boolean isOutcomeUnknown() {
        return (possiblyLogged || pendingMask != 0) && hasEffect();
    }

    public boolean hasEffect() {
        return partition != UnroutedRequest.PARTITION_LOOKUP && type.hasEffect(body);
    }

    /** Returns whether the call of this request makes one like it for every partition. */
    public boolean isSentToEveryPartition() {
        return type.getTarget() == FrameType.Target.EVERY_PARTITION;
    }

    /** Returns whether a later schema may accept this request, which a node has refused with {@code code}. */
    boolean mayDependOnSchema(ErrorCode code) {
        return code.dependsOnSchema() && code != ErrorCode.FORBIDDEN && type.getTarget() == FrameType.Target.KEY;
    }

    /** Returns whether an attempt other than the one that completed this request may have been logged. */
    public boolean hasUnansweredAttempt() {
        return possiblyLogged || Integer.bitCount(pendingMask) > 1;
    }

    /**
     * Returns the error of a decision that may have bound its idempotency key before {@code cause}, which then must not
     * promise that it bound nothing. A repetition of the call binds nothing, and reports the cause's own code.
     */
    public static VelocityException getErrorAfterBinding(VelocityException cause) {
        return switch (cause.getCode()) {
            case OVERLOADED, NO_QUORUM, IDENTITY_CONFLICT -> cause;
            default ->
                new VelocityException(
                        ErrorCode.NO_QUORUM,
                        "the decision was not executed, but its idempotency key may be bound to its key: "
                                + cause.getMessage());
        };
    }

    /** Returns the error to report when {@code cause} ends this request. */
    VelocityException getFinalError(VelocityException cause) {
        // No retry can settle a write of an erased key, so that code itself leaves earlier attempts open.
        if (isOutcomeUnknown() && !cause.getCode().excludesEveryAttempt() && cause.getCode() != ErrorCode.ERASED) {
            return new VelocityException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    (type.isForwardable()
                                    ? "the write may have taken effect; retry it with the same identity: "
                                    : "the command may have taken effect, or may still; it is safe to repeat: ")
                            + cause.getMessage());
        }
        if (type == FrameType.BIND
                && partition != UnroutedRequest.PARTITION_LOOKUP
                && (possiblyLogged || pendingMask != 0)) {
            return getErrorAfterBinding(cause);
        }
        return switch (cause.getCode()) {
            case POSITION_NOT_REACHED ->
                type.isForwardable()
                        ? new VelocityException(ErrorCode.NO_QUORUM, String.valueOf(cause.getMessage()))
                        : cause;
            case NOT_OWNER, WRONG_SHARD, OUTCOME_UNKNOWN ->
                new VelocityException(ErrorCode.NO_QUORUM, String.valueOf(cause.getMessage()));
            default -> cause;
        };
    }
}
