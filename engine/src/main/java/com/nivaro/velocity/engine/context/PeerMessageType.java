package com.nivaro.velocity.engine.context;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/** The kinds of message between replicas. The frame is the code, the sending node, the receiving partition, a body. */
public enum PeerMessageType {
    /** Between the replicas of one partition; the body belongs to the replication layer. */
    REPLICATION(1),
    /** To a node that shares the partition: incarnation, request number, and the sender's wall and monotonic clocks. */
    CLOCK_REQUEST(2),
    /**
     * The reply: the sender's wall clock, whether it observes a jump of two clocks, the request's body, and a {@code
     * WallClockStep.Report}.
     */
    CLOCK_REPLY(20),
    /** To a node that shares the partition, with {@code Feature.SHARD_HEARTBEATS}: an 8-byte stamp. */
    HEARTBEAT(50),
    /** The reply, from the shard that has read the heartbeat: its stamp. */
    HEARTBEAT_REPLY(51),
    /** The reply to a {@link #BATCH_REQUEST}: the trimmed sequence number and a batch of deltas. */
    DELTA_BATCH(3),
    /**
     * From a subscriber to a source's replica, and from there to the source's owner: destinations, each with the last
     * sequence number that it has applied.
     */
    DELIVERED_DELTAS(4),
    /** From a shard to all shards of a node: whether it is a copy for one shard, and a {@code RoundRequest}. */
    ROUND_REQUEST(5),
    /** From a shard to a subscriber: the subscriber's id, and a {@code DeltaAnnouncement} for each source with a change. */
    ANNOUNCEMENTS(6),
    /** From a destination's owner to a source's replica: the destination and its last logged sequence number. */
    BATCH_REQUEST(10),
    /** From a follower to its owner: incarnation, epoch, first sequence number, and each write's type, timeout and body. */
    FORWARDED_WRITES(7),
    /** A reply, before the entry: incarnation, epoch, entry index, command count, and each sequence number and command. */
    LOGGED_WRITES(8),
    /** A reply: incarnation, and the response frames of writes that were not logged, with sequence numbers as ids. */
    REFUSED_WRITES(9),
    /** Between the replicas of one partition: the offset of the last applied digest command, the digest there, and whether the state is an unconfirmed copy. Then whether it is quarantined, and the hash of the last interval's records. */
    DIGEST_SAMPLE(21),
    /** From a follower to its owner, while another voter is an unconfirmed copy: a batch of {@code WindowProbes}. */
    DIGEST_PROBES(36),

    /** From a diverged replica to the owner of every partition: its partition, and the id of the report. */
    SUSPECT_DELTAS(30),

    /** The reply, once the destination has labelled its totals: the destination, and the id of the report. */
    SUSPECT_DELTAS_LOGGED(31),
    /**
     * From a destination's owner to a source's replica: the destination, and the sequence number, source offset and
     * checksum of the last run that it has applied. A mismatch is answered with {@link #SUSPECT_DELTAS}.
     */
    DELIVERED_CHECKSUM(35),

    /** From a replica to its owner, with {@code Feature.RECORD_CHECKSUMS}: the {@code string} of one of the {@code RecordLosses}. */
    RECORD_LOSS(38),

    /** From a replica to its owner: a read waits for log time to advance. The body is empty. */
    LOG_TIME_REQUEST(37),
    /** From the shard that has received appends with a feature set, to a replica of their secondary keys; see {@code KeyQueries}. */
    KEY_QUERIES(40),
    /** The reply, to that shard; see {@code KeyQueryResponder}. */
    KEY_VALUES(41),
    /** The reply of a replica that is not current: its partition, the number of zones that have been tried, and the queries. */
    RETURNED_QUERIES(42);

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
