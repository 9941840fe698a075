package com.nivaro.velocity.raft.verification;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.Generation;
import com.nivaro.velocity.raft.log.GenerationHistory;
import com.nivaro.velocity.raft.log.GenerationState;
import com.nivaro.velocity.raft.message.Message.GenerationRequest;
import com.nivaro.velocity.raft.message.Message.GenerationResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Lets the peers of a replica remember how far its disk has come, which exposes an old copy even if its marker is
 * valid. A peer replaces the generation that it has stored only by that of a history which contains it. Each side sends
 * only durable state. See {@code journal/bugs/data-loss/return-to-previous-machine.md}.
 */
public final class GenerationExchange {
    private static final int ELECTION_TIMEOUTS_PER_GENERATION = 5;

    /** A timeline's generation numbers start at its number times this, above those that silent peers remember. */
    private static final long GENERATIONS_PER_TIMELINE = 1L << 40;

    private final ReplicaContext context;

    /** The peers that have stored a generation of this start, and whose own generation this replica has stored. */
    private final Set<Integer> comparedPeerIds = new HashSet<>();

    /** Those of them whose own disk is verified, or has a marker. */
    private final Set<Integer> confirmingPeerIds = new HashSet<>();

    /** Senders that this replica's configuration and map may not list yet. */
    private final Set<Integer> senderIds = new TreeSet<>();

    private final Map<Integer, Generation> echoesByPeer = new HashMap<>();
    private boolean isStarted;
    private long retransmitNanos;
    private long nextGenerationNanos;
    private long generationLogIndex = -1;

    public GenerationExchange(ReplicaContext context) {
        this.context = context;
    }

    /** Returns whether {@code peerId} has had the chance to report this disk as old, and the reverse. */
    public boolean hasCompared(int peerId) {
        return comparedPeerIds.contains(peerId);
    }

    public boolean hasComparedWithAllVoters() {
        return context.getConfiguration().getVoterIds().stream()
                .allMatch(nodeId -> nodeId == context.nodeId || hasCompared(nodeId));
    }

    /** Returns whether {@code peerId} would know of a start of this replica on another machine, and knows of none. */
    public boolean isConfirmedBy(int peerId) {
        return confirmingPeerIds.contains(peerId);
    }

    public boolean hasStoredGeneration(int peerId) {
        return getState().peerGenerations().containsKey(peerId);
    }

    /** Returns whether {@code peerId} has stored this replica's latest generation on its present connection. */
    boolean isLatestStoredBy(int peerId) {
        return getState().history().getLatest().equals(echoesByPeer.get(peerId));
    }

    public boolean isConfirmed() {
        return !confirmingPeerIds.isEmpty();
    }

    /**
     * Lets a verified voter confirm a marker although its log may lack its own promotion. It takes itself for a learner until an
     * owner is elected, and it has stored the same generations as if it had that entry.
     */
    void addLaggingVoter(int peerId) {
        if (echoesByPeer.containsKey(peerId)) {
            confirmingPeerIds.add(peerId);
        }
    }

    public boolean isSuspect() {
        GenerationState state = context.getGenerations();
        return state != null && state.isSuspect();
    }

    /** Starts a comparison with {@code peerId}, also if it is no known peer. */
    public void requestComparison(int peerId) {
        senderIds.add(peerId);
    }

    /** Either side's memory may have been rolled back with its disk, which resets the connection. */
    public void forgetPeer(int peerId) {
        comparedPeerIds.remove(peerId);
        echoesByPeer.remove(peerId);
    }

    /** Records that verification has shown a suspect disk to be complete. */
    public void clearSuspicion() {
        if (isSuspect()) {
            context.saveGenerations(getState().withSuspect(false));
            context.saveHardState(context.getHardState());
        }
    }

    /** Continues above the generations of lost disks, after accepted data loss has started the timeline of {@code epoch}. */
    public void startTimeline(long epoch) {
        startGenerationAfter(Math.max(
                getState().history().getLatest().number(),
                epoch / Timelines.EPOCHS_PER_TIMELINE * GENERATIONS_PER_TIMELINE));
    }

    /** Returns whether {@code request} has shown this disk to be old. */
    public boolean receiveRequest(int peerId, GenerationRequest request) {
        boolean isOld = compareStates(peerId, request.isVerified(), request.state());
        requestComparison(peerId);
        boolean isConfirming = !isOld && context.getOwnMask() != 0 && (context.isVerified || context.hasMarker());
        context.sendWhenDurable(
                peerId,
                new GenerationResponse(request.nonce(), context.isVerified && !isOld, isConfirming, getState()));
        return isOld;
    }

