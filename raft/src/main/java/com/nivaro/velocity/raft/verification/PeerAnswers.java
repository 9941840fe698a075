package com.nivaro.velocity.raft.verification;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.message.Message.VerifyResponse;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** The answers to the current nonce of a {@link Verification}, and what they prove. */
final class PeerAnswers {
    private static final int ELECTION_TIMEOUTS_PER_ANSWER = 5;

    /** The flags of an answer whose disk must be the only one in doubt. */
    private static final int DOUBT_FLAGS = VerifyResponse.SUSPECT | VerifyResponse.UNCONFIRMED;

    /** {@code answer} counts for the proof. The other components are from the peer's latest response. */
    private record Peer(VerifyResponse answer, LogPosition latestPosition, boolean isVerified, long responseNanos) {}

    private final ReplicaContext context;
    private final GenerationExchange generations;
    private final DiskConfirmation confirmation;
    private final Map<Integer, Peer> peers = new TreeMap<>();
    private final long timeoutNanos;
    private long startNanos;

    /** The highest {@link Membership#completedVersion} of any response. */
    private long completedVersion;

    /** The lowest epoch of an answer that counts; 0 before {@link #startFence}. */
    private long fenceEpoch;

    PeerAnswers(ReplicaContext context, GenerationExchange generations, DiskConfirmation confirmation) {
        this.context = context;
        this.confirmation = confirmation;
        this.generations = generations;
        timeoutNanos = ELECTION_TIMEOUTS_PER_ANSWER * context.options.electionTimeoutNanos();
    }

    /** Discards all answers, because the nonce has changed. */
    void clear() {
        peers.clear();
        fenceEpoch = 0;
        startNanos = context.activeNanos;
    }

    /**
     * Any one answer per peer is a valid proof, but only as a whole. The lowest is kept, so that the target does not move
     * under load. One that is no evidence is replaced, so that the peer's recovery is noticed.
     */
    void addResponse(int peerId, VerifyResponse response) {
        completedVersion = Math.max(completedVersion, response.completedVersion());
        Peer peer = peers.get(peerId);
        VerifyResponse kept = peer == null ? response : peer.answer();
        boolean isBetter = (kept.flags() & ~response.flags() & DOUBT_FLAGS) != 0
                || kept.required().isAfter(response.required());
        boolean isReplaced = !isEvidence(kept) || kept.epoch() < fenceEpoch || (isEvidence(response) && isBetter);
        peers.put(
                peerId,
                new Peer(
                        isReplaced ? response : kept,
                        response.last(),
                        response.hasFlag(VerifyResponse.VERIFIED),
                        context.activeNanos));
    }

    void removeAnswers(IntPredicate isRemoved) {
        peers.keySet().removeIf(isRemoved::test);
    }

    /**
     * Enters {@code epoch}, at least the last in which this replica can have voted, and counts only answers in it. A voter
     * that answers in it accepts no entry of an earlier epoch, so no forgotten acknowledgement can still complete a quorum.
     */
    void startFence(long epoch) {
        fenceEpoch = epoch;
        context.saveHardState(context.getHardState().withEpoch(epoch));
    }

    long getFenceEpoch() {
        return fenceEpoch;
    }

    List<Integer> listPeerIds() {
        return List.copyOf(peers.keySet());
    }

    boolean hasAnswered(int peerId) {
        return peers.containsKey(peerId);
    }

    /** Returns whether {@code peerId} has answered in an epoch of at least {@link #getFenceEpoch}. */
    boolean hasAnsweredFence(int peerId) {
        Peer peer = peers.get(peerId);
        return peer != null && peer.answer().epoch() >= fenceEpoch;
    }

    boolean haveVotersAnsweredFence() {
        return listVoterAnswers().stream().allMatch(answer -> answer.epoch() >= fenceEpoch);
    }

    boolean areAllInEpoch(long epoch) {
        return peers.values().stream().allMatch(peer -> peer.answer().epoch() == epoch);
    }

    /** Returns whether the latest response of {@code peerId} arrived within the timeout. */
    boolean isAnswering(int peerId) {
        Peer peer = peers.get(peerId);
        return peer != null && peer.responseNanos() >= context.activeNanos - timeoutNanos;
    }

    /** Returns whether {@code peerId} is a running holder whose answer is late, as during its start or a slow fsync. */
    boolean isLate(int peerId) {
        return !isAnswering(peerId)
                && context.getMembership().holderIds().contains(peerId)
                && context.host.hasRecentInput(peerId);
    }

    boolean isSilent(int peerId) {
        return !isAnswering(peerId) && !isLate(peerId);
    }

