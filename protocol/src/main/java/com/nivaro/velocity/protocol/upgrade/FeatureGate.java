package com.nivaro.velocity.protocol.upgrade;

/**
 * Tells a writer whether it may use the messages, commands and files of a feature level. Thread-safe and non-blocking.
 *
 * <p>Nodes learn of a level at different times. A reader therefore accepts every level that its build supports, and
 * applying a log entry never consults the gate: the owner does, and logs its choice.
 */
@FunctionalInterface
public interface FeatureGate {

    /** Returns whether every node reads {@code level}, and none can be rolled back below it. Once true, it stays true. */
    boolean isLevelActive(int level);

    default boolean isActive(Feature feature) {
        return isLevelActive(feature.getLevel());
    }
}
