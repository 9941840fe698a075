package com.nivaro.velocity.engine;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.NodeAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Forwards an owner's committed deltas to the owners of their partitions, and trims those that are committed there. */
final class DeltaSender {
    /** Deltas wait for at most this long under load, so that one message carries several. */
    private static final long SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long ACKNOWLEDGEMENT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long RELAY_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long TRIM_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_BATCH_BYTES = 32 * 1024;
    private static final int MAX_UNACKNOWLEDGED_DELTAS = 16_384;

    /** The progress of one destination partition. */
    private static final class Destination {
        int nodeId;
        long sentSequence;
        long lastProgressNanos;
        long resumeNanos;

        /** After a timeout, batches go through a follower until this instant before the owner is tried again. */
        long relayUntilNanos;

        /** After a failure, one batch is outstanding at a time until the destination accepts it. */
        boolean probing;
    }

    private final ShardContext context;
    private final PartitionState state;
    private final EntryProposer proposer;
    private final Destination[] destinations;

    /** By destination. Apart from {@link Destination}, so that a scan reads only those with unacknowledged deltas. */
    private final long[] acknowledgedSequences;

    private long nextSendNanos;
    private long nextTrimNanos;
    private long scannedOffset = -1;
    private boolean allAcknowledged;
    private boolean trimPending;

    DeltaSender(ShardContext context, PartitionState state, EntryProposer proposer, long nowNanos) {
        this.context = context;
        this.state = state;
        this.proposer = proposer;
        destinations = new Destination[context.getLayout().getPartitionCount()];
        acknowledgedSequences = new long[destinations.length];
        for (int partition = 0; partition < destinations.length; partition++) {
            Destination destination = new Destination();
            destination.nodeId =
                    context.getLayout().getPreferredOwner(partition).id();
            destination.sentSequence = state.getTrimmedSequence(partition);
            acknowledgedSequences[partition] = destination.sentSequence;
            destination.resumeNanos = nowNanos;
            destination.relayUntilNanos = nowNanos;
            destinations[partition] = destination;
        }
        nextSendNanos = nowNanos;
        nextTrimNanos = nowNanos;
    }

    void receiveAcknowledgement(int fromNodeId, DeltaAcknowledgement acknowledgement, long nowNanos) {
        int partition = acknowledgement.destination();
        Destination destination = destinations[partition];
        // A deposed owner can hear of deltas that it has not applied.
        long delivered = Math.min(acknowledgement.deliveredSequence(), state.getLastDeltaSequence(partition));
        if (delivered > acknowledgedSequences[partition]) {
            acknowledgedSequences[partition] = delivered;
            destination.sentSequence = Math.max(destination.sentSequence, delivered);
            destination.lastProgressNanos = nowNanos;
            destination.probing = false;
            trimPending = true;
        }
        if (fromNodeId != destination.nodeId) {
            return;
        }
        int ownerNodeId = acknowledgement.ownerNodeId();
        boolean ownerReachable = ownerNodeId == destination.nodeId
                || (nowNanos >= destination.relayUntilNanos
                        && context.getLayout().findNode(ownerNodeId) != null
                        && context.messenger().isWritable(ownerNodeId));
        if (acknowledgement.refused()) {
            rewind(partition, ownerReachable ? ownerNodeId : findNextHolder(partition), nowNanos);
        } else if (ownerReachable && ownerNodeId != destination.nodeId) {
            // Sending again keeps new batches from overtaking the relayed ones.
            rewind(partition, ownerNodeId, nowNanos);
        }
    }

    void proposeTrim(long nowNanos) {
        if (trimPending && nowNanos >= nextTrimNanos) {
            proposer.addInternalCommand(entry -> state.writeTrimCommand(acknowledgedSequences, entry), nowNanos);
            trimPending = false;
            nextTrimNanos = nowNanos + TRIM_INTERVAL_NANOS;
        }
    }

    /** Sends what is due, and returns the next deadline. */
    long poll(long nowNanos) {
        if (allAcknowledged && scannedOffset == state.getOffset()) {
            return Shard.NO_DEADLINE;
        }
        if (nowNanos >= nextSendNanos) {
            scannedOffset = state.getOffset();
            allAcknowledged = true;
            for (int partition = 0; partition < destinations.length; partition++) {
                long lastSequence = state.getLastDeltaSequence(partition);
                if (acknowledgedSequences[partition] < lastSequence) {
                    allAcknowledged = false;
                    sendDeltas(partition, lastSequence, nowNanos);
                }
            }
            nextSendNanos = Shard.getNextMultiple(nowNanos, SEND_INTERVAL_NANOS);
        }
        return nextSendNanos;
    }

    private void sendDeltas(int partition, long lastSequence, long nowNanos) {
        Destination destination = destinations[partition];
        long unacknowledgedCount = destination.sentSequence - acknowledgedSequences[partition];
        if (nowNanos < destination.resumeNanos) {
            return;
        }
        if (unacknowledgedCount == 0) {
            destination.lastProgressNanos = nowNanos;
        }
        int nodeId = destination.nodeId;
        if (!context.messenger().isWritable(nodeId)) {
            rewind(partition, findNextHolder(partition), nowNanos);
        } else if (nowNanos - destination.lastProgressNanos > ACKNOWLEDGEMENT_TIMEOUT_NANOS) {
            destination.relayUntilNanos = nowNanos + RELAY_PERIOD_NANOS;
            rewind(partition, findNextHolder(partition), nowNanos);
        } else if (destination.sentSequence < lastSequence
                && unacknowledgedCount < (destination.probing ? 1 : MAX_UNACKNOWLEDGED_DELTAS)) {
            ByteWriter body = context.messenger().beginMessage(PeerMessageType.DELTA_BATCH, nodeId, partition);
            destination.sentSequence =
                    state.writeDeltaBatch(partition, destination.sentSequence, MAX_BATCH_BYTES, body);
            context.messenger().endMessage();
        }
    }

    /** Returns the replica after the one in use, or the first if that one has left the map. */
    private int findNextHolder(int partition) {
        List<NodeAddress> holders = context.getLayout().getHolders(partition);
        int index = holders.stream().map(NodeAddress::id).toList().indexOf(destinations[partition].nodeId);
        return holders.get((index + 1) % holders.size()).id();
    }

    private void rewind(int partition, int nodeId, long nowNanos) {
        Destination destination = destinations[partition];
        destination.nodeId = nodeId;
        destination.sentSequence = acknowledgedSequences[partition];
        destination.resumeNanos = nowNanos + RETRY_DELAY_NANOS;
        destination.probing = true;
    }
}
