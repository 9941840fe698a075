package com.nivaro.velocity.raft.context;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.upgrade.FeatureGate;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.raft.log.LogPosition;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The effects of a {@code RaftReplica}. Every call is on the replica's thread, and none may block. */
public interface RaftHost {
    /** Returns the buffer for the body of one message, which may be lost, duplicated or reordered. */
    ByteWriter beginMessage(int nodeId);

    void endMessage(int nodeId);

    /** Reports that {@code RaftReplica#poll} may have work before the deadline that it has last returned. */
    default void requestPoll() {}

    /** Returns false while the link is down or its buffer is full. The replica then sends no entries. */
    boolean isWritable(int nodeId);

    /** Returns whether this node has recently had input from {@code nodeId}. Ownership moves to a node that hears all. */
    default boolean isReachable(int nodeId) {
        return true;
    }

    /** Returns whether {@code nodeId} has left a heartbeat unanswered for much longer than usual. */
    default boolean isSuspected(int nodeId) {
        return false;
    }

    /** Returns the same on all replicas, and true for half of the groups, so that a failed node has two successors. */
    default boolean reversesSuccessors() {
        return false;
    }

    /** Returns whether {@code nodeId} is known to be running, although its messages may be far behind. */
    default boolean hasRecentInput(int nodeId) {
        return false;
    }

    /** Returns the number of partitions from which the owner needs input, and of which this node reaches no current replica. */
    default int getUnreachableSourceCount() {
        return 0;
    }

    /** Returns whether this node would refuse writes as the owner. Ownership moves to a node that would not. */
    default boolean isShortOfResources() {
        return false;
    }

    /** Returns whether any replica of this node is catching up. Ownership does not return to the node meanwhile. */
    default boolean isNodeCatchingUp() {
        return false;
    }

    /** Returns whether this replica, which is far behind, may apply one more entry in this poll. {@link #endCatchUpStep} follows it. */
    default boolean tryBeginCatchUpStep(boolean isVoter) {
        return true;
    }

    default void endCatchUpStep() {}

    /** Returns the share of the last seconds in which this replica's thread was kept from running. */
    default int getStallPercent() {
        return 0;
    }

    /** Returns for how long the oldest write of this owner has been waiting for a read of stored records, or 0. */
    default long getLookupWaitNanos(long nowNanos) {
        return 0;
    }

    /** Returns how much longer than the configured delay this group waits before it returns to its preferred owner. */
    default long getFailbackOffsetNanos() {
        return 0;
    }

    /** Applies a committed entry, in index order. Its commands start at {@code offset} in {@code payload}. */
    void applyEntry(long index, long epoch, byte[] payload, int offset);

    /** Returns a payload that the owner appends as the last entry of its epoch, just before it steps down, or null. */
    default byte @Nullable [] createStepDownEntry() {
        return null;
    }

    /**
     * Reports the owner, or {@code NO_NODE} if it is unknown. Called before any apply that follows a loss of
     * ownership.
     */
    void onOwnerChanged(int ownerNodeId, long epoch);

    /**
     * Starts to copy a checkpoint at or after {@code RaftReplica#getMinimumFetchIndex}. The host answers with exactly one {@code
     * RaftReplica#installCheckpoint} or {@code RaftReplica#onCheckpointFetchFailed}; nothing is applied in between.
     */
    void fetchCheckpoint(int sourceNodeId);

    /**
     * Saves the checkpoint and the durable entries from {@code firstIndex} to {@code end} where the replica never changes
     * them. {@code callback} gets whether that has succeeded.
     */
    void saveReplica(long firstIndex, LogPosition end, Consumer<Boolean> callback);

    /** Returns whether the stored checkpoint is damaged or has diverged, until {@link #fetchCheckpoint} has replaced it. */
    default boolean hasDamagedCheckpoint() {
        return false;
    }

    /**
     * Returns whether the stored checkpoint could not be loaded, until {@link #fetchCheckpoint} has replaced it. The
     * replica then replicates and votes, but applies and proposes nothing. It implies {@link #hasDamagedCheckpoint}.
     */
    default boolean isStateMissing() {
        return false;
    }

    /** Returns whether applying more would exhaust the memory. It must be false once this replica has proposed an entry in its epoch. */
    default boolean isApplyBlocked() {
        return false;
    }

    /** Reports that a peer may soon copy a checkpoint from this replica, and needs one of everything applied so far. */
    default void onCheckpointNeeded() {}

    /** Tells the replica which features it may use in messages and records. */
    default FeatureGate getFeatureGate() {
        return FeatureRange.CURRENT_BUILD::supportsLevel;
    }
}
