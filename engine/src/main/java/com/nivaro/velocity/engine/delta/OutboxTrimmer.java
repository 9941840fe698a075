package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.delta.Outbox;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.stream.IntStream;

/**
 * Collects what destinations have committed of a partition's deltas. A follower passes that to its owner, which logs a
 * command that trims the outbox. Both repeat until the command is applied.
 */
final class OutboxTrimmer {
    private final ShardContext context;
    private final int partition;
    private final RaftReplica raft;

    /** By destination. */
    private final long[] deliveredSequences;

    OutboxTrimmer(ShardContext context, int partition, RaftReplica raft) {
        this.context = context;
        this.partition = partition;
        this.raft = raft;
        deliveredSequences = new long[context.getLayout().getPartitionCount()];
    }

    /** Adds one destination to the body of a {@link PeerMessageType#DELIVERED_DELTAS}. */
    static void writeDelivery(int destination, long deliveredSequence, ByteWriter body) {
        if (deliveredSequence > 0) {
            body.writeVarLong(destination).writeVarLong(deliveredSequence);
        }
    }

    void receiveDeliveries(ByteReader body) {
        long highestSequence = 0;
        while (body.hasRemaining()) {
            int destination = context.readPartition(body);
            deliveredSequences[destination] = Math.max(deliveredSequences[destination], body.readCounter());
            highestSequence = Math.max(highestSequence, deliveredSequences[destination]);
        }
        raft.recordReachedEpoch(Timelines.getFirstEpoch(highestSequence));
    }

    void proposeTrim(Outbox outbox, CommandLog log, long nowNanos) {
        if (canTrim(outbox)) {
            log.addInternalCommand(entry -> outbox.writeTrimCommand(deliveredSequences, entry), nowNanos);
        }
    }

    void sendDeliveries(Outbox outbox, int ownerNodeId) {
        if (canTrim(outbox)) {
            ByteWriter body =
                    context.messenger().beginMessage(PeerMessageType.DELIVERED_DELTAS, ownerNodeId, partition);
            for (int destination = 0; destination < deliveredSequences.length; destination++) {
                writeDelivery(destination, deliveredSequences[destination], body);
            }
            context.messenger().endMessage();
        }
    }

    /** A destination can be ahead of this replica, because another one has supplied it. */
    private boolean canTrim(Outbox outbox) {
        return IntStream.range(0, deliveredSequences.length)
                .anyMatch(destination -> Math.min(deliveredSequences[destination], outbox.getLastSequence(destination))
                        > outbox.getTrimmedSequence(destination));
    }
}
