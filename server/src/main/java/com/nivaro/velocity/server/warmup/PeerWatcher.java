package com.nivaro.velocity.server.warmup;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Keeps asking whether the real cluster waits for this node. It has a thread of its own, because a silent peer delays the answer. */
final class PeerWatcher implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final Thread thread;
    private volatile boolean isClusterWaiting;
    private volatile boolean isClosed;

    PeerWatcher(BooleanSupplier question) {
        thread = Thread.ofPlatform().daemon().name("warm-up-peers").start(() -> pollPeers(question));
    }

    /** Stays true once it has been. */
    boolean isClusterWaiting() {
        return isClusterWaiting;
    }

    @Override
    public void close() {
        isClosed = true;
        thread.interrupt();
    }

    private void pollPeers(BooleanSupplier question) {
        try {
            while (!isClusterWaiting) {
                Thread.sleep(POLL_INTERVAL);
                // The interrupt of close() fails the question too.
                isClusterWaiting = question.getAsBoolean() && !isClosed;
            }
        } catch (InterruptedException _) {
            // The warm-up has ended.
        }
    }
}
