package com.nivaro.velocity.engine.read;

import com.nivaro.velocity.engine.delta.PendingNotices;
import com.nivaro.velocity.engine.delta.SourceProofs;
import com.nivaro.velocity.processor.PartitionState;

/** The freshness of secondary keys, which every partition feeds. A round's number is the instant of its start. */
public record SecondaryFreshness(int ownPartition, PartitionState state, SourceProofs proofs, PendingNotices notices)
        implements Freshness {
    @Override
    public long requestRound() {
        return proofs.requestRound();
    }

    @Override
    public long getProvenRound() {
        return proofs.getCommonRound();
    }

    @Override
    public boolean isConfirmed(long round, char keyFingerprint) {
        return notices.isConfirmed(round, keyFingerprint);
    }

    @Override
    public long getFreshInstantNanos() {
        return notices.getConfirmedRound();
    }

    @Override
    public boolean reflectsPosition(int partition, long offset) {
        // An answer for a secondary key names a position in this log, which the outbox numbers do not order.
        return (partition != ownPartition || state.getOffset() >= offset) && notices.reflectsOffset(partition, offset);
    }

    @Override
    public boolean hasLostPosition(int partition, long offset) {
        return partition == ownPartition
                ? state.hasLostOffset(offset)
                : proofs.getLostOffsets(partition).contains(offset);
    }
}
