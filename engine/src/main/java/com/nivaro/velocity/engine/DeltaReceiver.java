package com.nivaro.velocity.engine;

import com.nivaro.velocity.processor.DeltaBatchHeader;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.ByteReader;
import java.util.Arrays;

/** Logs the deltas that reach an owner, in order per source. */
final class DeltaReceiver {
    private final PartitionState state;
    private final EntryProposer proposer;

    /** By source: the last delta that is applied or in an entry of this epoch. */
    private final long[] loggedSequences;

    DeltaReceiver(ShardContext context, PartitionState state, EntryProposer proposer) {
        this.state = state;
        this.proposer = proposer;
        loggedSequences = new long[context.getLayout().getPartitionCount()];
        Arrays.setAll(loggedSequences, state::getDeliveredSequence);
    }

    /** Logs what is new in {@code batch}. Returns false if earlier deltas are missing. */
    boolean receiveBatch(DeltaBatchHeader header, ByteReader batch, long nowNanos) {
        int source = header.source();
        if (header.previousSequence() > loggedSequences[source]) {
            return false;
        }
        if (header.lastSequence() > loggedSequences[source]) {
            proposer.addInternalCommand(entry -> state.writeDeliverCommand(batch, entry), nowNanos);
            loggedSequences[source] = header.lastSequence();
        }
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
}
