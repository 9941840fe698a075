package com.nivaro.velocity.engine.forwarding;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.forwarding.ForwardedWriteReceiver.WriteHandler;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.engine.write.EntryAnswers;
import com.nivaro.velocity.engine.write.EntryProposer;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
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
 * It keeps a write until an owner has replied, and passes it to the next owner after a failover.
 */
public final class WriteForwarder {
    private static final int MAX_BATCH_BYTES = 128 * 1024;

    /** Of the writes that this replica keeps. One write always passes. */
    private static final int MAX_KEPT_BYTES = 2 << 20;

    /** Ends the writes whose batch or reply was lost. A failed owner or link is noticed much sooner. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** After a change of owner, the former owner's last replies arrive within this time unless it has failed. */
    private static final long LAST_REPLY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** How long writes wait for a new owner, and for this replica's proof that it keeps up with that one. */
    private static final long FAILOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A replica that has not been current for longer is behind or cut off, and holds no writes. */
    private static final long MAX_STALENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private final ShardContext context;
    private final int partition;
    private final RaftReplica raft;
    private final WriteHandler admission;
    private final long incarnation;
    private final ForwardedRequests requests = new ForwardedRequests();
    private final RedirectedWrites redirectedWrites = new RedirectedWrites();
    private final AwaitedEntries awaitedEntries;

    /** Writes that wait for an owner. */
    private final ArrayDeque<ForwardedWrite> heldWrites = new ArrayDeque<>();

    private final ByteWriter batch = new ByteWriter();
    private long heldBytes;

    /** The receiver of the last batch. */
    private int batchNodeId;

    private long failoverEndNanos = Instants.NEVER;

    // The writes below this sequence number went to a former owner, and are passed on at that instant.
    private long formerOwnerEndSequence;
    private long resendNanos;

    /** {@code admission} takes the writes that this replica does not forward. */
    public WriteForwarder(ShardContext context, int partition, RaftReplica raft, WriteHandler admission) {
        this.context = context;
        this.partition = partition;
        this.raft = raft;
        this.admission = admission;
        incarnation = raft.getIncarnation();
        awaitedEntries = new AwaitedEntries(raft);
    }

