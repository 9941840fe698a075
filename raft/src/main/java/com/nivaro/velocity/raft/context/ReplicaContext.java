package com.nivaro.velocity.raft.context;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.raft.log.ConfigurationHistory;
import com.nivaro.velocity.raft.log.FileIdentity;
import com.nivaro.velocity.raft.log.GenerationState;
import com.nivaro.velocity.raft.log.HardState;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.MachineIdentity;
import com.nivaro.velocity.raft.log.RaftLog;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.raft.log.StoredState;
import com.nivaro.velocity.raft.log.VerifiedRun;
import com.nivaro.velocity.raft.log.WriteTracker;
import com.nivaro.velocity.raft.message.Message;
import com.nivaro.velocity.raft.quorum.Configuration;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state and effects that all parts of a replica share. */
public final class ReplicaContext {
    private record DeferredMessage(long writeSequence, int nodeId, Message message) {}

    public final int nodeId;
    public final RaftOptions options;
    public final RaftHost host;
    public final LogStorage storage;
    public final WriteTracker writes;
    public final RaftLog log;
    public final FreshnessRounds rounds;
    public final CheckpointTracker checkpoints;
    public final CheckpointSources checkpointSources = new CheckpointSources(this);
    public final DiscardGuard discardGuard = new DiscardGuard(this);
    public final OwnershipPenalty penalty = new OwnershipPenalty(this);
    public final ElectionBackoff electionBackoff;
    public final SplittableRandom random;

    /** Distinguishes this start of the replica from every other. */
    public final long incarnation;

    /** The peer whose answer alone verifies this start, because the marker of a {@code Suspension} has survived. */
    public int suspensionPeerId;

    /** Whether the marker says that the replica was verified, which holds unless it has run on another machine since. */
    public boolean isMarkerUnconfirmed;

    public final FileIdentity fileIdentity;
    public final MachineIdentity machine;

    /** See {@link RecoveredLog#detachedEnd}. */
    public final LogPosition detachedLogEnd;

    /** Identifies the current verification. It equals {@link #incarnation} until the disk turns out to be old. */
    public long nonce;

    /** The monotonic time of the current call. */
    public long nowNanos;

    /** The time for failure detection: it starts at 0 and leaves out this replica's own pauses. */
    public long activeNanos;

    public boolean isVerified;
    public boolean isShuttingDown;
    public boolean isPollRequested = true;

    private final ArrayDeque<DeferredMessage> deferredMessages = new ArrayDeque<>();
    private final Map<Integer, Long> roundAtLastNonceByPeer = new HashMap<>();
    private Membership membership;
    private long lastSession;
    private HardState hardState;
    private @Nullable GenerationState generations;
    private VerifiedRun lastRun;
    private long hardStateSequence;
    private int ownerNodeId = NO_NODE;

