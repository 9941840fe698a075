package com.nivaro.velocity.testkit.faults;

import java.io.IOException;
import java.time.Duration;

/** An operator's change that has started, and continues during a fault. */
interface Operation extends AutoCloseable {
    /** Returns whether the operation has yet to reach the cluster. */
    boolean isStarting();

    boolean isRunning();

    default void waitUntilStarted(NodeSupervisor supervisor) {
        Duration timeout = Duration.ofMinutes(2);
        if (!supervisor.superviseUntil(timeout, () -> !isStarting())) {
            throw new IllegalStateException("an operation has not started after %s s".formatted(timeout.toSeconds()));
        }
    }

    /**
     * Completes the operation on the recovered cluster, checks its result, and returns a description.
     *
     * @throws IllegalStateException if it stalls, fails without a fault, or has a wrong result
     */
    String finishOperation() throws IOException, InterruptedException;

    @Override
    void close();
}
