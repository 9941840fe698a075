package com.nivaro.velocity.raft.log;

/**
 * One entry of a partition's log. Indexes start at 1.
 *
 * @param payload never modified; its first byte belongs to the replication layer and gives the entry's type
 */
public record LogEntry(long index, long epoch, byte[] payload) {
    /** Returns whether the entry changes the voters. */
    public boolean isConfiguration() {
        return payload[0] == EntryType.CONFIGURATION;
    }
}
