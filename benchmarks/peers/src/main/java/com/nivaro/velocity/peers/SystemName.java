package com.nivaro.velocity.peers;

import java.util.Locale;

/** The systems that can be compared. */
enum SystemName {
    VELOCITY,
    AERON,
    HAZELCAST,
    VALKEY,
    KAFKA;

    static SystemName parseName(String text) {
        return valueOf(text.toUpperCase(Locale.ROOT));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
