package com.nivaro.velocity.engine.forwarding;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.engine.write.EntryAnswers;
import com.nivaro.velocity.engine.write.EntryProposer;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.raft.RaftReplica;
import com.nivaro.velocity.raft.context.OwnershipPenalty;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes the writes of a follower's clients to the owner, and answers them when this replica applies their commands.
 * That takes one round trip between zones, where a client of the owner needs two ({@code journal/design/local-answers.md}).
 */
public final class WriteForwarder {
    private static final int MAX_BATCH_BYTES = 128 * 1024;

    /** Ends the writes whose batch or reply was lost. A failed owner or link is noticed much sooner. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** After a change of owner, the former owner's last replies arrive within this time unless it has failed. */
    private static final long OWNER_CHANGE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final String NO_RESULT = "this node forwarded the request to the owner, and has no result for it";

    private record AwaitedEntry(long index, long epoch, long replyNanos, EntryAnswers answers) {}

    private final ShardContext context;
    private final int partition;
    private final RaftReplica raft;
    private final long incarnation;
    private final ForwardedRequests requests = new ForwardedRequests();

    /** In the order of their indexes. */
    private final ArrayDeque<AwaitedEntry> awaitedEntries = new ArrayDeque<>();

    private final ByteWriter batch = new ByteWriter();
    private int batchNodeId;
    private long ownerChangeNanos = Long.MIN_VALUE;

    public WriteForwarder(ShardContext context, int partition, RaftReplica raft) {
        this.context = context;
        this.partition = partition;
        this.raft = raft;
        incarnation = raft.getIncarnation();
    }

    /** Returns false if the client is better served by the owner itself. */
    public boolean tryForwardWrite(FrameType type, Request request, ByteReader body, long nowNanos) {
        if (requests.getSpan() >= context.config().options().maxPendingRequests()
                || (batch.isEmpty() && !tryBeginBatch(nowNanos))) {
            return false;
        }
        requests.addRequest(request, nowNanos);
        int prefixOffset = type.beginFrame(batch);
        batch.writeVarLong((request.deadlineNanos() - nowNanos) / 1_000_000)
                .writeBytes(body.getArray(), body.getOffset(), body.getRemaining())
                .endLengthPrefix(prefixOffset);
        if (batch.getSize() >= MAX_BATCH_BYTES) {
            sendBatch();
        }
        return true;
    }

    public void receiveLoggedWrites(ByteReader body, long nowNanos) {
        if (body.readLong() != incarnation) {
            return;
        }
        long epoch = body.readVarLong();
        long index = body.readVarLong();
        int commandCount = readBoundedInt(body, EntryProposer.MAX_ENTRY_BYTES);
        EntryAnswers answers = null;
        while (body.hasRemaining()) {
            long sequence = body.readLong();
            int commandIndex = readBoundedInt(body, commandCount);
            Request request = requests.removeRequest(sequence);
            if (request != null) {
                if (answers == null) {
                    answers = new EntryAnswers(commandCount);
                    addAwaitedEntry(new AwaitedEntry(index, epoch, nowNanos, answers));
                }
                answers.setRequest(commandIndex, request);
            }
        }
    }

    public void receiveRefusals(ByteReader body, PartitionState state) {
        if (body.readLong() != incarnation) {
            return;
        }
        ByteReader response = new ByteReader();
        while (body.hasRemaining()) {
            FrameType.read(body.readFrame(response));
            long sequence = response.readVarLong();
            ErrorCode code = ErrorCode.fromWireCode(response.readByte());
            String message = response.readString();
            Request request = requests.removeRequest(sequence);
            if (request == null) {
                continue;
            }
            if (code == ErrorCode.NOT_OWNER) {
                request.redirect(raft.getOwnerNodeId(), raft.getEpoch());
            } else {
                // This shard may know a schema version that the owner's did not.
                request.refuse(context.schemas().translateRefusal(state, new VelocityException(code, message)));
            }
        }
    }

