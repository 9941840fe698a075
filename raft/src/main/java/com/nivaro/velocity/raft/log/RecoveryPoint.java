package com.nivaro.velocity.raft.log;

/**
 * What a checkpoint must remember about the last entry that it covers.
 *
 * @param configuration the voters as of that entry, in a versioned format; empty means those of the cluster map
 */
public record RecoveryPoint(long index, long epoch, byte[] configuration) {
    /** The point before the first entry. */
    public static final RecoveryPoint EMPTY = new RecoveryPoint(0, 0, new byte[0]);
}