    /** Returns whether a running peer has had the time for its first answer. */
    boolean hasTimeoutElapsed() {
        return context.activeNanos - startNanos >= timeoutNanos;
    }

    boolean isVerified(int peerId) {
        Peer peer = peers.get(peerId);
        return peer != null && peer.isVerified();
    }

    /** Returns the end of the log of {@code peerId} by its latest response, or {@link LogPosition#START}. */
    LogPosition getLatestPosition(int peerId) {
        Peer peer = peers.get(peerId);
        return peer == null ? LogPosition.START : peer.latestPosition();
    }

    /** Returns the answering peer with the best log after {@code position}, or {@code NO_NODE}. */
    int findBestLog(LogPosition position) {
        int bestPeerId = NO_NODE;
        LogPosition best = position;
        for (int peerId : peers.keySet()) {
            if (isAnswering(peerId) && getLatestPosition(peerId).isAfter(best)) {
                bestPeerId = peerId;
                best = getLatestPosition(peerId);
            }
        }
        return bestPeerId;
    }

    /** Returns whether any peer, voter or not, requires entries after {@code position} and still has some. */
    boolean hasEntriesToCopy(LogPosition position) {
        return peers.values().stream()
                .anyMatch(peer -> peer.answer().required().isAfter(position)
                        && peer.latestPosition().isAfter(position));
    }

    /** Returns the best of {@code position} and the positions that the voters' answers require. */
    LogPosition computeRequiredPosition(LogPosition position) {
        LogPosition required = position;
        for (VerifyResponse answer : listVoterAnswers()) {
            required = answer.required().isAfter(required) ? answer.required() : required;
        }
        return required;
    }

    boolean haveAllVotersAnswered() {
        return context.getConfiguration().getVoterIds().stream()
                .allMatch(nodeId -> nodeId == context.nodeId || hasAnswered(nodeId));
    }

    /** Returns whether the answers so far fail to show that a log which ends at {@code position} has every committed entry. */
    boolean mayLackEntries(LogPosition position) {
        return lacksEvidence()
                || isSuperseded()
                || computeRequiredPosition(position).isAfter(position);
    }

    boolean lacksEvidence() {
        List<VerifyResponse> answers = listVoterAnswers();
        long suspectCount = answers.stream()
                        .filter(answer -> answer.hasFlag(VerifyResponse.SUSPECT))
                        .count()
                + (generations.isSuspect() ? 1 : 0);
        return suspectCount > 1 || !answers.stream().allMatch(this::isEvidence);
    }

    /**
     * Returns the voters whose disks may be old together with this one. Unless both are known copies, the
     * operator's confirmation of the other disk ends that.
     */
    List<Integer> listUnconfirmedPeerIds() {
        return peers.entrySet().stream()
                .filter(entry -> context.getConfiguration().getMask(entry.getKey()) != 0
                        && entry.getValue().answer().hasFlag(DOUBT_FLAGS)
                        && (generations.isSuspect() || confirmation.isUnconfirmed(entry.getKey())))
                .map(Map.Entry::getKey)
                .toList();
    }

    boolean hasVoterWithFlag(int flag) {
        return listVoterAnswers().stream().anyMatch(answer -> answer.hasFlag(flag));
    }

    /** During a change, a voter of the previous or next configuration may hold a forgotten vote or acknowledgement. */
    boolean mayHaveOtherCandidates() {
        long version = context.getConfiguration().getVersion();
        Membership membership = context.getMembership();
        return membership.completedVersion() != version
                || membership.targetVersion() != version
                || listVoterAnswers().stream()
                        .anyMatch(answer -> answer.completedVersion() != version || answer.targetVersion() != version);
    }

    /** Replicas are deleted after a completed change, so the voters of an earlier configuration prove nothing. */
    boolean isSuperseded() {
        return context.getConfiguration()
                .isSupersededBy(
                        Math.max(completedVersion, context.getMembership().completedVersion()));
    }

    boolean hasPeerWithNewerMap() {
        return completedVersion > context.getMembership().completedVersion();
    }

    private List<VerifyResponse> listVoterAnswers() {
        return peers.entrySet().stream()
                .filter(entry -> context.getConfiguration().getMask(entry.getKey()) != 0)
                .map(entry -> entry.getValue().answer())
                .toList();
    }

    private boolean isEvidence(VerifyResponse answer) {
        return context.getHardState().isLost()
                ? answer.hasFlag(VerifyResponse.VERIFIED)
                : !answer.hasFlag(VerifyResponse.LOST | VerifyResponse.UNCOMPARED);
    }
}
