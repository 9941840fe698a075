package com.nivaro.velocity.raft.verification;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.ConfigurationEntries;
import com.nivaro.velocity.raft.log.HardState;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.RaftLog;
import com.nivaro.velocity.raft.message.Message.VerifyRequest;
import com.nivaro.velocity.raft.message.Message.VerifyResponse;
import com.nivaro.velocity.raft.quorum.Configuration;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a replica whose disk may be old, empty or damaged has recovered everything it once acknowledged.
 *
 * <p>A voter needs an answer to a fresh nonce from every other voter, and a durable log at least as up to date as the best
 * reported. Any unverified disk may be an old copy, so a lost replica counts only the answers of verified peers, and its
 * own answer counts only once it has them all. A learner needs only the answer and the log of a confirmed owner, and a
 * replica that stopped in {@link Suspension} only the answer of its peer. A replica whose marker says that it was verified
 * needs only one peer that vouches for it in the {@link GenerationExchange}. At most one disk of a proof may be a known
 * copy. See {@code journal/design/disk-verification.md} and {@code journal/design/membership.md}.
 */
public final class Verification {
    private static final String COMMAND = "`velocity node accept-data-loss`";

    /** Separates the epochs of a timeline in which each of three voters may replace the voters. An election adds only 1. */
    private static final long REPLACEMENT_EPOCH_SPACING = Timelines.EPOCHS_PER_TIMELINE / 4;

    /** The answer of one peer that counts for the proof, and its latest report. */
    private record Peer(VerifyResponse answer, LogPosition latestPosition, boolean isVerified, long answerNanos) {}

    private final ReplicaContext context;
    private final RaftLog log;
    private final GenerationExchange generations;
    private final Map<Integer, Peer> peers = new TreeMap<>();

    /** The holders that have not answered, although they have been running since data loss was last accepted. */
    private final Set<Integer> awaitedHolderIds = new TreeSet<>();

    /** A peer that has been silent for this long is not copied from and, if data loss is accepted then, not awaited. */
    private final long answerTimeoutNanos;

    /** The end of the log of an owner that has proven this replica to be a learner. */
    private @Nullable LogPosition learnerTarget;

    private long completedVersion;
    private long fenceEpoch;
    private long replacementEpoch;
    private long reachedEpoch;
    private long retransmitNanos;
    private long proofStartNanos;
    private boolean isDataLossAccepted;
    private boolean isProven;

    public Verification(ReplicaContext context, GenerationExchange generations) {
        this.context = context;
        this.generations = generations;
        log = context.log;
        answerTimeoutNanos = 5 * context.options.electionTimeoutNanos();
    }

    /** Discards the marker and every proof so far, because a peer has shown the disk to be old. */
    public void restartProof() {
        context.isVerified = false;
        context.isMarkerUnconfirmed = false;
        context.suspensionPeerId = NO_NODE;
        context.nonce = context.random.nextLong();
        context.storage.setVerified(false);
        peers.clear();
        awaitedHolderIds.clear();
        learnerTarget = null;
        fenceEpoch = 0;
        replacementEpoch = 0;
        proofStartNanos = context.activeNanos;
        retransmitNanos = context.activeNanos;
        isDataLossAccepted &= !isProven;
        isProven = false;
    }

    public void receiveResponse(int peerId, VerifyResponse response) {
        if (response.nonce() != context.nonce || response.epoch() < fenceEpoch || !generations.hasCompared(peerId)) {
            return;
        }
        if (response.hasFlag(VerifyResponse.VERIFIED) && !generations.hasStoredGeneration(peerId)) {
            // Once verified, a rebuilt replica would vouch for any disk of that peer.
            return;
        }
        if (response.hasFlag(VerifyResponse.VERIFIED)
                && context.getConfiguration().getMask(peerId) != 0
                && log.getLastPosition().isAfter(response.last())) {
            generations.addLaggingVoter(peerId);
        }
        // The original of a copy still has its suspended marker, and only the certifying peer would know of this run.
        boolean isCertified = response.hasFlag(VerifyResponse.CERTIFIED) && !generations.isSuspect();
        if (!context.getHardState().isLost() && (isCertified || resumesSuspension(peerId, response))) {
            isProven = true;
        }
        completedVersion = Math.max(completedVersion, response.completedVersion());
        if (response.hasFlag(VerifyResponse.LEARNER) && learnerTarget == null) {
            learnerTarget = response.last();
        }
        // Any one answer per peer is a valid proof, but only as a whole. The lowest is kept, so that the target does
        // not move under load; one that does not count is replaced, so that the peer's recovery is noticed.
        Peer peer = peers.get(peerId);
        VerifyResponse kept = peer == null ? response : peer.answer();
        boolean isReplaced = !isEvidence(kept)
                || kept.epoch() < fenceEpoch
                || (isEvidence(response)
                        && kept.hasFlag(VerifyResponse.SUSPECT)
                        && !response.hasFlag(VerifyResponse.SUSPECT))
                || (isEvidence(response) && kept.required().isAfter(response.required()));
        awaitedHolderIds.remove(peerId);
        peers.put(
                peerId,
                new Peer(
                        isReplaced ? response : kept,
                        response.last(),
                        response.hasFlag(VerifyResponse.VERIFIED),
                        context.activeNanos));
    }

