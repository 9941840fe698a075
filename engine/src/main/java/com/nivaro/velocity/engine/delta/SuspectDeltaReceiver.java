package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.delta.Inbox;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** On an owner, logs that a diverged source may have changed the totals of secondary keys, and confirms that once it is applied. */
public final class SuspectDeltaReceiver {
    private record Report(int nodeId, int source, long id) {}

    private final ShardContext context;
    private final int partition;
    private final RaftReplica raft;
    private final Set<Report> newReports = new LinkedHashSet<>();
    private final Set<Report> loggedReports = new LinkedHashSet<>();
    private long loggedIndex;
    private long loggedEpoch;

    public SuspectDeltaReceiver(ShardContext context, int partition, RaftReplica raft) {
        this.context = context;
        this.partition = partition;
        this.raft = raft;
    }

    /** Consumes a {@link PeerMessageType#SUSPECT_DELTAS}. */
    public void receiveReport(int fromNodeId, ByteReader body) {
        Report report = new Report(fromNodeId, context.readPartition(body), body.readLong());
        if (raft.isOwner() && !loggedReports.contains(report)) {
            newReports.add(report);
        }
    }

    /** {@code log} is null unless the replica is a ready owner. A report that is dropped here is repeated by its sender. */
    public void poll(@Nullable CommandLog log, long nowNanos) {
        if (newReports.isEmpty() && loggedReports.isEmpty()) {
            return;
        }
        if (log == null || (!loggedReports.isEmpty() && raft.getEpoch() != loggedEpoch)) {
            newReports.clear();
            loggedReports.clear();
        } else if (loggedReports.isEmpty() && raft.canPropose() && !log.isSteppingTime()) {
            // The command joins the open entry.
            loggedIndex = raft.getLastIndex() + 1;
            loggedEpoch = raft.getEpoch();
            log.addInternalCommand(Inbox::writeInexactCommand, nowNanos);
            loggedReports.addAll(newReports);
            newReports.clear();
        } else if (raft.getAppliedIndex() >= loggedIndex) {
            loggedReports.forEach(this::sendConfirmation);
            loggedReports.clear();
        }
    }

    private void sendConfirmation(Report report) {
        context.messenger()
                .beginMessage(PeerMessageType.SUSPECT_DELTAS_LOGGED, report.nodeId(), report.source())
                .writeVarLong(partition)
                .writeLong(report.id());
        context.messenger().endMessage();
    }
}