    /** Returns the requests that wait for the entry that is applied next, or null if there are none. */
    public @Nullable EntryAnswers takeAnswers(long index, long epoch) {
        while (!awaitedEntries.isEmpty() && awaitedEntries.getFirst().index() <= index) {
            AwaitedEntry entry = awaitedEntries.remove();
            if (entry.index() == index && entry.epoch() == epoch) {
                return entry.answers();
            }
            entry.answers().abandonRequests(NO_RESULT);
        }
        return null;
    }

    public void onOwnerChanged(long nowNanos) {
        sendBatch();
        ownerChangeNanos = nowNanos;
    }

    /** Sends the open batch, ends the writes that have timed out, and returns the next deadline. */
    public long poll(long nowNanos) {
        if (isIdle()) {
            return Instants.NO_DEADLINE;
        }
        sendBatch();
        long ownerChangeDeadlineNanos = ownerChangeNanos + OWNER_CHANGE_TIMEOUT_NANOS;
        long timeoutCutoffNanos = nowNanos - TIMEOUT_NANOS;
        if (nowNanos < ownerChangeDeadlineNanos) {
            return ownerChangeDeadlineNanos;
        }
        long cutoffNanos = Math.max(timeoutCutoffNanos, ownerChangeNanos);
        abandonRequests(cutoffNanos);
        // A new owner commits or replaces the entries of earlier epochs, which settles their writes.
        abandonEntries(raft.getOwnerNodeId() == NodeAddress.NO_NODE ? cutoffNanos : timeoutCutoffNanos);
        return Instants.NO_DEADLINE;
    }

    public boolean isIdle() {
        return requests.getSpan() == 0 && awaitedEntries.isEmpty();
    }

    /** Reports an unknown outcome for every write. */
    public void abandonWrites() {
        abandonRequests(Long.MAX_VALUE);
        abandonEntries(Long.MAX_VALUE);
    }

    private void addAwaitedEntry(AwaitedEntry entry) {
        while (!awaitedEntries.isEmpty() && awaitedEntries.getLast().index() >= entry.index()) {
            awaitedEntries.removeLast().answers().abandonRequests(NO_RESULT);
        }
        awaitedEntries.add(entry);
    }

    private void abandonRequests(long cutoffNanos) {
        Request request;
        while ((request = requests.pollSentBy(cutoffNanos)) != null) {
            request.refuse(ErrorCode.OUTCOME_UNKNOWN, NO_RESULT);
        }
    }

    private void abandonEntries(long cutoffNanos) {
        AwaitedEntry entry;
        while ((entry = awaitedEntries.peek()) != null && (entry.replyNanos() <= cutoffNanos || isSuperseded(entry))) {
            awaitedEntries.remove().answers().abandonRequests(NO_RESULT);
        }
    }

    private boolean isSuperseded(AwaitedEntry entry) {
        return entry.index() <= raft.getAppliedIndex()
                || (entry.epoch() < raft.getEpoch()
                        && entry.epoch() < raft.getAppliedPoint().epoch());
    }

    private boolean tryBeginBatch(long nowNanos) {
        batchNodeId = raft.getOwnerNodeId();
        if (!raft.isCurrentFollower(nowNanos)
                || context.host().isNodeCatchingUp()
                || context.host().isSettling()
                || context.host().getStallPercent() > OwnershipPenalty.MAX_OWNER_STALL_PERCENT
                || !context.messenger().isWritable(batchNodeId)) {
            return false;
        }
        batch.writeLong(incarnation).writeVarLong(raft.getEpoch()).writeVarLong(requests.getNextSequence());
        return true;
    }

    public void sendBatch() {
        if (!batch.isEmpty()) {
            context.messenger()
                    .beginMessage(PeerMessageType.FORWARDED_WRITES, batchNodeId, partition)
                    .writeBytes(batch.getArray(), 0, batch.getSize());
            context.messenger().endMessage();
            batch.clear();
        }
    }

    private static int readBoundedInt(ByteReader body, int limit) {
        int value = body.readVarInt();
        if (value >= limit) {
            throw new MalformedDataException("value=%s is not below limit=%s".formatted(value, limit));
        }
        return value;
    }
}
