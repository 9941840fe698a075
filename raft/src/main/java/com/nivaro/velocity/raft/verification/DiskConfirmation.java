package com.nivaro.velocity.raft.verification;

import com.nivaro.velocity.protocol.upgrade.Feature;
import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.VerifiedRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the starts whose disk may be a block-level snapshot that no peer can expose. Two such disks do not verify each
 * other until the operator confirms that one is current. See {@code journal/bugs/data-loss/snapshots-after-a-silent-voter.md}.
 *
 * <p>A verified replica records its machine, and the voters that have long stored none of its generations. A start without
 * a marker is unconfirmed toward a peer if a third voter is among those, or if the machine has changed.
 */
public final class DiskConfirmation {
    private final ReplicaContext context;
    private final GenerationExchange generations;

    /** By voter: the last contact, or the first check of this start. */
    private final Map<Integer, Long> contactNanosByVoter = new HashMap<>();

    private long nextCheckNanos;
    private boolean isConfirmedByOperator;

    public DiskConfirmation(ReplicaContext context, GenerationExchange generations) {
        this.context = context;
        this.generations = generations;
    }

    /** Keeps the {@link VerifiedRun} of a verified replica current. */
    public void poll() {
        if (context.activeNanos < nextCheckNanos || !context.isVerified) {
            return;
        }
        nextCheckNanos = context.activeNanos + context.options.heartbeatNanos();
        if (context.host.getFeatureGate().isActive(Feature.DISK_CONFIRMATION)) {
            List<Integer> voterIds = context.getConfiguration().getVoterIds();
            contactNanosByVoter.keySet().retainAll(voterIds);
            VerifiedRun run = new VerifiedRun(
                    context.machine,
                    voterIds.stream()
                            .filter(nodeId -> nodeId != context.nodeId && checkSilence(nodeId))
                            .toList());
            if (!run.equals(context.getLastRun())) {
                context.saveLastRun(run);
            }
        }
    }

    /** Records the operator's statement that the disk of this start was not restored from a snapshot. */
    public void confirmDisk() {
        isConfirmedByOperator = true;
    }

    /** Returns whether this disk and that of {@code peerId} may both lack entries without any sign. */
    boolean isUnconfirmed(int peerId) {
        return !context.isVerified
                && !context.hasMarker()
                && !isConfirmedByOperator
                && (isOnOtherMachine()
                        || context.getLastRun().silentVoterIds().stream().anyMatch(nodeId -> nodeId != peerId));
    }

    /** Returns whether the disk may be a clone, whose original still has a marker on the machine of the last verified run. */
    boolean isOnOtherMachine() {
        return !context.hasMarker() && context.getLastRun().machine().differsFrom(context.machine);
    }

    /** A recorded silence ends only with a contact, and so outlasts a restart. */
    private boolean checkSilence(int voterId) {
        if (context.isResponsive(voterId) && generations.isLatestStoredBy(voterId)) {
            contactNanosByVoter.put(voterId, context.activeNanos);
            return false;
        }
        long silenceNanos =
                context.activeNanos - contactNanosByVoter.computeIfAbsent(voterId, _ -> context.activeNanos);
        return silenceNanos >= context.options.voterSilenceNanos()
                || context.getLastRun().silentVoterIds().contains(voterId);
    }
}
