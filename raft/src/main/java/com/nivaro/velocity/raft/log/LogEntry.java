package com.nivaro.velocity.raft.log;

/**
 * One entry of a partition's log. Indexes start at 1.
 *
 * @param payload never modified; its first byte belongs to the replication layer and gives the entry's type
 */
public record LogEntry(long index, long epoch, byte[] payload) {
    /** Counted per entry beside its payload, so that limits in bytes also bound the number of entries. */
    private static final int OVERHEAD_BYTES = 64;

    /**
     * Returns what stands in a {@link RecoveredLog} for the stored entries after the previous element, through {@code
     * lastIndex}. They all have {@code epoch}, and none is a configuration.
     */
    public static LogEntry createGap(long lastIndex, long epoch) {
        return new LogEntry(lastIndex, epoch, new byte[0]);
    }

    public boolean isGap() {
        return payload.length == 0;
    }

    public int getMemoryBytes() {
        return payload.length + OVERHEAD_BYTES;
    }

    /** Returns whether the entry changes the voters. */
    public boolean isConfiguration() {
        return payload[0] == EntryType.CONFIGURATION;
    }
}
