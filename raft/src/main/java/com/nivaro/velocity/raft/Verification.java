package com.nivaro.velocity.raft;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.raft.Message.VerifyRequest;
import com.nivaro.velocity.raft.Message.VerifyResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Proves that a replica whose disk may be old, empty or damaged has recovered everything it once acknowledged.
 *
 * <p>The proof needs an answer to a fresh nonce from every other voter, a durable log at least as up to date as the
 * best reported, and no majority of lost disks unless the cluster is new. See {@code journal/disk-verification.md}.
 */
final class Verification {
    private static final String COMMAND = "`velocity node accept-data-loss`";

    private final ReplicaContext context;
    private final Map<Integer, VerifyResponse> answers = new TreeMap<>();
    private final Map<Integer, Long> answerNanosByPeer = new TreeMap<>();

    /** Once data loss is accepted, a peer that has been silent for this long is left out of the proof. */
    private final long answerTimeoutNanos;

    private long retransmitNanos;
    private boolean isDataLossAccepted;
    private boolean isProven;

    Verification(ReplicaContext context) {
        this.context = context;
        answerTimeoutNanos = 5 * context.options.electionTimeoutNanos();
    }

    void receiveResponse(int peerId, VerifyResponse response) {
        if (response.nonce() != context.incarnation) {
            return;
        }
        answerNanosByPeer.put(peerId, context.activeNanos);
        // Any one answer per peer is a valid proof, but only as a whole. The lowest is kept, so that the target does
        // not move under load; that of a lost disk is replaced, so that the peer's recovery is noticed.
        VerifyResponse kept = answers.get(peerId);
        if (kept == null || kept.isLost() || kept.last().isAfter(response.last())) {
            answers.put(peerId, response);
        }
    }

    /** Proceeds with the peers that are answering, even if acknowledged entries may be missing from all of them. */
    void acceptDataLoss() {
        isDataLossAccepted = true;
    }

    /** Returns the peer with the best reported log if that is ahead of this replica's, or {@code NO_NODE}. */
    int findCopySource() {
        return hasEnoughAnswers() ? findPeerAfter(context.log.getLastPosition()) : NO_NODE;
    }

    /** Advances the proof, and returns true once it is complete and durable. */
    boolean poll() {
        if (isProven) {
            return context.isHardStateDurable();
        }
        if (context.activeNanos >= retransmitNanos) {
            retransmitNanos = context.activeNanos + context.options.heartbeatNanos();
            VerifyRequest request = new VerifyRequest(context.getEpoch(), context.incarnation);
            context.peerIds.forEach(peerId -> context.send(peerId, request));
        }
        if (isDataLossAccepted) {
            long oldestNanos = context.activeNanos - answerTimeoutNanos;
            answers.keySet().removeIf(peerId -> answerNanosByPeer.getOrDefault(peerId, 0L) < oldestNanos);
        }
        RaftLog log = context.log;
        if (hasEnoughAnswers()
                && (isDataLossAccepted || !hasLostMajority())
                && findPeerAfter(log.getPosition(log.getDurableIndex())) == NO_NODE) {
            isProven = true;
            // The epoch is already the highest reported. A vote for itself stands for any vote that was forgotten.
            // If entries may be lost, a new timeline also skips the epochs that only silent or lost voters have seen.
            boolean mayHaveLostEntries = answers.size() < context.peerIds.size() || hasLostMajority();
            long epochGap = mayHaveLostEntries ? Timelines.EPOCHS_PER_TIMELINE : 0;
            context.saveHardState(new HardState(context.getEpoch() + epochGap, context.nodeId, false));
        }
        return false;
    }

    String describeProblem() {
        if (!hasEnoughAnswers()) {
            List<Integer> silentPeers = context.peerIds.stream()
                    .filter(peerId -> !answers.containsKey(peerId))
                    .toList();
            return ("waiting for nodes %s to verify that this disk is current; if they are permanently lost, run %s, "
                            + "which may lose acknowledged writes")
                    .formatted(silentPeers, COMMAND);
        }
        if (!isDataLossAccepted && hasLostMajority()) {
            return ("a majority of replicas have empty or damaged disks, so acknowledged writes may be lost; "
                            + "run %s on this node to continue from the best remaining log")
                    .formatted(COMMAND);
        }
        int sourceId = findPeerAfter(context.log.getPosition(context.log.getDurableIndex()));
        return sourceId == NO_NODE ? "" : "catching up with the log of node %d".formatted(sourceId);
    }

    private boolean hasEnoughAnswers() {
        return answers.size() == context.peerIds.size()
                || (isDataLossAccepted && context.activeNanos >= answerTimeoutNanos);
    }

    private boolean hasLostMajority() {
        int lostMask = context.getHardState().isLost() ? context.ownMask : 0;
        for (Map.Entry<Integer, VerifyResponse> answer : answers.entrySet()) {
            lostMask |= answer.getValue().isLost() ? context.configuration.getMask(answer.getKey()) : 0;
        }
        // The epoch is the highest reported. It is 0 only in a new cluster, where every disk is empty.
        return context.getEpoch() > 0 && context.configuration.isMajority(lostMask);
    }

    private int findPeerAfter(LogPosition position) {
        int bestPeerId = NO_NODE;
        LogPosition best = position;
        for (Map.Entry<Integer, VerifyResponse> answer : answers.entrySet()) {
            if (answer.getValue().last().isAfter(best)) {
                bestPeerId = answer.getKey();
                best = answer.getValue().last();
            }
        }
        return bestPeerId;
    }
}
