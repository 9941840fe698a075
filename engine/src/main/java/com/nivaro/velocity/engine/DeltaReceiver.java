package com.nivaro.velocity.engine;

import com.nivaro.velocity.processor.DeltaBatchHeader;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.NodeAddress;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Logs the deltas that reach an owner, in order per source, and acknowledges them once they are applied. */
final class DeltaReceiver {
    /** Acknowledgements only trim outboxes and detect loss; no request waits for one. */
    private static final long ACKNOWLEDGEMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final ShardContext context;
    private final int partition;
    private final PartitionState state;
    private final EntryProposer proposer;

    /** By source: the last delta that is applied or in an entry of this epoch. */
    private final long[] loggedSequences;

    /** By source: the node that waits for an acknowledgement, if any. */
    private final int[] senderNodeIds;

    private long nextAcknowledgementNanos;

    DeltaReceiver(ShardContext context, int partition, PartitionState state, EntryProposer proposer, long nowNanos) {
        this.context = context;
        this.partition = partition;
        this.state = state;
        this.proposer = proposer;
        loggedSequences = new long[context.getLayout().getPartitionCount()];
        Arrays.setAll(loggedSequences, state::getDeliveredSequence);
        senderNodeIds = new int[loggedSequences.length];
        nextAcknowledgementNanos = nowNanos;
    }

    /** Logs what is new in {@code batch}. Returns false if earlier deltas are missing. */
    boolean receiveBatch(int fromNodeId, DeltaBatchHeader header, ByteReader batch, long nowNanos) {
        int source = header.source();
        if (header.previousSequence() > loggedSequences[source]) {
            return false;
        }
        if (header.lastSequence() > loggedSequences[source]) {
            proposer.addInternalCommand(entry -> state.writeDeliverCommand(batch, entry), nowNanos);
            loggedSequences[source] = header.lastSequence();
        }
        senderNodeIds[source] = fromNodeId;
        return true;
    }

    /**
     * Gives up the deltas that {@code source} has trimmed but that are not logged here. A source trims only what this
     * partition has committed, so there are none unless an operator has accepted the loss of committed entries.
     */
    void skipLostDeltas(int source, long trimmedSequence, long nowNanos) {
        if (trimmedSequence > loggedSequences[source]) {
            proposer.addInternalCommand(entry -> state.writeSkipCommand(source, trimmedSequence, entry), nowNanos);
            loggedSequences[source] = trimmedSequence;
        }
    }

    /** Sends the acknowledgements that are due, and returns the next deadline. */
    long poll(long nowNanos) {
        if (nowNanos >= nextAcknowledgementNanos) {
            nextAcknowledgementNanos = Shard.getNextMultiple(nowNanos, ACKNOWLEDGEMENT_INTERVAL_NANOS);
            for (int source = 0; source < senderNodeIds.length; source++) {
                if (senderNodeIds[source] != NodeAddress.NO_NODE) {
                    long delivered = state.getDeliveredSequence(source);
                    new DeltaAcknowledgement(
                                    partition,
                                    delivered,
                                    false,
                                    context.config().nodeId())
                            .send(context.messenger(), senderNodeIds[source], source);
                    if (delivered == loggedSequences[source]) {
                        senderNodeIds[source] = NodeAddress.NO_NODE;
                    }
                }
            }
        }
        return nextAcknowledgementNanos;
    }
}
