package com.nivaro.velocity.engine;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.MalformedDataException;

/** The kinds of message between replicas. The frame is the code, the sending node, the receiving partition, a body. */
enum PeerMessageType {
    /** Between the replicas of one partition; the body belongs to the replication layer. */
    REPLICATION(1),
    /** Between the replicas of one partition: the sender's wall clock. */
    CLOCK(2),
    /** From a source's owner to a destination's owner: a batch of deltas. */
    DELTA_BATCH(3),
    /** The reply to {@link #DELTA_BATCH}: destination, last committed sequence number, refused, owner. */
    DELTA_ACKNOWLEDGEMENT(4),
    /** From a shard to a source's replica: incarnation, round, and the destination partitions on that shard. */
    SOURCE_PROOF_REQUEST(5),
    /** The reply: incarnation, round, source, its offset, and each destination with its last and trimmed sequence. */
    SOURCE_PROOF(6),
    /** A {@link #DELTA_BATCH} that a follower passes to its owner. The follower acknowledges it, not the owner. */
    RELAYED_DELTA_BATCH(7),
    /** From a follower to its owner: incarnation, epoch, first sequence number, and each write's type, timeout and body. */
    FORWARDED_WRITES(8),
    /** A reply, before the entry: incarnation, epoch, entry index, command count, and each sequence number and command. */
    LOGGED_WRITES(9),
    /** A reply: incarnation, and the response frames of writes that were not logged, with sequence numbers as ids. */
    REFUSED_WRITES(10);

    private static final PeerMessageType[] TYPES = values();

    final int code;

    PeerMessageType(int code) {
        this.code = code;
    }

    static PeerMessageType read(ByteReader reader) {
        int code = reader.readByte();
        for (PeerMessageType type : TYPES) {
            if (type.code == code) {
                return type;
            }
        }
        throw new MalformedDataException("unknown peer message type %d".formatted(code));
    }
}