    /** Returns false if the client is better served by the owner itself. */
    public boolean tryForwardWrite(FrameType type, Request request, ByteReader body, long nowNanos) {
        if (requests.getSpan() + heldWrites.size() >= context.config().options().maxPendingRequests()
                || requests.getBodyBytes() + heldBytes >= MAX_KEPT_BYTES) {
            return false;
        }
        if (isSlow() && !isWaitingForOwner(nowNanos) && redirectedWrites.tryAddWrite(body)) {
            return false;
        }
        boolean isHeld = !heldWrites.isEmpty() || (batch.isEmpty() && !tryBeginBatch(nowNanos));
        if (isHeld && !isWaitingForOwner(nowNanos) && heldWrites.isEmpty()) {
            return false;
        }
        ForwardedWrite write = new ForwardedWrite(type, request, body.readBytes(body.getRemaining()), nowNanos);
        if (isHeld) {
            holdWrite(write);
        } else {
            addToBatch(write);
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
        if (body.getRemaining() > Long.BYTES) {
            // Most writes are logged in the order of their sequence numbers.
            requests.prefetchWrites(
                    LittleEndian.getLong(body.getArray(), body.getOffset()), body.getRemaining() / (Long.BYTES + 1));
        }
        EntryAnswers answers = null;
        while (body.hasRemaining()) {
            long sequence = body.readLong();
            int commandIndex = readBoundedInt(body, commandCount);
            ForwardedWrite write = requests.removeWrite(sequence);
            if (write != null) {
                if (answers == null) {
                    answers = new EntryAnswers(commandCount);
                    awaitedEntries.addEntry(index, epoch, answers, nowNanos);
                }
                answers.setRequest(commandIndex, write.request());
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
            ForwardedWrite write = requests.removeWrite(sequence);
            if (write == null) {
                continue;
            }
            if (code != ErrorCode.NOT_OWNER) {
                // This shard may know a schema version that the owner's did not.
                write.request().refuse(context.schemas().translateRefusal(state, new VelocityException(code, message)));
            } else if (sequence < formerOwnerEndSequence) {
                holdWrite(write);
            } else {
                write.request().redirect(raft.getOwnerNodeId(), raft.getEpoch());
            }
        }
    }

    /** Returns the requests that wait for the entry that is applied next, or null if there are none. */
    public @Nullable EntryAnswers takeAnswers(long index, long epoch) {
        return awaitedEntries.takeAnswers(index, epoch);
    }

    /** Keeps accepting writes during the election that is about to start. */
    public void onOwnerSuspected(long nowNanos) {
        if (raft.getFreshInstantNanos() > nowNanos - MAX_STALENESS_NANOS) {
            failoverEndNanos = nowNanos + FAILOVER_NANOS;
        }
    }

    public void onOwnerChanged(long nowNanos) {
        sendBatch();
        onOwnerSuspected(nowNanos);
        if (formerOwnerEndSequence < requests.getNextSequence()) {
            formerOwnerEndSequence = requests.getNextSequence();
            boolean mayReply = context.messenger().isWritable(batchNodeId)
                    && !context.messenger().isSuspected(batchNodeId);
            resendNanos = mayReply ? nowNanos + LAST_REPLY_NANOS : nowNanos;
        }
    }

    /** Passes on the writes that wait, ends those that have timed out, and returns the next deadline. */
    public long poll(long nowNanos) {
        if (isIdle()) {
            return Instants.NO_DEADLINE;
        }
        if (nowNanos >= resendNanos) {
            holdUnansweredWrites();
        }
        if (!isWaitingForOwner(nowNanos)) {
            releaseHeldWrites(nowNanos);
        }
        sendBatch();
        abandonRequests(nowNanos - TIMEOUT_NANOS);
        boolean isInFailover = nowNanos < failoverEndNanos;
        // A new owner commits or replaces the entries of earlier epochs, which settles their writes.
        boolean hasLostOwner = raft.getOwnerNodeId() == NodeAddress.NO_NODE && !isInFailover;
        awaitedEntries.abandonEntries(hasLostOwner ? nowNanos : nowNanos - TIMEOUT_NANOS);
        return Math.min(
                requests.getFirstSequence() < formerOwnerEndSequence ? resendNanos : Instants.NO_DEADLINE,
                isInFailover ? failoverEndNanos : Instants.NO_DEADLINE);
    }

    public boolean isIdle() {
        return requests.getSpan() == 0 && awaitedEntries.isEmpty() && heldWrites.isEmpty();
    }

    /** Ends every write. Its outcome is unknown unless no owner has had it. */
    public void abandonWrites() {
        abandonRequests(Long.MAX_VALUE);
        awaitedEntries.abandonEntries(Long.MAX_VALUE);
        heldWrites.forEach(write -> write.request().redirect(NodeAddress.NO_NODE, raft.getEpoch()));
        heldWrites.clear();
        heldBytes = 0;
    }

    /** The owner then answers sooner, if the client can reach it. */
    private boolean isSlow() {
        return context.host().isSettling()
                || context.host().getStallPercent() > OwnershipPenalty.MAX_OWNER_STALL_PERCENT;
    }

    private boolean isWaitingForOwner(long nowNanos) {
        return nowNanos < failoverEndNanos && raft.getOwnerNodeId() == NodeAddress.NO_NODE;
    }

    private void holdWrite(ForwardedWrite write) {
        heldWrites.add(write);
        heldBytes += write.body().length;
    }

    private void holdUnansweredWrites() {
        ForwardedWrite write;
        while ((write = requests.pollBefore(formerOwnerEndSequence)) != null) {
            holdWrite(write.withUnknownAttempt());
        }
    }

    private void releaseHeldWrites(long nowNanos) {
        heldBytes = 0;
        for (ForwardedWrite write = heldWrites.poll(); write != null; write = heldWrites.poll()) {
            if (nowNanos > write.request().deadlineNanos()) {
                write.request().refuse(ErrorCode.NO_QUORUM, "the timeout passed while the partition had no owner");
            } else if (!raft.isOwner() && !isSlow() && (!batch.isEmpty() || tryBeginBatch(nowNanos))) {
                addToBatch(new ForwardedWrite(write.type(), write.request(), write.body(), nowNanos));
            } else {
                admission.handleWrite(write.type(), write.request(), new ByteReader(write.body()));
            }
        }
    }

    private void addToBatch(ForwardedWrite write) {
        requests.addWrite(write);
        int prefixOffset = write.type().beginFrame(batch);
        batch.writeVarLong((write.request().deadlineNanos() - write.sendNanos()) / 1_000_000)
                .writeBytes(write.body(), 0, write.body().length)
                .endLengthPrefix(prefixOffset);
        if (batch.getSize() >= MAX_BATCH_BYTES) {
            sendBatch();
        }
    }

    private void abandonRequests(long cutoffNanos) {
        ForwardedWrite write;
        while ((write = requests.pollSentBy(cutoffNanos)) != null) {
            write.request().refuse(ErrorCode.OUTCOME_UNKNOWN, AwaitedEntries.NO_RESULT);
        }
    }

    private boolean tryBeginBatch(long nowNanos) {
        int ownerNodeId = raft.getOwnerNodeId();
        if (!(nowNanos < failoverEndNanos ? raft.isHealthyFollower() : raft.isCurrentFollower(nowNanos))
                || !context.messenger().isWritable(ownerNodeId)) {
            return false;
        }
        batchNodeId = ownerNodeId;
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
