package com.nivaro.velocity.raft.verification;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.HardState;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RaftLog;
import com.nivaro.velocity.raft.message.Message.VerifyRequest;
import com.nivaro.velocity.raft.message.Message.VerifyResponse;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a replica whose disk may be old, empty or damaged has recovered everything it once acknowledged.
 *
 * <p>A voter needs an answer to a fresh nonce from every other voter, and a durable log at least as up to date as the best
 * reported. Any unverified disk may be an old copy, so a lost replica counts only the answers of verified peers, and its
 * own answer counts only once it has them all. A learner needs only the answer and the log of a confirmed owner, and a
 * replica that stopped in {@link Suspension} only the answer of its peer. A replica whose marker says that it was verified
 * needs only one peer that confirms it in the {@link GenerationExchange}. At most one disk of a proof may be a known
 * copy or need a {@link DiskConfirmation}. See {@code journal/design/disk-verification.md} and {@code journal/design/membership.md}.
 */
public final class Verification {
    /** {@link #restartProof} leads from every state to {@link #COLLECTING_ANSWERS}. */
    private enum State {
        /** The first state if the marker says that the replica was verified. One peer's confirmation completes it. */
        CONFIRMING_MARKER,
        /** The first state otherwise. The replica sends its nonce, and copies the best log that is reported. */
        COLLECTING_ANSWERS,
        /** The proof holds, and the replica is verified once its hard state is durable. */
        PROVEN
    }

    private final ReplicaContext context;
    private final RaftLog log;
    private final GenerationExchange generations;
    private final DiskConfirmation confirmation;
    private final PeerAnswers answers;
    private final LossAcceptance acceptance;
    private final VoterReplacement replacement;
    private final VerificationProblems problems;
    private State state;

    /** The end of the log of an owner that has proven this replica to be a learner. */
    private @Nullable LogPosition learnerTarget;

    /** The highest epoch that the group is known to have had, even if no disk remembers it. */
    private long reachedEpoch;

    private long retransmitNanos;

    public Verification(ReplicaContext context, GenerationExchange generations, DiskConfirmation confirmation) {
        this.confirmation = confirmation;
        this.context = context;
        this.generations = generations;
        log = context.log;
        answers = new PeerAnswers(context, generations, confirmation);
        acceptance = new LossAcceptance(context, answers);
        replacement = new VoterReplacement(context, answers);
        problems = new VerificationProblems(context, generations, answers, acceptance, replacement);
        state = context.isMarkerUnconfirmed ? State.CONFIRMING_MARKER : State.COLLECTING_ANSWERS;
    }

    /** Discards the marker and every proof so far, because a peer has shown the disk to be old. */
    public void restartProof() {
        context.isVerified = false;
        context.isMarkerUnconfirmed = false;
        context.suspensionPeerId = NO_NODE;
        context.nonce = context.random.nextLong();
        context.storage.setVerified(false);
        answers.clear();
        learnerTarget = null;
        retransmitNanos = context.activeNanos;
        if (state == State.PROVEN) {
            acceptance.revoke();
        }
        state = State.COLLECTING_ANSWERS;
    }

    public void receiveResponse(int peerId, VerifyResponse response) {
        if (response.nonce() != context.nonce
                || response.epoch() < answers.getFenceEpoch()
                || !generations.hasCompared(peerId)) {
            return;
        }
        if (response.hasFlag(VerifyResponse.VERIFIED) && !generations.hasStoredGeneration(peerId)) {
            // Once verified, a rebuilt replica would confirm any disk of that peer.
            return;
        }
        if (response.hasFlag(VerifyResponse.VERIFIED)
                && context.getConfiguration().getMask(peerId) != 0
                && log.getLastPosition().isAfter(response.last())) {
            generations.addLaggingVoter(peerId);
        }
        if (state == State.COLLECTING_ANSWERS && isSufficientAlone(peerId, response)) {
            state = State.PROVEN;
        }
        if (response.hasFlag(VerifyResponse.LEARNER) && learnerTarget == null) {
            learnerTarget = response.last();
        }
        answers.addResponse(peerId, response);
    }

    /** Returns this replica's answer to the {@code nonce} of {@code peerId}, with {@code flags} and those of its own state. */
    public VerifyResponse createResponse(int peerId, long nonce, int flags) {
        int stateFlags = context.isVerified ? VerifyResponse.VERIFIED : 0;
        LogPosition required = log.getLastPosition();
        if (context.getHardState().isLost()) {
            // The answers of all verified peers bound everything that this replica has acknowledged.
            boolean hasBound = context.getOwnMask() != 0
                    && answers.haveAllVotersAnswered()
                    && !answers.lacksEvidence()
                    && !answers.mayHaveOtherCandidates();
            stateFlags = hasBound ? 0 : VerifyResponse.LOST;
            required = hasBound ? answers.computeRequiredPosition(required) : required;
        } else if (!context.isVerified) {
            stateFlags = (generations.isSuspect() ? VerifyResponse.SUSPECT : 0)
                    | (confirmation.isUnconfirmed(peerId) ? VerifyResponse.UNCONFIRMED : 0)
                    | (generations.hasComparedWithAllVoters() ? 0 : VerifyResponse.UNCOMPARED);
        }
        Membership membership = context.getMembership();
        return new VerifyResponse(
                context.getEpoch(),
                nonce,
                flags | stateFlags,
                membership.completedVersion(),
                membership.targetVersion(),
                log.getLastPosition(),
                required);
    }

