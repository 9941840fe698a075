package com.nivaro.velocity.raft;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.upgrade.FeatureGate;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.raft.context.RaftHost;
import com.nivaro.velocity.raft.log.EntryType;
import com.nivaro.velocity.raft.log.FileIdentity;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.MachineIdentity;
import com.nivaro.velocity.raft.log.RecoveredLog;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** A replica's host and disk. Writes become durable one step after they are made, unless the disk is stalled. */
public final class TestNode implements RaftHost, LogStorage {
    private record Write(Runnable effect, long durableNanos) {}

    public final int id;
    public final List<Integer> appliedValues = new ArrayList<>();
    final List<Integer> savedValues = new ArrayList<>();
    boolean canSave = true;
    public RaftReplica replica;
    public boolean isRunning;
    boolean isPaused;
    public boolean isDiskStalled;
    boolean isShortOfResources;
    boolean isCatchingUp;
    int stallPercent;
    int syncDelayMillis;
    public IntPredicate isPeerReachable = _ -> true;
    IntPredicate hasPeerInput = _ -> false;
    IntPredicate isPeerSuspected = _ -> false;
    long failbackOffsetNanos;
    public boolean isMarkedVerified;
    public boolean hasDamagedCheckpoint;

    FileIdentity fileIdentity = new FileIdentity(1, 1);
    MachineIdentity machine = new MachineIdentity(1, 1);
    int featureLevel = FeatureRange.CURRENT_BUILD.maxLevel();
    int suspensionPeerId;
    int storageReadCount;
    long releasedIndex;
    public long peerNeededIndex;
    public int fetchSourceId;

    private final TestGroup group;
    private final ByteWriter message = new ByteWriter();
    private final List<Write> unsyncedWrites = new ArrayList<>();
    private final List<Runnable> pendingReads = new ArrayList<>();
    private final TreeMap<Long, LogEntry> entries = new TreeMap<>();
    private byte[] hardState = new byte[0];
    private long writeSequence;

    TestNode(TestGroup group, int id) {
        this.group = group;
        this.id = id;
    }

    public void start(RecoveredLog.Condition condition) {
        start(condition, RecoveryPoint.EMPTY);
    }

    /** Starts a new process, which loses the unsynced writes of the last. */
    public void start(RecoveredLog.Condition condition, RecoveryPoint checkpoint) {
        unsyncedWrites.clear();
        pendingReads.clear();
        appliedValues.clear();
        RecoveredLog log = new RecoveredLog(
                        hardState,
                        List.copyOf(entries.tailMap(checkpoint.index() + 1).values()),
                        condition,
                        suspensionPeerId,
                        fileIdentity)
                .withMachine(machine);
        replica = new RaftReplica(
                id, group.membership, checkpoint, log, this, this, group.options, ++group.startCount, group.nowNanos);
        isRunning = true;
    }

    public void startAsFounder() {
        entries.clear();
        hardState = FoundingReplicas.encodeHardState();
        start(RecoveredLog.Condition.UNVERIFIED);
    }

    public void startWithEmptyDisk() {
        entries.clear();
        hardState = new byte[0];
        start(RecoveredLog.Condition.LOST);
    }

    /** Starts a new process without the marker. */
    public void reboot() {
        suspensionPeerId = 0;
        start(RecoveredLog.Condition.UNVERIFIED);
    }

    /** Returns an action that puts the present disk back, and reboots. */
    public Runnable copyDisk() {
        return copyDisk(this::reboot);
    }

    /** Returns an action that puts the present disk back beside the present marker, which a reboot has not removed. */
    public Runnable copyDiskAndMarker() {
        RecoveredLog.Condition condition =
                isMarkedVerified ? RecoveredLog.Condition.VERIFIED : RecoveredLog.Condition.UNVERIFIED;
        int copiedPeerId = suspensionPeerId;
        return copyDisk(() -> {
            suspensionPeerId = copiedPeerId;
            start(condition);
        });
    }

    private Runnable copyDisk(Runnable startAction) {
        Map<Long, LogEntry> copiedEntries = Map.copyOf(entries);
        byte[] copiedHardState = hardState;
        return () -> {
            entries.clear();
            entries.putAll(copiedEntries);
            hardState = copiedHardState;
            startAction.run();
        };
    }

