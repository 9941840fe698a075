package com.nivaro.velocity.engine.host;

/** What the answer of a feature set has of a secondary key for which its event has a value. All but the first are {@code missing}. */
public enum KeyQueryResult {
    PRESENT,
    /** No reply came within {@code features_timeout_ms}. */
    TIMEOUT,
    /** The key's replica may have counted the event already, as is usual for a retry. */
    OVERTAKEN,
    /** No replica was current, or had the key in a schema that the client knows; or large values exceeded a bound. */
    UNAVAILABLE
}
