package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.checkpoint.ReplicaState;
import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.PeerMessenger;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.delta.Outbox;
import com.nivaro.velocity.processor.delta.RunEntry;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A replica, as the source of deltas. Applied deltas are committed and equal on all replicas, so a destination takes
 * them from the one in its own zone. A proof is a linearizable read of the source's offset.
 */
final class DeltaSource {
    /** A replica that has missed an accepted data loss holds deltas of events that no longer exist. */
    private static final long MAX_STALENESS_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_MESSAGE_BYTES = 256 * 1024;

    final int partition;
    final List<SubscriptionProgress> subscriptions = new ArrayList<>();

    private final PeerMessenger messenger;

    private final RaftReplica raft;
    private final ReplicaState replicaState;
    private final DeltaAnnouncement announcement = new DeltaAnnouncement();

    /** The offset and the confirmed round when announcements were last written. */
    private long publishedOffset = -1;

    private long publishedRaftRound;

    DeltaSource(PeerMessenger messenger, int partition, RaftReplica raft, ReplicaState replicaState) {

        this.messenger = messenger;
        this.partition = partition;
        this.raft = raft;
        this.replicaState = replicaState;
    }

    boolean canSendDeltas(long nowNanos) {
        return raft.getFreshInstantNanos() > nowNanos - MAX_STALENESS_NANOS
                && replicaState.getQuarantineReason() == null;
    }

    /** Returns the number of a round of replication that starts after this call. */
    long requestRaftRound() {
        return raft.requestFreshnessRound();
    }

    /** Adds an announcement for each subscriber that has something to learn. */
    void writeAnnouncements(Subscriber[][] subscribersByDestination, long nowNanos) {
        PartitionState state = replicaState.getState();
        if (state.getOffset() == publishedOffset && raft.getConfirmedRound() == publishedRaftRound) {
            return;
        }
        publishedOffset = state.getOffset();
        publishedRaftRound = raft.getConfirmedRound();
        // Until its first command, a new timeline has not told the destinations what was lost, and must prove nothing.
        if (replicaState.getQuarantineReason() == null
                && Timelines.getOffsetGap(state.getEpoch(), raft.getEpoch()) == 0) {
            announcement.source = partition;
            announcement.endOffset = publishedOffset;
            announcement.schemaVersion = state.getSchema().getRevision();
            boolean canSendDeltas = canSendDeltas(nowNanos);
            for (SubscriptionProgress progress : subscriptions) {
                beginAnnouncement(progress, state.getOutbox(), canSendDeltas);
            }
        }
        writeRuns(state.getOutbox().takeNewRuns(new ByteReader()), subscribersByDestination);
    }

    private void beginAnnouncement(SubscriptionProgress progress, Outbox outbox, boolean canSendDeltas) {
        Subscriber subscriber = progress.subscriber;
        if (!messenger.isWritable(subscriber.nodeId)) {
            return;
        }
        announcement.provenRound = progress.takeProvenRound(publishedRaftRound);
        if (announcement.provenRound == Instants.NEVER && (!canSendDeltas || progress.sentOffset == publishedOffset)) {
            return;
        }
        subscriber.takesRuns = canSendDeltas && progress.sentOffset == outbox.getNewRunsOffset();
        announcement.startOffset = subscriber.takesRuns ? progress.sentOffset : 0;
        long gapEnd = replicaState.getState().getLineage().getEpochs().getFirstOffset();
        boolean hasLostOffsets = announcement.startOffset < gapEnd
                || (announcement.startOffset == 0 && Timelines.getBaseOffset(publishedOffset) > 0);
        announcement.lostOffsets = hasLostOffsets ? replicaState.getState().getLostOffsets() : null;
        subscriber.itemsPrefixOffset = announcement.writeHeader(subscriber.announcements);
        progress.sentOffset = publishedOffset;
        if (!subscriber.takesRuns) {
            subscriber.destinations.stream()
                    .filter(destination -> outbox.getLastSequence(destination) > 0)
                    .forEach(destination -> RunEntry.writeSummaryNotice(
                            destination, outbox.getLastSequence(destination), subscriber.announcements));
            subscriber.announcements.endLengthPrefix(subscriber.itemsPrefixOffset);
        }
    }

    private void writeRuns(ByteReader entries, Subscriber[][] subscribersByDestination) {
        RunEntry entry = new RunEntry();
        while (entries.hasRemaining()) {
            int destination = entry.read(entries).getDestination();
            for (Subscriber subscriber : subscribersByDestination[destination]) {
                if (subscriber.takesRuns) {
                    entry.write(subscriber.ownedDestinations.get(destination), subscriber.announcements);
                }
            }
        }
        for (SubscriptionProgress progress : subscriptions) {
            Subscriber subscriber = progress.subscriber;
            if (subscriber.takesRuns) {
                subscriber.takesRuns = false;
                subscriber.announcements.endLengthPrefix(subscriber.itemsPrefixOffset);
            }
            if (subscriber.announcements.getSize() > MAX_MESSAGE_BYTES) {
                subscriber.sendAnnouncements(messenger);
            }
        }
    }
}
