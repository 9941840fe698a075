package com.nivaro.velocity.testkit.os;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions that offer no notification. */
public final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(20);

    private Polling() {}

    /** Returns whether {@code condition} became true within {@code timeout}. */
    public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            sleep(INTERVAL);
        }
        return true;
    }

    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", exception);
        }
    }
}
