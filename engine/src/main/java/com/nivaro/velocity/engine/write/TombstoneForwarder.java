package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.request.PreparedErasure;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.state.TombstoneForwarding;
import com.nivaro.velocity.protocol.upgrade.Feature;

/** Logs the commands of {@link TombstoneForwarding}, during one epoch of an owner. */
final class TombstoneForwarder {
    private final ShardHost host;
    private final PartitionState state;
    private final EntryProposer proposer;

    /** The value of {@link TombstoneForwarding#getAppliedCount} once every logged command is applied. */
    private long loggedCount;

    TombstoneForwarder(ShardHost host, PartitionState state, EntryProposer proposer) {
        this.host = host;
        this.state = state;
        this.proposer = proposer;
        loggedCount = state.getTombstoneForwarding().getAppliedCount();
    }

    /** Must get each write before it is logged, so that the command of an erasure sends its own tombstone. */
    void prepareWrite(PreparedWrite write, long nowNanos) {
        if (write instanceof PreparedErasure erasure && isActive()) {
            TombstoneForwarding forwarding = state.getTombstoneForwarding();
            int streamId = erasure.tombstone().streamId();
            if (!forwarding.hasStarted(streamId) && forwarding.needsForwarding(state.getSchema(), streamId)) {
                addCommand(streamId, nowNanos);
            }
        }
    }

    boolean canPropose() {
        return findPendingStream() != TombstoneForwarding.NO_STREAM;
    }

    /** Logs one part of a backlog at a time. */
    void proposeBacklog(long nowNanos) {
        int streamId = findPendingStream();
        if (streamId != TombstoneForwarding.NO_STREAM) {
            addCommand(streamId, nowNanos);
        }
    }

    private int findPendingStream() {
        TombstoneForwarding forwarding = state.getTombstoneForwarding();
        return state.getTombstones().isEmpty()
                        || forwarding.getAppliedCount() < loggedCount
                        || !isActive()
                        || host.getResourceShortage() != null
                ? TombstoneForwarding.NO_STREAM
                : forwarding.findPendingStream(state.getSchema(), state.getTombstones());
    }

    private boolean isActive() {
        return host.getFeatureGate().isActive(Feature.FORWARDED_TOMBSTONES);
    }

    private void addCommand(int streamId, long nowNanos) {
        loggedCount++;
        proposer.addInternalCommand(entry -> TombstoneForwarding.writeCommand(streamId, entry), nowNanos);
    }
}
