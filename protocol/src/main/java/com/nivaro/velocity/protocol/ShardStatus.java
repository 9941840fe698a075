package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The answer to {@code FrameType#STATUS}.
 *
 * @param counters named totals and sizes, which add up over the shards of a node
 */
public record ShardStatus(List<Replica> replicas, Map<String, Long> counters) {
    /** Starts the problem of an owner that serves as usual, and only reports how far a move is. */
    public static final String MOVE_PROGRESS_PREFIX = "moving to node ";

    /** The counter with a node's estimate of cluster time. One shard reports it, while that time is known. */
    public static final String CLUSTER_TIME_MILLIS = "cluster_time_ms";

    /** The counter of the erased keys that a node's files may still have, once per replica. Absent if there are none. */
    public static final String UNPURGED_ERASURE_COUNT = "unpurged_erasure_count";

    /** The counter of a node whose log may still have the entries of a replica that has left it. It is absent if 0. */
    public static final String HAS_UNPURGED_LOG = "has_unpurged_log";

    /** The counter of a node's owned partitions with a tombstone that another partition may still lack. It is absent if 0. */
    public static final String UNFINISHED_ERASURE_COUNT = "unfinished_erasure_partition_count";

    /**
     * One replica of a partition.
     *
     * @param role {@code owner}, {@code follower}, {@code candidate} or {@code unverified}
     * @param ownerNodeId the owner as this replica knows it, or {@link NodeAddress#NO_NODE}
     * @param stalenessMillis how long ago the replica was last proven current, or -1 if never
     * @param problem what an operator should know or do; empty if nothing
     */
    public record Replica(
            int partition,
            String role,
            long epoch,
            int ownerNodeId,
            long offset,
            long stalenessMillis,
            String problem) {
        static Replica read(ByteReader reader) {
            return new Replica(
                    reader.readVarInt(),
                    reader.readString(),
                    reader.readVarLong(),
                    reader.readVarInt(),
                    reader.readVarLong(),
                    reader.readSignedVarLong(),
                    reader.readString());
        }

        void write(ByteWriter writer) {
            writer.writeVarLong(partition).writeString(role).writeVarLong(epoch).writeVarLong(ownerNodeId);
            writer.writeVarLong(offset).writeSignedVarLong(stalenessMillis).writeString(problem);
        }
    }

    public static ShardStatus read(ByteReader reader) {
        List<Replica> replicas = reader.readList(Replica::read);
        Map<String, Long> counters = new TreeMap<>();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            counters.put(reader.readString(), reader.readSignedVarLong());
        }
        return new ShardStatus(replicas, counters);
    }

    public void write(ByteWriter writer) {
        writer.writeList(replicas, Replica::write).writeVarLong(counters.size());
        counters.forEach((name, value) -> writer.writeString(name).writeSignedVarLong(value));
    }
}
