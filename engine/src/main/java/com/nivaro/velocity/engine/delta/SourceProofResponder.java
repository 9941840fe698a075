package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.ArrayDeque;

/** Answers {@link SourceProofRounds} for one source replica. A proof is a linearizable read of its outbox numbers. */
final class SourceProofResponder {
    private static final int MAX_WAITING_REQUESTS = 4096;

    /** If a destination lags by more deltas than this, all its reads wait for the earlier ones. */
    private static final int MAX_KEY_FINGERPRINTS = 128;

    private record ProofRequest(
            int nodeId,
            long incarnation,
            long round,
            int[] destinations,
            long[] deliveredSequences,
            long requiredRaftRound) {}

    private final ShardContext context;
    private final int partition;
    private final RaftReplica raft;
    private final DeltaSender deltaSender;
    private final OutboxTrimmer trimmer;
    private final ArrayDeque<ProofRequest> requests = new ArrayDeque<>();

    SourceProofResponder(
            ShardContext context, int partition, RaftReplica raft, DeltaSender deltaSender, OutboxTrimmer trimmer) {
        this.context = context;
        this.partition = partition;
        this.raft = raft;
        this.deltaSender = deltaSender;
        this.trimmer = trimmer;
    }

    void receiveRequest(int fromNodeId, ByteReader body, long nowNanos) {
        long incarnation = body.readLong();
        long round = body.readLong();
        int[] destinations = new int[body.readCount()];
        long[] deliveredSequences = new long[destinations.length];
        for (int index = 0; index < destinations.length; index++) {
            destinations[index] = context.readPartition(body);
            deliveredSequences[index] = body.readVarLong();
            raft.recordReachedEpoch(Timelines.getFirstEpoch(deliveredSequences[index]));
            trimmer.recordDelivery(destinations[index], deliveredSequences[index]);
            if (body.readBoolean()) {
                deltaSender.renewSubscription(destinations[index], fromNodeId, body.readVarLong(), nowNanos);
            } else {
                deltaSender.cancelSubscription(destinations[index], fromNodeId);
            }
        }
        if (destinations.length == 0) {
            throw new MalformedDataException("a source proof request names no destination");
        }
        if (requests.size() == MAX_WAITING_REQUESTS) {
            requests.remove();
        }
        requests.add(new ProofRequest(
                fromNodeId, incarnation, round, destinations, deliveredSequences, raft.requestFreshnessRound()));
    }

    void sendProofs(PartitionState state) {
        while (!requests.isEmpty() && requests.getFirst().requiredRaftRound() <= raft.getConfirmedRound()) {
            ProofRequest request = requests.remove();
            ByteWriter body = context.messenger()
                    .beginMessage(PeerMessageType.SOURCE_PROOF, request.nodeId(), request.destinations()[0]);
            body.writeLong(request.incarnation()).writeLong(request.round());
            body.writeVarLong(partition).writeVarLong(state.getOffset());
            for (int index = 0; index < request.destinations().length; index++) {
                int destination = request.destinations()[index];
                body.writeVarLong(destination).writeVarLong(state.getLastDeltaSequence(destination));
                body.writeVarLong(state.getTrimmedSequence(destination));
                state.writeKeyFingerprints(
                        destination, request.deliveredSequences()[index], MAX_KEY_FINGERPRINTS, body);
            }
            context.messenger().endMessage();
        }
    }
}
