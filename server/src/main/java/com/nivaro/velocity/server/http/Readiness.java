package com.nivaro.velocity.server.http;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Answers readiness probes, and infers from them whether a load balancer sends requests here. Thread-safe. */
final class Readiness {
    /** Separates periodic probes from a script that polls until the node is ready. */
    private static final long MIN_PROBE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private static final long MAX_PROBE_INTERVAL_NANOS = Duration.ofSeconds(35).toNanos();

    private final BooleanSupplier isNodeReady;
    private final LongSupplier nanoClock;
    private long lastProbeNanos;
    private boolean isProbedPeriodically;
    private volatile boolean isStopping;

    Readiness(BooleanSupplier isNodeReady, LongSupplier nanoClock) {
        this.isNodeReady = isNodeReady;
        this.nanoClock = nanoClock;
        lastProbeNanos = nanoClock.getAsLong() - MAX_PROBE_INTERVAL_NANOS;
    }

    synchronized boolean answerProbe() {
        if (isStopping || !isNodeReady.getAsBoolean()) {
            return false;
        }
        long intervalNanos = nanoClock.getAsLong() - lastProbeNanos;
        if (intervalNanos >= MIN_PROBE_INTERVAL_NANOS) {
            isProbedPeriodically = intervalNanos < MAX_PROBE_INTERVAL_NANOS;
            lastProbeNanos += intervalNanos;
        }
        return true;
    }

    /** Fails all further probes, and returns whether a load balancer needs time to notice. */
    synchronized boolean beginStop() {
        isStopping = true;
        return isProbedPeriodically && nanoClock.getAsLong() - lastProbeNanos < MAX_PROBE_INTERVAL_NANOS;
    }

    boolean isStopping() {
        return isStopping;
    }
}
