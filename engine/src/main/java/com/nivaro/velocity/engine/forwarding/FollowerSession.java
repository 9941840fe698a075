package com.nivaro.velocity.engine.forwarding;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.PeerMessenger;
import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** The owner's replies to one incarnation of a {@link WriteForwarder}. Request ids are its sequence numbers. */
final class FollowerSession implements ClientSession {
    private static final int MAX_REFUSAL_BYTES = 128 * 1024;

    private final PeerMessenger messenger;
    private final int partition;
    private final int nodeId;
    private final long incarnation;
    private final long epoch;
    private final ByteWriter refusals = new ByteWriter();
    private final ByteWriter loggedWrites = new ByteWriter();
    private long loggedEntryIndex;
    private int loggedCommandCount;
    private long nextSequence;

    FollowerSession(PeerMessenger messenger, int partition, int nodeId, long incarnation, long epoch) {
        this.messenger = messenger;
        this.partition = partition;
        this.nodeId = nodeId;
        this.incarnation = incarnation;
        this.epoch = epoch;
    }

    /** Returns false for a write that may have arrived before, so that none is both refused and logged. */
    boolean tryAcceptSequence(long sequence) {
        if (sequence < nextSequence) {
            return false;
        }
        nextSequence = sequence + 1;
        return true;
    }

    void sendReplies() {
        sendLoggedWrites();
        sendRefusals();
    }

    @Override
    public ByteWriter beginResponse() {
        if (refusals.getSize() >= MAX_REFUSAL_BYTES) {
            sendRefusals();
        }
        return refusals;
    }

    @Override
    public boolean tryDelegateAnswer(long requestId, long entryIndex, int commandIndex) {
        if (entryIndex != loggedEntryIndex) {
            sendLoggedWrites();
            loggedEntryIndex = entryIndex;
        }
        loggedWrites.writeLong(requestId).writeVarLong(commandIndex);
        loggedCommandCount = commandIndex + 1;
        return true;
    }

    private void sendLoggedWrites() {
        if (!loggedWrites.isEmpty()) {
            beginReply(PeerMessageType.LOGGED_WRITES)
                    .writeVarLong(epoch)
                    .writeVarLong(loggedEntryIndex)
                    .writeVarLong(loggedCommandCount)
                    .writeBytes(loggedWrites.getArray(), 0, loggedWrites.getSize());
            messenger.endMessage();
            loggedWrites.clear();
        }
    }

    private void sendRefusals() {
        if (!refusals.isEmpty()) {
            beginReply(PeerMessageType.REFUSED_WRITES).writeBytes(refusals.getArray(), 0, refusals.getSize());
            messenger.endMessage();
            refusals.clear();
        }
    }

    private ByteWriter beginReply(PeerMessageType type) {
        return messenger.beginMessage(type, nodeId, partition).writeLong(incarnation);
    }
}