    public ReplicaContext(
            int nodeId,
            Membership membership,
            RecoveryPoint checkpoint,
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
        nonce = incarnation;
        fileIdentity = recovered.fileIdentity();
        machine = recovered.machine();
        detachedLogEnd = recovered.detachedEnd();
        writes = new WriteTracker(options.diskTimeoutNanos());
        electionBackoff = new ElectionBackoff(options.electionTimeoutNanos());
        rounds = new FreshnessRounds(options, nowNanos);

        StoredState stored = StoredState.decode(recovered.hardState());
        hardState = stored.hardState();
        generations = stored.generations();
        lastRun = stored.lastRun();
        boolean isLost = hardState.isLost() || recovered.condition() == RecoveredLog.Condition.LOST;
        boolean isMarkerVoid = isLost || (generations != null && generations.isSuspect());
        isMarkerUnconfirmed = !isMarkerVoid && recovered.condition() == RecoveredLog.Condition.VERIFIED;
        suspensionPeerId = isMarkerVoid ? NO_NODE : recovered.suspensionPeerId();
        if (!hasMarker()) {
            storage.setVerified(false);
        }
        if (generations != null) {
            boolean isCopied = !hasMarker()
                    && (recovered.condition() == RecoveredLog.Condition.COPIED
                            || generations.fileIdentity().differsFrom(fileIdentity));
            generations = new GenerationState(
                    generations.history(),
                    generations.peerGenerations(),
                    generations.isSuspect() || isCopied,
                    fileIdentity);
        }
        long loggedEpoch = recovered.entries().isEmpty()
                ? checkpoint.epoch()
                : Math.max(checkpoint.epoch(), recovered.entries().getLast().epoch());
        if (loggedEpoch > hardState.epoch()) {
            writeHardState(new HardState(loggedEpoch, NO_NODE, isLost));
        } else if (isLost) {
            writeHardState(new HardState(hardState.epoch(), hardState.votedFor(), true));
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

    public void advanceTime(long newNowNanos) {
        // A running replica is polled every heartbeat interval, so a much longer gap is its own pause.
        activeNanos += Math.clamp(newNowNanos - nowNanos, 0, 2 * options.heartbeatNanos());
        nowNanos = Math.max(nowNanos, newNowNanos);
        electionBackoff.advanceTime(activeNanos, ownerNodeId != NO_NODE);
    }

    public void requestPoll() {
        isPollRequested = true;
        host.requestPoll();
    }

    public Membership getMembership() {
        return membership;
    }

    public void setMembership(Membership newMembership) {
        membership = newMembership;
    }

    public Configuration getConfiguration() {
        return log.configurations.getLatest();
    }

    /** Returns 0 on a learner. */
    public int getOwnMask() {
        return getConfiguration().getMask(nodeId);
    }

    /** Returns the other voters, learners and owner. */
    public List<Integer> listPeerIds() {
        return Stream.of(getConfiguration().getVoterIds(), membership.holderIds(), List.of(ownerNodeId))
                .flatMap(List::stream)
                .filter(peerId -> peerId != nodeId && peerId != NO_NODE)
                .distinct()
                .toList();
    }

    /** Returns a number for a stream of entries that exceeds all earlier ones, also those of a removed follower. */
    public long createSession() {
        return ++lastSession;
    }

    public void recordNonce(int peerId) {
        roundAtLastNonceByPeer.put(peerId, rounds.getStartedRound());
    }

    /** Returns the last round that had started when {@code peerId} last asked to verify its disk, or 0. */
    public long getRoundAtLastNonce(int peerId) {
        return roundAtLastNonceByPeer.getOrDefault(peerId, 0L);
    }

    public long getEpoch() {
        return hardState.epoch();
    }

    public HardState getHardState() {
        return hardState;
    }

    public void saveHardState(HardState state) {
        if (isVerified && state.epoch() > getEpoch()) {
            electionBackoff.recordEpochEnd(log.getPosition(log.getCommitIndex()).epoch() == getEpoch());
        }
        writeHardState(state);
    }

    private void writeHardState(HardState state) {
        hardState = state;
        hardStateSequence = writeStoredState();
    }

    /** Returns null until the first generation of a new or converted disk has begun. */
    public @Nullable GenerationState getGenerations() {
        return generations;
    }

    /** Delays no vote and no campaign, unlike {@link #saveHardState}. */
    public void saveGenerations(GenerationState state) {
        generations = state;
        writeStoredState();
    }

    public VerifiedRun getLastRun() {
        return lastRun;
    }

    /** Delays no vote and no campaign. */
    public void saveLastRun(VerifiedRun run) {
        lastRun = run;
        writeStoredState();
    }

    private long writeStoredState() {
        return writes.recordWrite(storage.saveHardState(new StoredState(hardState, generations, lastRun).encode()));
    }

    /** Returns whether this unverified start has found a marker that is level with its disk. */
    public boolean hasMarker() {
        return isMarkerUnconfirmed || suspensionPeerId != NO_NODE;
    }

    public boolean isHardStateDurable() {
        return writes.isDurable(hardStateSequence);
    }

    public int getOwnerNodeId() {
        return ownerNodeId;
    }

    public void setOwner(int newOwnerNodeId) {
        if (newOwnerNodeId != ownerNodeId) {
            ownerNodeId = newOwnerNodeId;
            rounds.expedite(nowNanos);
            host.onOwnerChanged(newOwnerNodeId, getEpoch());
        }
    }

    /** The link to a hung process stays writable, so both conditions are needed. */
    public boolean isResponsive(int peerId) {
        return host.isWritable(peerId) && host.isReachable(peerId);
    }

    /** Returns whether this replica may become the owner. */
    public boolean canCampaign() {
        return isHealthy() && getOwnMask() != 0;
    }

    public boolean isHealthy() {
        return isVerified && !isShuttingDown && !checkpoints.isFetching() && !writes.isStalled();
    }

    public void send(int peerId, Message message) {
        message.write(host.beginMessage(peerId));
        host.endMessage(peerId);
    }

    /**
     * Sends {@code message} once every write so far is durable. It is dropped if one of its type already waits for
     * that peer, which bounds the queue; requests are retransmitted.
     */
    public void sendWhenDurable(int peerId, Message message) {
        for (DeferredMessage deferred : deferredMessages) {
            if (deferred.nodeId() == peerId && deferred.message().getClass() == message.getClass()) {
                return;
            }
        }
        deferredMessages.addLast(new DeferredMessage(writes.getLastSequence(), peerId, message));
    }

    public void sendDurableMessages() {
        while (!deferredMessages.isEmpty()
                && writes.isDurable(deferredMessages.getFirst().writeSequence())) {
            DeferredMessage deferred = deferredMessages.removeFirst();
            send(deferred.nodeId(), deferred.message());
        }
    }
}
