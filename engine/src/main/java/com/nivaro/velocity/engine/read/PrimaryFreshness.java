package com.nivaro.velocity.engine.read;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.raft.RaftReplica;

/** The freshness of state that only the partition's own commands change: primary keys and records. */
public record PrimaryFreshness(int ownPartition, RaftReplica raft, PartitionState state) implements Freshness {
    @Override
    public long requestRound() {
        return raft.requestFreshnessRound();
    }

    @Override
    public long getProvenRound() {
        return raft.getConfirmedRound();
    }

    @Override
    public boolean isConfirmed(long round, char keyFingerprint) {
        return raft.getConfirmedRound() >= round;
    }

    @Override
    public long getFreshInstantNanos() {
        return raft.getFreshInstantNanos();
    }

    @Override
    public boolean reflectsPosition(int partition, long offset) {
        return partition != ownPartition || state.getOffset() >= offset;
    }

    @Override
    public boolean hasLostPosition(int partition, long offset) {
        return partition == ownPartition && state.hasLostOffset(offset);
    }
}
