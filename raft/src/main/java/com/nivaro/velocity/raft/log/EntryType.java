package com.nivaro.velocity.raft.log;

/** The values of the first byte of an entry's payload. */
public final class EntryType {
    /** The first entry of an epoch. Committing it commits everything before it. */
    public static final byte EPOCH_START = 1;

    public static final byte COMMANDS = 2;

    /** A {@code Configuration}, which takes effect on a replica as soon as it is in its log. */
    public static final byte CONFIGURATION = 3;

    private EntryType() {}

    static boolean isValid(byte[] payload) {
        return payload.length > 0 && payload[0] >= EPOCH_START && payload[0] <= CONFIGURATION;
    }
}