    /** Returns this replica's answer to a peer's {@code nonce}, with {@code flags} and those of its own state. */
    public VerifyResponse createResponse(long nonce, int flags) {
        int stateFlag = context.isVerified ? VerifyResponse.VERIFIED : 0;
        LogPosition required = log.getLastPosition();
        if (context.getHardState().isLost()) {
            // The answers of all verified peers bound everything that this replica has acknowledged.
            boolean hasBound = context.getOwnMask() != 0
                    && listSilentVoters().isEmpty()
                    && !lacksEvidence()
                    && !mayHaveOtherCandidates();
            stateFlag = hasBound ? 0 : VerifyResponse.LOST;
            for (Peer peer : hasBound ? listVoterPeers() : List.<Peer>of()) {
                required = peer.answer().required().isAfter(required)
                        ? peer.answer().required()
                        : required;
            }
        } else if (!context.isVerified) {
            stateFlag = (generations.isSuspect() ? VerifyResponse.SUSPECT : 0)
                    | (generations.hasComparedWithAllVoters() ? 0 : VerifyResponse.UNCOMPARED);
        }
        Membership membership = context.getMembership();
        return new VerifyResponse(
                context.getEpoch(),
                nonce,
                flags | stateFlag,
                membership.completedVersion(),
                membership.targetVersion(),
                log.getLastPosition(),
                required);
    }

    /** Proceeds with the peers that are running, even if acknowledged entries may be missing from all of them. */
    public void acceptDataLoss() {
        isDataLossAccepted |= !context.isVerified && !context.isMarkerUnconfirmed;
        if (isDataLossAccepted) {
            peers.keySet().removeIf(this::isSilent);
            awaitedHolderIds.clear();
        }
    }

    public void recordReachedEpoch(long epoch) {
        reachedEpoch = Math.max(reachedEpoch, epoch);
    }

    /** Returns the answering peer with the best log if that is ahead of this replica's, or {@code NO_NODE}. */
    public int findCopySource() {
        int bestPeerId = NO_NODE;
        LogPosition best = log.getLastPosition();
        for (Map.Entry<Integer, Peer> entry : peers.entrySet()) {
            if (isAnswering(entry.getValue())
                    && !wouldLoseDetachedEntries(entry.getValue())
                    && entry.getValue().latestPosition().isAfter(best)) {
                bestPeerId = entry.getKey();
                best = entry.getValue().latestPosition();
            }
        }
        return bestPeerId;
    }

