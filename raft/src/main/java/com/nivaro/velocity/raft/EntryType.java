package com.nivaro.velocity.raft;

/** The values of the first byte of an entry's payload. */
final class EntryType {
    /** The first entry of an epoch. Committing it commits everything before it. */
    static final byte EPOCH_START = 1;

    static final byte COMMANDS = 2;

    /** A {@link Configuration}, which takes effect on a replica as soon as it is in its log. */
    static final byte CONFIGURATION = 3;

    private EntryType() {}

    static boolean isValid(byte[] payload) {
        return payload.length > 0 && payload[0] >= EPOCH_START && payload[0] <= CONFIGURATION;
    }
}
