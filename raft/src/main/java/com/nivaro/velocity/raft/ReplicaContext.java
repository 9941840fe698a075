package com.nivaro.velocity.raft;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The state and effects that all parts of a replica share. */
final class ReplicaContext {
    private record DeferredMessage(long writeSequence, int nodeId, Message message) {}

    final int nodeId;
    final RaftOptions options;
    final RaftHost host;
    final LogStorage storage;
    final WriteTracker writes;
    final RaftLog log;
    final FreshnessRounds rounds;
    final CheckpointTracker checkpoints;
    final CheckpointSources checkpointSources = new CheckpointSources(this);
    final OwnershipPenalty penalty = new OwnershipPenalty(this);
    final SplittableRandom random;

    /** Distinguishes this start of the replica from every other. */
    final long incarnation;

    /** The peer whose answer alone verifies this start, because the marker of a {@link Suspension} has survived. */
    final int suspensionPeerId;

    /** The monotonic time of the current call. */
    long nowNanos;

    /** The time for failure detection: it starts at 0 and leaves out this replica's own pauses. */
    long activeNanos;

    boolean isVerified;
    boolean isShuttingDown;
    boolean isPollRequested = true;

    private final ArrayDeque<DeferredMessage> deferredMessages = new ArrayDeque<>();
    private final Map<Integer, Long> roundAtLastNonceByPeer = new HashMap<>();
    private Membership membership;
    private long lastSession;
    private HardState hardState;
    private long hardStateSequence;
    private int ownerNodeId = NO_NODE;

    ReplicaContext(
            int nodeId,
            Membership membership,
            LogPoint checkpoint,
            RecoveredLog recovered,
            LogStorage storage,
            RaftHost host,
            RaftOptions options,
            long randomSeed,
            long nowNanos) {
        this.nodeId = nodeId;
        this.membership = membership;
        this.storage = storage;
        this.host = host;
        this.options = options;
        this.nowNanos = nowNanos;
        random = new SplittableRandom(new SplittableRandom(randomSeed).nextLong() + nowNanos);
        incarnation = random.nextLong();
        writes = new WriteTracker(options.diskTimeoutNanos());
        rounds = new FreshnessRounds(options, nowNanos);

        hardState = HardState.decode(recovered.hardState());
        boolean isLost = hardState.isLost() || recovered.condition() == RecoveredLog.Condition.LOST;
        isVerified = !isLost && recovered.condition() == RecoveredLog.Condition.VERIFIED;
        suspensionPeerId = isLost ? NO_NODE : recovered.suspensionPeerId();
        if (suspensionPeerId == NO_NODE) {
            storage.setVerified(isVerified);
        }
        long loggedEpoch = recovered.entries().isEmpty()
                ? checkpoint.epoch()
                : Math.max(checkpoint.epoch(), recovered.entries().getLast().epoch());
        if (loggedEpoch > hardState.epoch()) {
            saveHardState(new HardState(loggedEpoch, NO_NODE, isLost));
        } else if (isLost) {
            saveHardState(new HardState(hardState.epoch(), hardState.votedFor(), true));
        }
        log = new RaftLog(
                checkpoint,
                recovered.entries(),
                new ConfigurationHistory(membership),
                storage,
                writes,
                options.sizeLimits().tailBytes());
        checkpoints = new CheckpointTracker(checkpoint.index(), storage, host, options);
    }

    void advanceTime(long newNowNanos) {
        // A running replica is polled every heartbeat interval, so a much longer gap is its own pause.
        activeNanos += Math.clamp(newNowNanos - nowNanos, 0, 2 * options.heartbeatNanos());
        nowNanos = Math.max(nowNanos, newNowNanos);
    }

    void requestPoll() {
        isPollRequested = true;
    }

    Membership getMembership() {
        return membership;
    }

    void setMembership(Membership newMembership) {
        membership = newMembership;
    }

    Configuration getConfiguration() {
        return log.configurations.getLatest();
    }

    /** Returns 0 on a learner. */
    int getOwnMask() {
        return getConfiguration().getMask(nodeId);
    }

    /** Returns the other voters, learners and owner. */
    List<Integer> listPeerIds() {
        return Stream.of(getConfiguration().getVoterIds(), membership.holderIds(), List.of(ownerNodeId))
                .flatMap(List::stream)
                .filter(peerId -> peerId != nodeId && peerId != NO_NODE)
                .distinct()
                .toList();
    }

    /** Returns a number for a stream of entries that exceeds all earlier ones, also those of a removed follower. */
    long createSession() {
        return ++lastSession;
    }

    void recordNonce(int peerId) {
        roundAtLastNonceByPeer.put(peerId, rounds.getStartedRound());
    }

    /** Returns the last round that had started when {@code peerId} last asked to verify its disk, or 0. */
    long getRoundAtLastNonce(int peerId) {
        return roundAtLastNonceByPeer.getOrDefault(peerId, 0L);
    }

    long getEpoch() {
        return hardState.epoch();
    }

    HardState getHardState() {
        return hardState;
    }

    void saveHardState(HardState state) {
        hardState = state;
        hardStateSequence = writes.recordWrite(storage.saveHardState(state.encode()));
    }

    boolean isHardStateDurable() {
        return writes.isDurable(hardStateSequence);
    }

    int getOwnerNodeId() {
        return ownerNodeId;
    }

    void setOwner(int newOwnerNodeId) {
        if (newOwnerNodeId != ownerNodeId) {
            ownerNodeId = newOwnerNodeId;
            rounds.expedite(nowNanos);
            host.onOwnerChanged(newOwnerNodeId, getEpoch());
        }
    }

    /** The link to a hung process stays writable, so both conditions are needed. */
    boolean isResponsive(int peerId) {
        return host.isWritable(peerId) && host.isReachable(peerId);
    }

    /** Returns whether this replica may become the owner. */
    boolean canCampaign() {
        return isHealthy() && getOwnMask() != 0;
    }

    boolean isHealthy() {
        return isVerified && !isShuttingDown && !checkpoints.isFetching() && !writes.isStalled();
    }

    void send(int peerId, Message message) {
        message.write(host.beginMessage(peerId));
        host.endMessage(peerId);
    }

    /**
     * Sends {@code message} once every write so far is durable. It is dropped if one of its type already waits for
     * that peer, which bounds the queue; requests are retransmitted.
     */
    void sendWhenDurable(int peerId, Message message) {
        for (DeferredMessage deferred : deferredMessages) {
            if (deferred.nodeId() == peerId && deferred.message().getClass() == message.getClass()) {
                return;
            }
        }
        deferredMessages.addLast(new DeferredMessage(writes.getLastSequence(), peerId, message));
    }

    void sendDurableMessages() {
        while (!deferredMessages.isEmpty()
                && writes.isDurable(deferredMessages.getFirst().writeSequence())) {
            DeferredMessage deferred = deferredMessages.removeFirst();
            send(deferred.nodeId(), deferred.message());
        }
    }
}
