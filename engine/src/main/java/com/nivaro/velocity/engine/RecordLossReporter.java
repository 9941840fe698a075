package com.nivaro.velocity.engine;

import com.nivaro.velocity.engine.checkpoint.ReplicaState;
import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.delta.CommandLog;
import com.nivaro.velocity.processor.state.RecordLosses;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.upgrade.Feature;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Brings what a replica's storage has found to be lost into the partition's log, through its owner. */
final class RecordLossReporter {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ShardContext context;
    private final int partition;
    private final RaftReplica raft;
    private final ReplicaState replicaState;
    private final Set<String> unloggedFindings = new LinkedHashSet<>();
    private long nextPollNanos = Long.MIN_VALUE;

    RecordLossReporter(ShardContext context, int partition, RaftReplica raft, ReplicaState replicaState) {
        this.context = context;
        this.partition = partition;
        this.raft = raft;
        this.replicaState = replicaState;
    }

    /** Consumes a {@link PeerMessageType#RECORD_LOSS}. */
    void receiveReport(ByteReader body) {
        if (raft.isOwner()) {
            unloggedFindings.add(body.readString());
        }
    }

    /** {@code log} is null unless the replica is a ready owner. A report is repeated until its replica has applied it. */
    void poll(@Nullable CommandLog log, long nowNanos) {
        if (nowNanos < nextPollNanos) {
            return;
        }
        nextPollNanos = nowNanos + INTERVAL_NANOS;
        RecordLosses losses = replicaState.getState().getRecordLosses();
        String finding = replicaState.getStorage().findRecordLoss();
        boolean canLog = context.host().getFeatureGate().isActive(Feature.RECORD_CHECKSUMS);
        losses.setUnloggedFinding(canLog ? null : finding);
        if (finding != null && losses.hasFinding(finding)) {
            replicaState.getStorage().confirmRecordLoss(finding);
        } else if (finding != null && canLog) {
            sendReport(finding);
        }
        if (log != null && raft.canPropose() && !log.isSteppingTime()) {
            unloggedFindings.stream()
                    .filter(report -> !losses.hasFinding(report))
                    .forEach(report ->
                            log.addInternalCommand(entry -> RecordLosses.writeReportCommand(report, entry), nowNanos));
        }
        unloggedFindings.clear();
    }

    private void sendReport(String finding) {
        int ownerNodeId = raft.getOwnerNodeId();
        if (raft.isOwner()) {
            unloggedFindings.add(finding);
        } else if (ownerNodeId != NodeAddress.NO_NODE && context.messenger().isWritable(ownerNodeId)) {
            context.messenger()
                    .beginMessage(PeerMessageType.RECORD_LOSS, ownerNodeId, partition)
                    .writeString(finding);
            context.messenger().endMessage();
        }
    }
}
