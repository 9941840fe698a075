package com.nivaro.velocity.protocol.access;

import java.util.Arrays;
import java.util.Locale;

/** What a credential may do with a stream. {@link #ADMIN} includes the others, apart from {@link #HASH_KEY}. */
public enum Role {
    APPEND(0b0001),
    READ(0b0010),
    DECIDE(0b0100),
    ADMIN(0b1000),
    /** Lists the events of a primary key, which {@link #READ} shows only to a caller that knows their ids. */
    LIST(0b10_0000),
    /** Reads all events and decisions of the stream. */
    EXPORT(0b100_0000),
    /** Erases a primary key of the stream, which cannot be undone. */
    ERASE(0b1000_0000),

    /** Allows no request. The holder receives the stream's hash key, with which it can test guesses offline. */
    HASH_KEY(0b1_0000);

    private final int bit;

    Role(int bit) {
        this.bit = bit;
    }

    public static Role parse(String name) {
        return Arrays.stream(values())
                .filter(role -> role.getExternalName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "a role must be append, read, decide, list, export, erase, admin or hash_key"));
    }

    public int getBit() {
        return bit;
    }

    public String getExternalName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
