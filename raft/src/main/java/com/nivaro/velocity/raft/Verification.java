package com.nivaro.velocity.raft;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.raft.Message.VerifyRequest;
import com.nivaro.velocity.raft.Message.VerifyResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a replica whose disk may be old, empty or damaged has recovered everything it once acknowledged.
 *
 * <p>A voter needs an answer to a fresh nonce from every other voter, a durable log at least as up to date as the best
 * reported, and no majority of lost disks. A learner needs only the answer and the log of a
 * confirmed owner. See {@code journal/disk-verification.md} and {@code journal/membership.md}.
 */
final class Verification {
    private static final String COMMAND = "`velocity node accept-data-loss`";

    /** The answer of one peer that counts for the proof, and its latest report. */
    private record Peer(VerifyResponse answer, LogPosition latestPosition, long answerNanos) {}

    private final ReplicaContext context;
    private final RaftLog log;
    private final Map<Integer, Peer> peers = new TreeMap<>();

    /** A peer that has been silent for this long is not copied from and, once data loss is accepted, not awaited. */
    private final long answerTimeoutNanos;

    /** The end of the log of an owner that has proven this replica to be a learner. */
    private @Nullable LogPosition learnerTarget;

    private long completedVersion;
    private long fenceEpoch;
    private long retransmitNanos;
    private boolean isDataLossAccepted;
    private boolean isProven;

    Verification(ReplicaContext context) {
        this.context = context;
        log = context.log;
        answerTimeoutNanos = 5 * context.options.electionTimeoutNanos();
    }

    void receiveResponse(int peerId, VerifyResponse response) {
        if (response.nonce() != context.incarnation || response.epoch() < fenceEpoch) {
            return;
        }
        completedVersion = Math.max(completedVersion, response.completedVersion());
        if (response.isLearner() && learnerTarget == null) {
            learnerTarget = response.last();
        }
        // Any one answer per peer is a valid proof, but only as a whole. The lowest is kept, so that the target does
        // not move under load; that of a lost disk is replaced, so that the peer's recovery is noticed.
        Peer peer = peers.get(peerId);
        VerifyResponse kept = peer == null ? response : peer.answer();
        boolean isReplaced =
                kept.isLost() || kept.epoch() < fenceEpoch || kept.last().isAfter(response.last());
        peers.put(peerId, new Peer(isReplaced ? response : kept, response.last(), context.activeNanos));
    }

    /** Proceeds with the peers that are answering, even if acknowledged entries may be missing from all of them. */
    void acceptDataLoss() {
        isDataLossAccepted = true;
    }

    /** Returns the answering peer with the best log if that is ahead of this replica's, or {@code NO_NODE}. */
    int findCopySource() {
        int bestPeerId = NO_NODE;
        LogPosition best = log.getLastPosition();
        for (Map.Entry<Integer, Peer> entry : peers.entrySet()) {
            if (isAnswering(entry.getValue())
                    && entry.getValue().latestPosition().isAfter(best)) {
                bestPeerId = entry.getKey();
                best = entry.getValue().latestPosition();
            }
        }
        return bestPeerId;
    }

    /** Advances the proof, and returns true once it is complete and durable. */
    boolean poll() {
        if (isProven) {
            return context.isHardStateDurable();
        }
        if (isDataLossAccepted) {
            peers.values().removeIf(peer -> !isAnswering(peer));
        }
        if (learnerTarget != null && !learnerTarget.isAfter(log.getDurablePosition())) {
            completeProof(0);
        } else if (hasVoterProof()) {
            if (fenceEpoch == 0 && context.getEpoch() > 0 && mayHaveOtherCandidates()) {
                startFence();
            } else if (listVoterAnswers().stream().allMatch(answer -> answer.epoch() >= fenceEpoch)) {
                // If entries may be lost, a new timeline skips the epochs that only silent or lost voters have seen.
                boolean mayHaveLostEntries = !listSilentVoters().isEmpty() || hasLostMajority() || isSuperseded();
                completeProof(mayHaveLostEntries ? Timelines.EPOCHS_PER_TIMELINE : 0);
            }
        }
        if (!isProven && context.activeNanos >= retransmitNanos) {
            sendRequests();
        }
        return false;
    }

