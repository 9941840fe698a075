package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.raft.RaftReplica;

/** A replica, as the source of deltas: it streams them, proves how many there are, and trims its outbox. */
public final class DeltaSource {
    private final DeltaSender sender;
    private final OutboxTrimmer trimmer;
    private final SourceProofResponder responder;
    private final OutboxAge outboxAge;

    public DeltaSource(ShardContext context, int partition, RaftReplica raft, long nowNanos) {
        int partitionCount = context.getLayout().getPartitionCount();
        sender = new DeltaSender(context.messenger(), partitionCount, nowNanos);
        trimmer = new OutboxTrimmer(context, partition, nowNanos);
        responder = new SourceProofResponder(context, partition, raft, sender, trimmer);
        outboxAge = new OutboxAge(partitionCount);
    }

    public OutboxTrimmer getTrimmer() {
        return trimmer;
    }

    public OutboxAge getOutboxAge() {
        return outboxAge;
    }

    public void receiveProofRequest(int fromNodeId, ByteReader body, long nowNanos) {
        responder.receiveRequest(fromNodeId, body, nowNanos);
    }

    /** Sends the deltas and proofs that are due, and returns the next deadline. */
    public long poll(PartitionState state, boolean isProvenCurrent, long nowNanos) {
        // A replica that has missed an accepted data loss holds deltas of events that no longer exist.
        long deadline = isProvenCurrent ? sender.poll(state, nowNanos) : Instants.NO_DEADLINE;
        responder.sendProofs(state);
        return deadline;
    }
}
