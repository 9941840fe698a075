package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.ArrayDeque;

/** Answers {@link SourceProofRounds} for one source replica. A proof is a linearizable read of its outbox numbers. */
final class SourceProofResponder {
    private static final int MAX_WAITING_REQUESTS = 4096;

    private record WaitingRequest(int nodeId, SourceProofMessages.Request message, long requiredRaftRound) {}

    private final ShardContext context;
    private final int partition;
    private final RaftReplica raft;
    private final DeltaSender deltaSender;
    private final OutboxTrimmer trimmer;
    private final ArrayDeque<WaitingRequest> requests = new ArrayDeque<>();

    SourceProofResponder(
            ShardContext context, int partition, RaftReplica raft, DeltaSender deltaSender, OutboxTrimmer trimmer) {
        this.context = context;
        this.partition = partition;
        this.raft = raft;
        this.deltaSender = deltaSender;
        this.trimmer = trimmer;
    }

    void receiveRequest(int fromNodeId, ByteReader body, long nowNanos) {
        SourceProofMessages.Request message = SourceProofMessages.readRequest(context, body);
        for (int index = 0; index < message.getDestinationCount(); index++) {
            int destination = message.getDestination(index);
            raft.recordReachedEpoch(Timelines.getFirstEpoch(message.getDeliveredSequence(index)));
            trimmer.recordDelivery(destination, message.getDeliveredSequence(index));
            if (message.getLoggedSequence(index) != SourceProofMessages.NOT_SUBSCRIBED) {
                deltaSender.renewSubscription(destination, fromNodeId, message.getLoggedSequence(index), nowNanos);
            } else {
                deltaSender.cancelSubscription(destination, fromNodeId);
            }
        }
        if (requests.size() == MAX_WAITING_REQUESTS) {
            requests.remove();
        }
        requests.add(new WaitingRequest(fromNodeId, message, raft.requestFreshnessRound()));
    }

    void sendProofs(PartitionState state) {
        while (!requests.isEmpty() && requests.getFirst().requiredRaftRound() <= raft.getConfirmedRound()) {
            WaitingRequest request = requests.remove();
            ByteWriter body = context.messenger()
                    .beginMessage(
                            PeerMessageType.SOURCE_PROOF,
                            request.nodeId(),
                            request.message().getDestination(0));
            SourceProofMessages.writeProof(body, request.message(), partition, state);
            context.messenger().endMessage();
        }
    }
}
