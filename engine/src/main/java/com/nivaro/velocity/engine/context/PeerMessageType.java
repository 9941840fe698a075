package com.nivaro.velocity.engine.context;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/** The kinds of message between replicas. The frame is the code, the sending node, the receiving partition, a body. */
public enum PeerMessageType {
    /** Between the replicas of one partition; the body belongs to the replication layer. */
    REPLICATION(1),
    /** To a node that shares the partition: incarnation, request number, and the sender's wall and monotonic clocks. */
    CLOCK_REQUEST(2),
    /** The reply: the sender's wall clock, whether it observes a jump of two clocks, and the request's body. */
    CLOCK_REPLY(20),
    /** From a source's replica to a destination's owner that has subscribed: a batch of deltas. */
    DELTA_BATCH(3),
    /** From a source's follower to its owner: destinations, each with the last sequence number that it has applied. */
    DELIVERED_DELTAS(4),
    /**
     * From a shard to a source's replica: incarnation, round, and each destination on that shard with its last applied
     * sequence number, whether it subscribes, and if so its last logged one.
     */
    SOURCE_PROOF_REQUEST(5),
    /**
     * The reply: incarnation, round, source, its offset, and each destination with its last and trimmed sequence and the
     * key fingerprints of its newest deltas.
     */
    SOURCE_PROOF(6),
    /** From a follower to its owner: incarnation, epoch, first sequence number, and each write's type, timeout and body. */
    FORWARDED_WRITES(7),
    /** A reply, before the entry: incarnation, epoch, entry index, command count, and each sequence number and command. */
    LOGGED_WRITES(8),
    /** A reply: incarnation, and the response frames of writes that were not logged, with sequence numbers as ids. */
    REFUSED_WRITES(9),
    /** Between the replicas of one partition: the offset of the last applied digest command, the digest there, and whether the state is an unconfirmed copy. */
    DIGEST_SAMPLE(21);

    private static final PeerMessageType[] TYPES = values();

    final int code;

    PeerMessageType(int code) {
        this.code = code;
    }

    public static PeerMessageType read(ByteReader reader) {
        int code = reader.readByte();
        for (PeerMessageType type : TYPES) {
            if (type.code == code) {
                return type;
            }
        }
        throw new MalformedDataException("unknown peer message type %s".formatted(code));
    }
}