    /** Advances the proof, and returns true once it is complete and durable. */
    public boolean poll() {
        if (context.isMarkerUnconfirmed) {
            // Its peers may be unverified too, and count its answers only once it has copied their configuration.
            if (context.activeNanos >= Math.max(retransmitNanos, context.options.electionTimeoutNanos())) {
                sendRequests();
            }
            return generations.isVouched();
        }
        if (isProven) {
            generations.clearSuspicion();
            return context.isHardStateDurable();
        }
        if (isDataLossAccepted) {
            // Only the operator gives up a log that has been reported and not yet copied.
            peers.entrySet()
                    .removeIf(entry -> isSilent(entry.getKey())
                            && !entry.getValue().latestPosition().isAfter(log.getDurablePosition()));
            awaitedHolderIds.retainAll(context.getMembership().holderIds());
            listSlowHolders().stream()
                    .filter(nodeId -> !peers.containsKey(nodeId))
                    .forEach(awaitedHolderIds::add);
        }
        if (learnerTarget != null && !learnerTarget.isAfter(log.getDurablePosition())) {
            completeProof(context.getEpoch());
        } else if (isDataLossAccepted && hasDeletedMajority()) {
            replaceVoters();
        } else if (hasVoterProof()) {
            if (fenceEpoch == 0 && context.getEpoch() > 0 && mayHaveOtherCandidates()) {
                startFence(context.getEpoch() + 1);
            } else if (listVoterAnswers().stream().allMatch(answer -> answer.epoch() >= fenceEpoch)) {
                // If entries may be lost, a new timeline skips the epochs that only silent or lost voters have seen.
                boolean mayHaveLostEntries = !listSilentVoters().isEmpty()
                        || lacksEvidence()
                        || isSuperseded()
                        || isBehind(log.getDurablePosition());
                completeProof(
                        mayHaveLostEntries
                                ? Math.max(context.getEpoch(), reachedEpoch) + Timelines.EPOCHS_PER_TIMELINE
                                : context.getEpoch());
                if (mayHaveLostEntries) {
                    generations.startTimeline(context.getEpoch());
                }
            }
        }
        if (!isProven && context.activeNanos >= retransmitNanos) {
            sendRequests();
        }
        return false;
    }

    public String describeProblem() {
        if (context.isMarkerUnconfirmed) {
            return "waiting for another verified or restarted replica to confirm that this disk is current";
        }
        if (findCopySource() == NO_NODE && peers.values().stream().anyMatch(this::wouldLoseDetachedEntries)) {
            return describeDetachedLog();
        }
        if (hasDeletedMajority() && canReplaceVoters()) {
            return ("the best remaining log precedes completed moves, so acknowledged writes may be lost; "
                            + "run %s on each of the nodes %s to continue from it")
                    .formatted(COMMAND, context.getMembership().holderIds());
        }
        if (hasDeletedMajority()
                && isDataLossAccepted
                && !listUnansweringHolders().isEmpty()) {
            return "this log precedes completed moves; waiting for nodes %s, which must run, even with an empty directory"
                    .formatted(listUnansweringHolders());
        }
        if (context.getOwnMask() == 0) {
            return context.getOwnerNodeId() == NO_NODE
                    ? "new replica: waiting for an owner"
                    : "new replica: catching up with the log of node %s".formatted(context.getOwnerNodeId());
        }
        int sourceId = findCopySource();
        if (sourceId == NO_NODE && !listSlowHolders().isEmpty()) {
            return ("waiting for nodes %s, which are running but have not answered; check their disks and links, "
                            + "and that their `nodes` lists have the current address of node %s")
                    .formatted(listSlowHolders(), context.nodeId);
        }
        List<Integer> longerLogIds = peers.entrySet().stream()
                .filter(entry -> entry.getValue().latestPosition().isAfter(log.getLastPosition()))
                .map(Map.Entry::getKey)
                .toList();
        boolean lacksSource = sourceId == NO_NODE
                && (isSuperseded()
                        || isBehind(log.getLastPosition())
                        || (isDataLossAccepted && !longerLogIds.isEmpty()));
        List<Integer> silentIds = Stream.of(context.getConfiguration().getVoterIds(), longerLogIds, awaitedHolderIds)
                .flatMap(Collection::stream)
                .distinct()
                .filter(nodeId -> nodeId != context.nodeId
                        && (!peers.containsKey(nodeId)
                                || ((lacksSource || lacksEvidence()) && !isAnswering(peers.get(nodeId)))))
                .toList();
        boolean areSilentPeersGivenUp =
                isDataLossAccepted && hasEnoughAnswers() && silentIds.stream().noneMatch(peers::containsKey);
        if (!silentIds.isEmpty() && !areSilentPeersGivenUp) {
            return ("waiting for nodes %s to verify that this disk is current; if they are permanently lost, run %s, "
                            + "which may lose acknowledged writes")
                    .formatted(silentIds, COMMAND);
        }
        // A voter whose log precedes a completed change would wait forever to compare with a deleted replica.
        boolean lacksCompletedChange =
                sourceId == NO_NODE && (isSuperseded() || log.configurations.lacksCompletedChange());
        boolean isComparing = !lacksCompletedChange
                && listVoterAnswers().stream().anyMatch(answer -> answer.hasFlag(VerifyResponse.UNCOMPARED));
        if (!isDataLossAccepted && !isComparing && (lacksEvidence() || lacksSource)) {
            return ("a majority of replicas have empty or damaged disks, or unverifiable ones, so acknowledged writes may be lost; "
                            + "run %s on this node to continue from the best remaining log")
                    .formatted(COMMAND);
        }
        return sourceId == NO_NODE
                ? "verifying that this disk is current"
                : "catching up with the log of node %s".formatted(sourceId);
    }