    String describeProblem() {
        if (context.getOwnMask() == 0) {
            return context.getOwnerNodeId() == NO_NODE
                    ? "new replica: waiting for an owner"
                    : "new replica: catching up with the log of node %d".formatted(context.getOwnerNodeId());
        }
        if (!hasEnoughAnswers()) {
            return ("waiting for nodes %s to verify that this disk is current; if they are permanently lost, run %s, "
                            + "which may lose acknowledged writes")
                    .formatted(listSilentVoters(), COMMAND);
        }
        int sourceId = findCopySource();
        if (!isDataLossAccepted && (hasLostMajority() || (isSuperseded() && sourceId == NO_NODE))) {
            return ("a majority of replicas have empty or damaged disks, so acknowledged writes may be lost; "
                            + "run %s on this node to continue from the best remaining log")
                    .formatted(COMMAND);
        }
        return sourceId == NO_NODE ? "" : "catching up with the log of node %d".formatted(sourceId);
    }

    private void sendRequests() {
        retransmitNanos = context.activeNanos + context.options.heartbeatNanos();
        VerifyRequest request = new VerifyRequest(context.getEpoch(), context.incarnation);
        context.listPeerIds().forEach(peerId -> context.send(peerId, request));
    }

    /** The epoch is already the highest reported. A vote for itself stands for any vote that was forgotten. */
    private void completeProof(long epochGap) {
        isProven = true;
        context.saveHardState(new HardState(context.getEpoch() + epochGap, context.nodeId, false));
    }

    private boolean hasVoterProof() {
        LogPosition durable = log.getDurablePosition();
        return context.getOwnMask() != 0
                && log.getDurableIndex() >= log.configurations.getLatestIndex()
                && hasEnoughAnswers()
                && (isDataLossAccepted || !(hasLostMajority() || isSuperseded()))
                && listVoterAnswers().stream().noneMatch(answer -> answer.last().isAfter(durable));
    }

    /** During a change, a voter of the previous or next configuration may hold a forgotten vote or acknowledgement. */
    private boolean mayHaveOtherCandidates() {
        long version = context.getConfiguration().getVersion();
        Membership membership = context.getMembership();
        return membership.completedVersion() != version
                || membership.targetVersion() != version
                || listVoterAnswers().stream()
                        .anyMatch(answer -> answer.completedVersion() != version || answer.targetVersion() != version);
    }

    /**
     * Asks again in the next epoch, the last in which this replica can have voted. A voter that answers in it accepts
     * no entry of an earlier epoch, so no forgotten acknowledgement can still complete a quorum.
     */
    private void startFence() {
        fenceEpoch = context.getEpoch() + 1;
        retransmitNanos = context.activeNanos;
        context.saveHardState(
                new HardState(fenceEpoch, NO_NODE, context.getHardState().isLost()));
    }

    /** Replicas are deleted after a completed change, so the voters of an earlier configuration prove nothing. */
    private boolean isSuperseded() {
        return context.getConfiguration()
                .isSupersededBy(
                        Math.max(completedVersion, context.getMembership().completedVersion()));
    }

    private boolean isAnswering(Peer peer) {
        return peer.answerNanos() >= context.activeNanos - answerTimeoutNanos;
    }

    private boolean hasEnoughAnswers() {
        return listSilentVoters().isEmpty() || (isDataLossAccepted && context.activeNanos >= answerTimeoutNanos);
    }

    private List<Integer> listSilentVoters() {
        return context.getConfiguration().getVoterIds().stream()
                .filter(nodeId -> nodeId != context.nodeId && !peers.containsKey(nodeId))
                .toList();
    }

    private List<VerifyResponse> listVoterAnswers() {
        return peers.entrySet().stream()
                .filter(entry -> context.getConfiguration().getMask(entry.getKey()) != 0)
                .map(entry -> entry.getValue().answer())
                .toList();
    }

    private boolean hasLostMajority() {
        Configuration configuration = context.getConfiguration();
        int lostMask = context.getHardState().isLost() ? context.getOwnMask() : 0;
        for (Map.Entry<Integer, Peer> entry : peers.entrySet()) {
            lostMask |= entry.getValue().answer().isLost() ? configuration.getMask(entry.getKey()) : 0;
        }
        return configuration.isMajorityOfEitherHalf(lostMask);
    }
}
