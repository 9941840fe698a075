package com.nivaro.velocity.engine;

import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.LittleEndian;
import com.nivaro.velocity.protocol.MalformedDataException;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects an owner's commands into log entries and stamps them with log time. An entry is proposed as soon as the
 * previous one is durable here, so batches grow with load and an idle partition adds no delay.
 */
final class EntryProposer {
    /** The followers can commit without the owner's disk, so a slow fsync holds an entry back for at most this long. */
    private static final long MAX_OPEN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int MAX_ENTRY_BYTES = 128 * 1024;
    private static final int HEADER_BYTES = RaftReplica.PAYLOAD_HEADER_BYTES + Long.BYTES;

    private final RaftReplica raft;
    private final ClusterClock clock;
    private final ByteWriter openEntry = new ByteWriter();
    private final ArrayDeque<ProposedEntry> proposedEntries = new ArrayDeque<>();
    private List<@Nullable PendingWrite> openWrites = new ArrayList<>();
    private long lastProposalNanos;
    private long logTime;

    EntryProposer(RaftReplica raft, ClusterClock clock, long logTime, long nowNanos) {
        this.raft = raft;
        this.clock = clock;
        this.logTime = logTime;
        lastProposalNanos = nowNanos;
        openEntry.reserveBytes(HEADER_BYTES);
    }

    void addWrite(PendingWrite write, long nowNanos) {
        write.prepared.writeCommand(write.stored, advanceLogTime(nowNanos), openEntry);
        addCommand(write, nowNanos);
    }

    /** Adds the one command that {@code commandEncoder} writes. Nothing is added if it throws. */
    void addInternalCommand(Consumer<ByteWriter> commandEncoder, long nowNanos) {
        int previousSize = openEntry.getSize();
        try {
            commandEncoder.accept(openEntry);
        } catch (MalformedDataException exception) {
            openEntry.truncate(previousSize);
            throw exception;
        }
        addCommand(null, nowNanos);
    }

    /** Proposes the open entry if it is due, and returns the next deadline. */
    long poll(long nowNanos) {
        if (openWrites.isEmpty()) {
            return Shard.NO_DEADLINE;
        }
        if (raft.getDurableIndex() < raft.getLastIndex() && nowNanos < lastProposalNanos + MAX_OPEN_NANOS) {
            return lastProposalNanos + MAX_OPEN_NANOS;
        }
        proposeEntry(nowNanos);
        return Shard.NO_DEADLINE;
    }

    /** Returns the requests of the entry at {@code index}, which is the next to be applied. */
    ProposedEntry removeProposedEntry(long index) {
        ProposedEntry entry = proposedEntries.poll();
        if (entry == null || entry.getIndex() != index) {
            throw new IllegalStateException("the owner in epoch=%d applies index=%d, which it did not propose"
                    .formatted(raft.getEpoch(), index));
        }
        return entry;
    }

    void forEachOpenWrite(Consumer<PendingWrite> action) {
        new ProposedEntry(0, openWrites).forEachWrite(action);
    }

    void forEachProposedWrite(Consumer<PendingWrite> action) {
        proposedEntries.forEach(entry -> entry.forEachWrite(action));
    }

    private void addCommand(@Nullable PendingWrite write, long nowNanos) {
        openWrites.add(write);
        if (openEntry.getSize() >= MAX_ENTRY_BYTES) {
            proposeEntry(nowNanos);
        }
    }

    private void proposeEntry(long nowNanos) {
        LittleEndian.putLong(openEntry.getArray(), RaftReplica.PAYLOAD_HEADER_BYTES, advanceLogTime(nowNanos));
        proposedEntries.add(new ProposedEntry(raft.propose(openEntry.toByteArray()), openWrites));
        openWrites = new ArrayList<>(openWrites.size());
        openEntry.truncate(HEADER_BYTES);
        lastProposalNanos = nowNanos;
    }

    private long advanceLogTime(long nowNanos) {
        logTime = Math.max(logTime, clock.getTimeMillis(nowNanos));
        return logTime;
    }
}
