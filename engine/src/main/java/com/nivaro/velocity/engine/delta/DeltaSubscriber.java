package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.delta.DeltaRun;
import com.nivaro.velocity.processor.delta.RunEntry;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The receiving side of a shard: it subscribes to every source for all destinations here, starts the rounds that reads
 * ask for, passes announcements to the destinations, and reports what those have applied.
 */
final class DeltaSubscriber {
    /** While rounds follow each other closely, only the first after this time selects the source nodes and subscribes. */
    private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final ShardContext context;
    private final SourceProofs proofs;
    private final SourceNodes sourceNodes;
    private final List<DeltaDestination> destinations = new ArrayList<>();
    private final @Nullable DeltaDestination[] destinationsByPartition;
    private final DeltaAnnouncement announcement = new DeltaAnnouncement();
    private final ByteReader items = new ByteReader();
    private final RunEntry entry = new RunEntry();
    private final ByteReader encodedRun = new ByteReader();
    private final DeltaRun run = new DeltaRun();

    /** The sources whose announcements have had a gap since their last summary, or whose lost offsets it lacked. */
    private final BitSet summarySources = new BitSet();

    /** The sources of which an announcement has been recorded for the current {@link #id}. */
    private final BitSet knownSources = new BitSet();

    private long id;
    private long nextRenewalNanos;
    private long nextReportNanos;

    DeltaSubscriber(ShardContext context, SourceProofs proofs, SourceNodes sourceNodes, long firstId, long nowNanos) {
        id = firstId;
        this.context = context;
        this.proofs = proofs;
        this.sourceNodes = sourceNodes;
        destinationsByPartition = new DeltaDestination[proofs.getSourceCount()];
        nextReportNanos = nowNanos;
    }

    /** The new destination lacks all earlier notices, so the shard starts again as another subscriber. */
    void addDestination(DeltaDestination destination) {
        knownSources.stream().forEach(this::resetSource);
        knownSources.clear();
        summarySources.clear();
        id++;
        destinations.add(destination);
        destinationsByPartition[destination.partition] = destination;
        requestRenewal();
    }

    void removeDestination(DeltaDestination destination) {
        destinations.remove(destination);
        destinationsByPartition[destination.partition] = null;
        requestRenewal();
    }

    void requestRenewal() {
        nextRenewalNanos = Long.MIN_VALUE;
        proofs.requestRound();
    }

    /** Sends what is due, and returns the next deadline. */
    long poll(long nowNanos) {
        if (destinations.isEmpty()) {
            return Instants.NO_DEADLINE;
        }
        long intervalNanos = DeltaIntervals.getRoundNanos(context.getLayout());
        if (nowNanos >= proofs.getNextRoundNanos(intervalNanos)) {
            startRound(nowNanos);
        }
        if (nowNanos >= nextReportNanos) {
            nextReportNanos = Instants.getNextMultiple(nowNanos, DeltaIntervals.getTrimNanos(context.getLayout()));
            sourceNodes
                    .getSourcesByNode()
                    .forEach((nodeId, sources) -> sources.stream().forEach(source -> sendReport(nodeId, source)));
        }
        return Math.min(proofs.getNextRoundNanos(intervalNanos), nextReportNanos);
    }

    void receiveAnnouncements(int fromNodeId, ByteReader body, long nowNanos) {
        if (body.readLong() != id) {
            return;
        }
        long commonRound = proofs.getCommonRound();
        while (body.hasRemaining()) {
            announcement.read(context, body, items);
            int source = announcement.source;
            if (announcement.provenRound != Instants.NEVER) {
                sourceNodes.recordProof(source, fromNodeId, announcement.provenRound, nowNanos);
            }
            if (proofs.isContradictedBy(announcement)) {
                resetSource(source);
                commonRound = Instants.NEVER;
            }
            if (announcement.endOffset >= proofs.getAnnouncedOffset(source)) {
                sourceNodes.recordSender(source, fromNodeId, nowNanos);
            }
            knownSources.set(source);
            receiveItems(commonRound, nowNanos);
            if (announcement.startOffset <= proofs.getAnnouncedOffset(source)) {
                proofs.recordAnnouncement(announcement);
                if (announcement.startOffset == 0) {
                    summarySources.clear(source);
                }
            } else if (!summarySources.get(source)) {
                summarySources.set(source);
                requestRenewal();
            }
        }
    }

    private void receiveItems(long commonRound, long nowNanos) {
        while (items.hasRemaining()) {
            int partition = entry.read(items).getDestination();
            if (partition >= destinationsByPartition.length
                    || (entry.hasRun() && run.read(entry.wrapRun(encodedRun)).getSource() != announcement.source)) {
                throw new MalformedDataException("the announcement of source=%s has an invalid item for destination=%s"
                        .formatted(announcement.source, partition));
            }
            DeltaDestination destination = destinationsByPartition[partition];
            if (destination == null) {
                continue;
            }
            destination.notices.addNotice(announcement.source, entry, commonRound);
            DeltaReceiver receiver = destination.receiver;
            if (receiver != null) {
                if (entry.hasRun()) {
                    receiver.receiveRun(run, announcement.schemaVersion, nowNanos);
                    context.pollSchedule().requestPoll(partition);
                }
                receiver.recordNotice(announcement.source, entry.getLastSequence());
            }
        }
    }

    private void resetSource(int source) {
        for (DeltaDestination destination : destinations) {
            destination.notices.removeSource(source);
            if (destination.receiver != null) {
                destination.receiver.forgetNotices(source);
            }
        }
        proofs.resetSource(source);
    }

    private void startRound(long round) {
        proofs.startRound(round);
        if (round < nextRenewalNanos) {
            for (int nodeId : sourceNodes.getSourcesByNode().keySet()) {
                sendRequest(nodeId, new RoundRequest(id, round, null));
            }
            return;
        }
        nextRenewalNanos = round + RENEWAL_INTERVAL_NANOS;
        sourceNodes.selectSourceNodes(round);
        summarySources.or(proofs.getSourcesWithUnknownLoss());
        BitSet partitions = new BitSet();
        BitSet ownedPartitions = new BitSet();
        for (DeltaDestination destination : destinations) {
            partitions.set(destination.partition);
            ownedPartitions.set(destination.partition, destination.receiver != null);
        }
        sourceNodes.getSourcesByNode().forEach((nodeId, sources) -> {
            var subscription = new RoundRequest.Subscription(partitions, ownedPartitions, sources, summarySources);
            sendRequest(nodeId, new RoundRequest(id, round, subscription));
        });
    }

    private void sendRequest(int nodeId, RoundRequest request) {
        context.messenger().broadcastMessage(PeerMessageType.ROUND_REQUEST, nodeId, request::write);
    }

    private void sendReport(int nodeId, int source) {
        ByteWriter body = context.messenger().beginMessage(PeerMessageType.DELIVERED_DELTAS, nodeId, source);
        for (DeltaDestination destination : destinations) {
            OutboxTrimmer.writeDelivery(destination.partition, destination.state.getDeliveredSequence(source), body);
        }
        context.messenger().endMessage();
    }
}