    /** Continues from the best log of the peers other than {@code givenUpNodeIds}, even if it lacks acknowledged entries. */
    public void acceptDataLoss(Set<Integer> givenUpNodeIds) {
        if (state == State.COLLECTING_ANSWERS && !context.isVerified) {
            acceptance.acceptLoss(givenUpNodeIds);
        }
    }

    public void recordReachedEpoch(long epoch) {
        reachedEpoch = Math.max(reachedEpoch, epoch);
    }

    /** Returns the answering peer with the best log if that is ahead of this replica's, or {@code NO_NODE}. */
    public int findCopySource() {
        int sourceId = answers.findBestLog(log.getLastPosition());
        return acceptance.isNeededToCopy(sourceId) ? NO_NODE : sourceId;
    }

    /** Advances the proof, and returns true once it is complete and durable. */
    public boolean poll() {
        return switch (state) {
            case CONFIRMING_MARKER -> {
                // Its peers may be unverified too, and count its answers only once it has copied their configuration.
                if (context.activeNanos >= Math.max(retransmitNanos, context.options.electionTimeoutNanos())) {
                    sendRequests();
                }
                yield generations.isConfirmed();
            }
            case COLLECTING_ANSWERS -> {
                long fenceEpoch = answers.getFenceEpoch();
                evaluateAnswers();
                if (state == State.COLLECTING_ANSWERS
                        && (context.activeNanos >= retransmitNanos || answers.getFenceEpoch() != fenceEpoch)) {
                    sendRequests();
                }
                yield false;
            }
            case PROVEN -> {
                generations.clearSuspicion();
                yield context.isHardStateDurable();
            }
        };
    }

    public String describeProblem() {
        return state == State.CONFIRMING_MARKER
                ? "waiting for another verified or restarted replica to confirm that this disk is current"
                : problems.describeProblem(findCopySource());
    }

    /** Returns whether {@code response} confirms the certificate or the marker of a {@link Suspension}. */
    private boolean isSufficientAlone(int peerId, VerifyResponse response) {
        // The original of a copy still has its suspended marker, and only the certifying peer would know of this run.
        boolean isCertified = response.hasFlag(VerifyResponse.CERTIFIED)
                && !generations.isSuspect()
                && !confirmation.isOnOtherMachine();
        // A peer that has lost its disk cannot confirm the marker, and is rebuilt only once the third replica has.
        boolean isMarkerConfirmed = peerId == context.suspensionPeerId
                && (generations.isConfirmedBy(peerId)
                        || (response.hasFlag(VerifyResponse.LOST) && generations.isConfirmed()));
        return !context.getHardState().isLost() && (isCertified || isMarkerConfirmed);
    }

    private void evaluateAnswers() {
        acceptance.poll();
        LogPosition durable = log.getDurablePosition();
        if (learnerTarget != null && !learnerTarget.isAfter(durable)) {
            completeProof(context.getEpoch());
        } else if (acceptance.isActive() && replacement.isNeeded()) {
            if (acceptance.hasEnoughAnswers()) {
                replacement.poll(getHighestEpoch());
            }
        } else if (context.getOwnMask() != 0 && durable.index() >= log.configurations.getLatestIndex()) {
            boolean hasAllEntries = answers.haveAllVotersAnswered()
                    && !answers.mayLackEntries(durable)
                    && answers.listUnconfirmedPeerIds().isEmpty();
            // The best log can be that of a node which this replica's old log does not list yet.
            if (hasAllEntries || (acceptance.hasEnoughAnswers() && !answers.hasEntriesToCopy(durable))) {
                completeVoterProof(hasAllEntries);
            }
        }
    }

    private void completeVoterProof(boolean hasAllEntries) {
        if (answers.getFenceEpoch() == 0 && context.getEpoch() > 0 && answers.mayHaveOtherCandidates()) {
            answers.startFence(context.getEpoch() + 1);
        } else if (answers.haveVotersAnsweredFence()) {
            if (hasAllEntries) {
                completeProof(context.getEpoch());
            } else {
                // A new timeline skips the epochs that only silent or lost voters have seen.
                completeProof(getHighestEpoch() + Timelines.EPOCHS_PER_TIMELINE);
                generations.startTimeline(context.getEpoch());
            }
        }
    }

    /** {@code epoch} is at least the highest reported. A vote for itself stands for any vote that was forgotten. */
    private void completeProof(long epoch) {
        state = State.PROVEN;
        context.saveHardState(new HardState(epoch, context.nodeId, false));
    }

    private long getHighestEpoch() {
        return Math.max(context.getEpoch(), reachedEpoch);
    }

    private void sendRequests() {
        retransmitNanos = context.activeNanos + context.options.heartbeatNanos();
        VerifyRequest request = new VerifyRequest(
                context.getEpoch(), context.nonce, context.getHardState().certificate());
        context.listPeerIds().forEach(peerId -> context.send(peerId, request));
    }
}
