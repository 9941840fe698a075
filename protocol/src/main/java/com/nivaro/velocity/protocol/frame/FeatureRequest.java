package com.nivaro.velocity.protocol.frame;

/**
 * The part of an {@link AppendBody} that asks for a feature set. The node resolves the name, so clients need no id for it.
 *
 * @param timeoutMillis for how long after the request's arrival its answer may wait for secondary keys
 */
public record FeatureRequest(String setName, int timeoutMillis) {
    public static final int DEFAULT_TIMEOUT_MILLIS = 15;
    public static final int MAX_TIMEOUT_MILLIS = 10_000;
    static final int MAX_NAME_BYTES = 64;
}