    public byte[] getHardState() {
        return hardState;
    }

    void deleteStoredEntries() {
        entries.clear();
    }

    void runStep() {
        if (!isDiskStalled) {
            while (!unsyncedWrites.isEmpty() && unsyncedWrites.getFirst().durableNanos() <= group.nowNanos) {
                unsyncedWrites.removeFirst().effect().run();
            }
            replica.onDurable(writeSequence - unsyncedWrites.size());
        }
        pendingReads.forEach(Runnable::run);
        pendingReads.clear();
        replica.poll(group.nowNanos);
    }

    @Override
    public ByteWriter beginMessage(int nodeId) {
        message.clear();
        return message;
    }

    @Override
    public void endMessage(int nodeId) {
        group.send(id, nodeId, message.toByteArray());
    }

    @Override
    public boolean isReachable(int nodeId) {
        return isPeerReachable.test(nodeId);
    }

    @Override
    public boolean hasRecentInput(int nodeId) {
        return hasPeerInput.test(nodeId);
    }

    @Override
    public boolean isSuspected(int nodeId) {
        return isPeerSuspected.test(nodeId);
    }

    @Override
    public FeatureGate getFeatureGate() {
        return level -> level <= featureLevel;
    }

    @Override
    public boolean isShortOfResources() {
        return isShortOfResources;
    }

    @Override
    public int getStallPercent() {
        return stallPercent;
    }

    @Override
    public boolean isNodeCatchingUp() {
        return isCatchingUp;
    }

    @Override
    public long getFailbackOffsetNanos() {
        return failbackOffsetNanos;
    }

    @Override
    public boolean isWritable(int nodeId) {
        return true;
    }

    @Override
    public void applyEntry(long index, long epoch, byte[] payload, int offset) {
        appliedValues.add((int) payload[offset]);
    }

    @Override
    public void onOwnerChanged(int ownerNodeId, long epoch) {
        group.highestOwnedEpoch = Math.max(group.highestOwnedEpoch, ownerNodeId == id ? epoch : 0);
    }

    @Override
    public void fetchCheckpoint(int sourceNodeId) {
        fetchSourceId = sourceNodeId;
    }

    @Override
    public void saveReplica(long firstIndex, LogPosition end, Consumer<Boolean> callback) {
        pendingReads.add(() -> {
            if (canSave) {
                entries.subMap(firstIndex, end.index() + 1).values().stream()
                        .filter(entry -> entry.payload()[0] == EntryType.COMMANDS)
                        .forEach(entry -> savedValues.add((int) entry.payload()[1]));
            }
            callback.accept(canSave);
        });
    }

    @Override
    public long appendEntry(LogEntry entry) {
        return submitWrite(() -> {
            entries.tailMap(entry.index()).clear();
            entries.put(entry.index(), entry);
        });
    }

    @Override
    public long saveHardState(byte[] bytes) {
        return submitWrite(() -> hardState = bytes);
    }

    @Override
    public long resetLog(long index, long epoch) {
        return submitWrite(entries::clear);
    }

    @Override
    public void setVerified(boolean verified) {
        isMarkedVerified = verified;
        suspensionPeerId = 0;
    }

    @Override
    public void setSuspended(int peerId) {
        isMarkedVerified = false;
        suspensionPeerId = peerId;
    }

    @Override
    public boolean hasDamagedCheckpoint() {
        return hasDamagedCheckpoint;
    }

    @Override
    public void onCheckpointNeeded() {
        pendingReads.add(() -> replica.onCheckpointDurable(replica.getAppliedIndex()));
    }

    @Override
    public void readEntries(long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        storageReadCount++;
        pendingReads.add(() -> callback.accept(
                Optional.ofNullable(entries.get(firstIndex)).stream().toList()));
    }

    @Override
    public void releaseEntries(long checkpointIndex, long neededIndex) {
        releasedIndex = checkpointIndex;
        peerNeededIndex = neededIndex;
    }

    private long submitWrite(Runnable effect) {
        unsyncedWrites.add(new Write(effect, group.nowNanos + syncDelayMillis * 1_000_000L));
        return ++writeSequence;
    }
}