    private String describeDetachedLog() {
        List<Integer> silentIds = context.listPeerIds().stream()
                .filter(peerId -> !isAnswering(peerId))
                .toList();
        String advice = silentIds.isEmpty()
                ? ", and no peer has all of the log that follows it; repair its manifest"
                : "; waiting for nodes %s, which may have the log that follows it; if they are permanently lost, repair the manifest"
                        .formatted(silentIds);
        return "the checkpoint was set aside as unreadable%s and restart this node, or run %s on it, which may lose acknowledged writes"
                .formatted(advice, COMMAND);
    }

    /** Returns whether a copy from {@code peer} would replace later entries that a repaired manifest makes usable again. */
    private boolean wouldLoseDetachedEntries(Peer peer) {
        return !isDataLossAccepted && log.getLastIndex() == 0 && context.detachedLogEnd.isAfter(peer.latestPosition());
    }

    /** A peer that has lost its disk cannot vouch for the marker, and is rebuilt only once the third replica has. */
    private boolean resumesSuspension(int peerId, VerifyResponse response) {
        return peerId == context.suspensionPeerId
                && (generations.isVouchedBy(peerId)
                        || (response.hasFlag(VerifyResponse.LOST) && generations.isVouched()));
    }

    private void sendRequests() {
        retransmitNanos = context.activeNanos + context.options.heartbeatNanos();
        VerifyRequest request = new VerifyRequest(
                context.getEpoch(), context.nonce, context.getHardState().certificate());
        context.listPeerIds().forEach(peerId -> context.send(peerId, request));
    }

    /** {@code epoch} is at least the highest reported. A vote for itself stands for any vote that was forgotten. */
    private void completeProof(long epoch) {
        isProven = true;
        context.saveHardState(new HardState(epoch, context.nodeId, false));
    }

    /** Returns whether completed moves have deleted so many voters of this log that the others cannot elect an owner. */
    private boolean hasDeletedMajority() {
        Configuration configuration = context.getConfiguration();
        return isSuperseded()
                && !configuration.isMajority(context.getMembership().holderIds().stream()
                        .mapToInt(configuration::getMask)
                        .sum());
    }

    /** Returns whether every holder answers and has no better log, and too few are verified to elect an owner. */
    private boolean canReplaceVoters() {
        Configuration replacement = createReplacement();
        int verifiedMask = replacement.getVoterIds().stream()
                .filter(this::isVerifiedPeer)
                .mapToInt(replacement::getMask)
                .sum();
        return completedVersion <= context.getMembership().completedVersion()
                && !context.checkpoints.isFetching()
                && listUnansweringHolders().isEmpty()
                && !replacement.isMajority(verifiedMask)
                && peers.values().stream()
                        .noneMatch(peer -> peer.latestPosition().isAfter(log.getDurablePosition()));
    }

    /**
     * Appends the map's voters in a new timeline, on the first of them that is unverified. All holders first answer in that
     * epoch, which equals a unanimous election: no earlier epoch commits any more, and a later owner's log supersedes the
     * entry. They store no vote, so the epoch is one that neither an election nor another voter's replacement can use.
     */
    private void replaceVoters() {
        Configuration replacement = createReplacement();
        List<Integer> voterIds = replacement.getVoterIds();
        int voterIndex = voterIds.indexOf(context.nodeId);
        if (voterIndex < 0
                || !voterIds.subList(0, voterIndex).stream().allMatch(this::isVerifiedPeer)
                || !hasEnoughAnswers()
                || !canReplaceVoters()) {
            return;
        }
        if (replacementEpoch == 0 || replacementEpoch != context.getEpoch()) {
            long nextTimeline = Math.max(context.getEpoch(), reachedEpoch) / Timelines.EPOCHS_PER_TIMELINE + 1;
            replacementEpoch =
                    nextTimeline * Timelines.EPOCHS_PER_TIMELINE + (voterIndex + 1) * REPLACEMENT_EPOCH_SPACING;
            startFence(replacementEpoch);
        } else if (peers.values().stream().allMatch(peer -> peer.answer().epoch() == replacementEpoch)) {
            log.append(new LogEntry(
                    log.getLastIndex() + 1, replacementEpoch, ConfigurationEntries.encodePayload(replacement)));
        }
    }

