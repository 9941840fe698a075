package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.context.ClusterClock;
import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.delta.CommandLog;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.packing.EntryPacker;
import com.nivaro.velocity.processor.state.PartitionLineage;
import com.nivaro.velocity.processor.state.RetentionHorizon;
import com.nivaro.velocity.processor.state.TimeSteps;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.upgrade.Feature;
import com.nivaro.velocity.protocol.upgrade.FeatureGate;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Collects an owner's commands into log entries and stamps them with log time. An entry is proposed as soon as the
 * previous one is durable here, so batches grow with load and an idle partition adds no delay.
 */
public final class EntryProposer implements CommandLog {
    /** The followers can commit without the owner's disk, so a slow fsync holds an entry back for at most this long. */
    private static final long MAX_OPEN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long MAX_ENTRY_AGE_MILLIS = 100;

    public static final int MAX_ENTRY_BYTES = 128 * 1024;
    private static final int HEADER_BYTES = RaftReplica.PAYLOAD_HEADER_BYTES + Long.BYTES;

    private final RaftReplica raft;
    private final ClusterClock clock;
    private final FeatureGate featureGate;
    private final PartitionState state;
    private final HorizonLag horizonLag;
    private final ByteWriter openEntry = new ByteWriter();
    private final EntryPacker packer;
    private final ArrayDeque<ProposedEntry> proposedEntries = new ArrayDeque<>();
    private final List<PendingWrite> openWrites = new ArrayList<>();
    private final LongArrayList openLatches = new LongArrayList();
    private int openCommandCount;
    private long lastProposalNanos;
    private long logTime;
    private boolean isTimeStepPending;

    /** Whether cluster time was disputed when the open entry got its time. */
    private boolean isOpenTimeUncertain;

    private boolean isOpenEntryLabelled;

    EntryProposer(ShardContext context, RaftReplica raft, PartitionState state, HorizonLag horizonLag, long nowNanos) {
        this.raft = raft;
        packer = context.packer();
        clock = context.clock();
        featureGate = context.host().getFeatureGate();
        this.horizonLag = horizonLag;
        this.state = state;
        logTime = state.getLogTime();
        lastProposalNanos = nowNanos;
        openEntry.reserveBytes(HEADER_BYTES);
    }

    /** Returns the log time of the open entry, or else of the last one. */
    long getLogTime() {
        return logTime;
    }

    @Override
    public boolean isSteppingTime() {
        if (isTimeStepPending || clock.refutes(logTime)) {
            return true;
        }
        RetentionHorizon horizon = state.getTimeSteps().getHorizon();
        return (state.hasRetention() && !horizon.hasLag())
                || horizonLag.computeLagMillis(horizon, state.getLogTime()) != horizon.getLagMillis()
                || clock.refutes(horizon.getTime(0));
    }

    /** Returns whether a new entry is applied with the partition's epochs recorded. A node can learn of the level late. */
    boolean recordsEpochs() {
        return state.getLineage().getEpochs().isRecording() || featureGate.isActive(Feature.EPOCH_HISTORY);
    }

    /** Proposes the step of {@link #isSteppingTime} once every earlier entry has been applied. */
    void proposeTimeStep(long nowNanos) {
        if (openCommandCount == 0 && proposedEntries.isEmpty()) {
            long time = clock.refutes(logTime) ? clock.getTimeMillis() : Math.max(logTime, clock.getTimeMillis());
            RetentionHorizon horizon = state.getTimeSteps().getHorizon();
            boolean lowersHorizon = time < logTime || clock.refutes(horizon.getTime(0));
            long lagMillis = horizonLag.computeLagMillis(horizon, logTime);
            TimeSteps.writeLagCommand(lagMillis, time, lowersHorizon, openEntry);
            state.writeTimeStepCommand(time, openEntry);
            openCommandCount += 2;
            proposeEntry(nowNanos);
            logTime = time;
            isTimeStepPending = true;
        }
    }

    void addWrite(PendingWrite write, long nowNanos) {
        // The open entry can be from before the end of a dispute, or from before a pause of this process.
        if (openCommandCount > 0
                && (isOpenTimeUncertain != clock.isDisputed()
                        || clock.getTimeMillis() - logTime > MAX_ENTRY_AGE_MILLIS)) {
            proposeEntry(nowNanos);
        }
        stampEntry();
        if (clock.isDisputed() && !isOpenEntryLabelled) {
            SizePrefix.endContent(openEntry, CommandType.UNCERTAIN_TIME.beginCommand(openEntry));
            openCommandCount++;
            isOpenEntryLabelled = true;
        }
        write.prepared.writeCommand(write.stored, logTime, openEntry);
        write.commandIndex = openCommandCount;
        openWrites.add(write);
        countCommand(nowNanos);
    }