    /** Returns whether {@code response} has shown this disk to be old. */
    public boolean receiveResponse(int peerId, GenerationResponse response) {
        if (compareStates(peerId, response.isVerified(), response.state())) {
            return true;
        }
        Generation latest = getState().history().getLatest();
        Generation echo = response.state().peerGenerations().get(context.nodeId);
        Generation stored = getState().peerGenerations().get(peerId);
        if (response.nonce() == context.nonce
                && (echo == null || echo.equals(latest))
                && (stored == null || response.state().history().contains(stored))) {
            comparedPeerIds.add(peerId);
            senderIds.remove(peerId);
            if (echo != null) {
                echoesByPeer.put(peerId, echo);
                if (response.isConfirming()) {
                    confirmingPeerIds.add(peerId);
                }
            }
        }
        return false;
    }

    public void poll() {
        if (context.isVerified && isGenerationDue()) {
            nextGenerationNanos =
                    context.activeNanos + ELECTION_TIMEOUTS_PER_GENERATION * context.options.electionTimeoutNanos();
            generationLogIndex = context.log.getDurableIndex();
            startGenerationAfter(getState().history().getLatest().number());
        }
        if (context.activeNanos >= retransmitNanos) {
            retransmitNanos = context.activeNanos + context.options.heartbeatNanos();
            senderIds.forEach(this::sendRequest);
            senderIds.clear();
            context.listPeerIds().forEach(this::sendRequest);
        }
    }

    private void sendRequest(int peerId) {
        GenerationState state = getState();
        boolean isNeeded = !context.isVerified || !isLatestStoredBy(peerId);
        if (isNeeded && context.host.isWritable(peerId)) {
            context.sendWhenDurable(peerId, new GenerationRequest(context.nonce, context.isVerified, state));
        }
    }

    private boolean isGenerationDue() {
        return context.activeNanos >= nextGenerationNanos
                && context.log.getDurableIndex() != generationLogIndex
                && context.getConfiguration().getVoterIds().stream().anyMatch(this::isLatestStoredBy);
    }

    /** Stores what is new in a peer's state, and returns whether it holds a generation that this disk lacks. */
    private boolean compareStates(int peerId, boolean isPeerVerified, GenerationState peerState) {
        GenerationState state = getState();
        Generation stored = state.peerGenerations().get(peerId);
        // A lost replica has forgotten what it knew, and relearns it from verified replicas only.
        if (stored == null
                ? isPeerVerified || !context.getHardState().isLost()
                : peerState.history().contains(stored)) {
            state = state.withPeerGeneration(peerId, peerState.history().getLatest());
        }
        if (isPeerVerified) {
            state = mergeThirdParties(state, peerState);
        }
        if (!state.equals(getState())) {
            context.saveGenerations(state);
        }
        Generation remembered = peerState.peerGenerations().get(context.nodeId);
        if (remembered == null || state.history().contains(remembered)) {
            return false;
        }
        context.saveGenerations(state.withSuspect(true));
        startGenerationAfter(
                Math.max(remembered.number(), state.history().getLatest().number()));
        comparedPeerIds.clear();
        confirmingPeerIds.clear();
        return true;
    }

    /** A new replica so learns the generation of a voter that it has never reached. */
    private GenerationState mergeThirdParties(GenerationState state, GenerationState peerState) {
        GenerationState merged = state;
        for (Map.Entry<Integer, Generation> entry : peerState.peerGenerations().entrySet()) {
            Generation stored = state.peerGenerations().get(entry.getKey());
            if (entry.getKey() != context.nodeId
                    && (stored == null || stored.number() < entry.getValue().number())) {
                merged = merged.withPeerGeneration(entry.getKey(), entry.getValue());
            }
        }
        return merged;
    }

    private void startGenerationAfter(long baseNumber) {
        context.saveGenerations(
                getState().withHistory(GenerationHistory.startAfter(baseNumber, context.random.nextLong())));
        retransmitNanos = context.activeNanos;
    }

    /** The first call begins the generation of this start. */
    private GenerationState getState() {
        GenerationState state = context.getGenerations();
        if (isStarted && state != null) {
            return state;
        }
        isStarted = true;
        long id = context.random.nextLong();
        GenerationState started = state == null
                ? new GenerationState(GenerationHistory.startAfter(0, id), Map.of(), false, context.fileIdentity)
                : state.withHistory(state.history().appendGeneration(id));
        context.saveGenerations(started);
        return started;
    }
}