    private Configuration createReplacement() {
        Membership membership = context.getMembership();
        return new Configuration(membership.completedVersion(), membership.voters(), List.of());
    }

    private boolean isVerifiedPeer(int peerId) {
        Peer peer = peers.get(peerId);
        return peer != null && peer.isVerified();
    }

    private List<Integer> listUnansweringHolders() {
        return context.getMembership().holderIds().stream()
                .filter(nodeId -> nodeId != context.nodeId && !isAnswering(nodeId))
                .toList();
    }

    private boolean hasVoterProof() {
        LogPosition durable = log.getDurablePosition();
        return context.getOwnMask() != 0
                && log.getDurableIndex() >= log.configurations.getLatestIndex()
                && hasEnoughAnswers()
                && (isDataLossAccepted
                        // The best log can be that of a node which this replica's old log does not list yet.
                        ? peers.values().stream()
                                .noneMatch(peer -> peer.answer().required().isAfter(durable)
                                        && peer.latestPosition().isAfter(durable))
                        : !(lacksEvidence() || isSuperseded() || isBehind(durable)));
    }

    private boolean isBehind(LogPosition position) {
        return listVoterAnswers().stream().anyMatch(answer -> answer.required().isAfter(position));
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
     * Asks again in {@code epoch}, at least the last in which this replica can have voted. A voter that answers in it accepts
     * no entry of an earlier epoch, so no forgotten acknowledgement can still complete a quorum.
     */
    private void startFence(long epoch) {
        fenceEpoch = epoch;
        retransmitNanos = context.activeNanos;
        context.saveHardState(context.getHardState().withEpoch(fenceEpoch));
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

    private boolean isAnswering(int peerId) {
        Peer peer = peers.get(peerId);
        return peer != null && isAnswering(peer);
    }

    private boolean isSilent(int peerId) {
        return !isAnswering(peerId) && !listSlowHolders().contains(peerId);
    }

    /** Returns the running holders whose answers are late, as behind a saturated link or a slow fsync. */
    private List<Integer> listSlowHolders() {
        return context.getMembership().holderIds().stream()
                .filter(nodeId ->
                        nodeId != context.nodeId && !isAnswering(nodeId) && context.host.hasRecentInput(nodeId))
                .toList();
    }

    private boolean hasEnoughAnswers() {
        return awaitedHolderIds.isEmpty()
                && (listSilentVoters().isEmpty()
                        || (isDataLossAccepted && context.activeNanos - proofStartNanos >= answerTimeoutNanos));
    }

    private List<Integer> listSilentVoters() {
        return context.getConfiguration().getVoterIds().stream()
                .filter(nodeId -> nodeId != context.nodeId && !peers.containsKey(nodeId))
                .toList();
    }

    private List<Peer> listVoterPeers() {
        return peers.entrySet().stream()
                .filter(entry -> context.getConfiguration().getMask(entry.getKey()) != 0)
                .map(Map.Entry::getValue)
                .toList();
    }

    private List<VerifyResponse> listVoterAnswers() {
        return listVoterPeers().stream().map(Peer::answer).toList();
    }

    private boolean lacksEvidence() {
        List<VerifyResponse> answers = listVoterAnswers();
        long suspectCount = answers.stream()
                        .filter(answer -> answer.hasFlag(VerifyResponse.SUSPECT))
                        .count()
                + (generations.isSuspect() ? 1 : 0);
        return suspectCount > 1 || !answers.stream().allMatch(this::isEvidence);
    }

    private boolean isEvidence(VerifyResponse answer) {
        return context.getHardState().isLost()
                ? answer.hasFlag(VerifyResponse.VERIFIED)
                : !answer.hasFlag(VerifyResponse.LOST | VerifyResponse.UNCOMPARED);
    }
}