    @Override
    public void addInternalCommand(Consumer<ByteWriter> commandEncoder, long nowNanos) {
        stampEntry();
        int previousSize = openEntry.getSize();
        try {
            commandEncoder.accept(openEntry);
        } catch (MalformedDataException exception) {
            openEntry.truncate(previousSize);
            throw exception;
        }
        countCommand(nowNanos);
    }

    /** Proposes the open entry if it is due, and returns the next deadline. */
    long poll(long nowNanos) {
        if (openCommandCount == 0) {
            return Instants.NO_DEADLINE;
        }
        if (raft.getDurableIndex() < raft.getLastIndex() && nowNanos < lastProposalNanos + MAX_OPEN_NANOS) {
            return lastProposalNanos + MAX_OPEN_NANOS;
        }
        proposeEntry(nowNanos);
        return Instants.NO_DEADLINE;
    }

    /** Returns the requests of the entry at {@code index}, which is the next to be applied. */
    ProposedEntry removeProposedEntry(long index) {
        ProposedEntry entry = proposedEntries.poll();
        if (entry == null || entry.index() != index) {
            throw new IllegalStateException("the owner in epoch=%s applies index=%s, which it did not propose"
                    .formatted(raft.getEpoch(), index));
        }
        isTimeStepPending = false;
        return entry;
    }

    byte @Nullable [] createStepDownEntry() {
        if (proposedEntries.isEmpty() || state.getLineage().getEpochs().isRecording()) {
            return null;
        }
        ByteWriter entry = new ByteWriter();
        entry.reserveBytes(RaftReplica.PAYLOAD_HEADER_BYTES);
        state.writeStepDownCommand(entry.writeLong(logTime));
        return entry.toByteArray();
    }

    void forEachOpenWrite(Consumer<PendingWrite> action) {
        openWrites.forEach(action);
    }

    void abandonProposedRequests(String reason) {
        proposedEntries.forEach(entry -> entry.answers().abandonRequests(reason));
    }

    private void countCommand(long nowNanos) {
        openCommandCount++;
        if (openEntry.getSize() >= MAX_ENTRY_BYTES) {
            proposeEntry(nowNanos);
        }
    }

    private void proposeEntry(long nowNanos) {
        LittleEndian.putLong(openEntry.getArray(), RaftReplica.PAYLOAD_HEADER_BYTES, logTime);
        long index = raft.propose(
                featureGate.isActive(Feature.PACKED_ENTRIES)
                        ? packer.packEntry(openEntry, RaftReplica.PAYLOAD_HEADER_BYTES)
                        : openEntry.toByteArray());
        EntryAnswers answers = new EntryAnswers(openCommandCount);
        int weight = 0;
        long budgetBytes = 0;
        for (PendingWrite write : openWrites) {
            weight += write.weight;
            budgetBytes += write.budgetBytes;
            for (long latch : write.latches) {
                openLatches.addLong(latch);
            }
            if (!write.request.session().tryDelegateAnswer(write.request.id(), index, write.commandIndex)) {
                answers.setRequest(write.commandIndex, write.request);
            }
        }
        proposedEntries.add(new ProposedEntry(index, openLatches.toLongArray(), weight, budgetBytes, answers));
        openCommandCount = 0;
        isOpenEntryLabelled = false;
        openWrites.clear();
        openLatches.clear();
        openEntry.truncate(HEADER_BYTES);
        lastProposalNanos = nowNanos;
    }

    /** An entry gets its time with its first command, so every command is checked at the time at which it is applied. */
    private void stampEntry() {
        if (openEntry.getSize() == HEADER_BYTES) {
            if (!state.hasActiveRules()) {
                EvaluationRules.writeActivation(openEntry);
            }
            if (!state.getLineage().getEpochs().isRecording() && recordsEpochs()) {
                PartitionLineage.writeRecordingCommand(openEntry);
            }
        }
        if (openCommandCount == 0) {
            isOpenTimeUncertain = clock.isDisputed();
            logTime = isSteppingTime() ? logTime : Math.max(logTime, clock.getTimeMillis());
        }
    }
}
