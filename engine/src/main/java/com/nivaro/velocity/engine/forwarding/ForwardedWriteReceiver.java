package com.nivaro.velocity.engine.forwarding;

import com.nivaro.velocity.engine.context.PeerMessenger;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns the {@code PeerMessageType#FORWARDED_WRITES} of a partition's followers into requests. */
public final class ForwardedWriteReceiver {
    /** Logs a write or refuses it. */
    public interface WriteHandler {
        void handleWrite(FrameType type, Request request, ByteReader body);
    }

    private final PeerMessenger messenger;
    private final int partition;
    private final RaftReplica raft;
    private final WriteHandler handler;
    private final ByteReader body = new ByteReader();

    /** By incarnation, for the last epoch in which this replica accepted forwarded writes. */
    private final Map<Long, FollowerSession> sessions = new LinkedHashMap<>();

    private long sessionEpoch;

    public ForwardedWriteReceiver(PeerMessenger messenger, int partition, RaftReplica raft, WriteHandler handler) {
        this.messenger = messenger;
        this.partition = partition;
        this.raft = raft;
        this.handler = handler;
    }

    public void receiveWrites(int fromNodeId, ByteReader batch, long nowNanos) {
        FollowerSession session = openSession(fromNodeId, batch.readLong(), batch.readVarLong());
        if (session == null) {
            return;
        }
        for (long sequence = batch.readVarLong(); batch.hasRemaining(); sequence++) {
            FrameType type = FrameType.read(batch.readFrame(body));
            if (!type.isForwardable()) {
                throw new MalformedDataException("frame type %s cannot be forwarded".formatted(type));
            }
            long deadlineNanos = Request.readDeadlineNanos(body, nowNanos);
            if (session.tryAcceptSequence(sequence)) {
                handler.handleWrite(type, new Request(session, sequence, nowNanos, deadlineNanos, null), body);
            }
        }
    }

    /** Must be called between the proposal of an entry and its replication. */
    public void sendReplies() {
        sessions.values().forEach(FollowerSession::sendReplies);
    }

    /** Returns null if this replica cannot tell whether it has seen the batch before, and so must not refuse it. */
    private @Nullable FollowerSession openSession(int nodeId, long incarnation, long epoch) {
        FollowerSession session = epoch == sessionEpoch ? sessions.get(incarnation) : null;
        if (session == null && raft.isOwner() && epoch == raft.getEpoch()) {
            if (epoch != sessionEpoch) {
                sessions.clear();
                sessionEpoch = epoch;
            }
            session = new FollowerSession(messenger, partition, nodeId, incarnation, epoch);
            sessions.put(incarnation, session);
        }
        return session;
    }
}
