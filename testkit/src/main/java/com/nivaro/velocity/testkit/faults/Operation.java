package com.nivaro.velocity.testkit.faults;

import java.io.IOException;

/** An operator's change that has started, and continues during a fault. */
interface Operation extends AutoCloseable {
    /** Returns whether the operation has yet to reach the cluster. */
    boolean isStarting();

    boolean isRunning();

    /**
     * Completes the operation on the recovered cluster, checks its result, and returns a description.
     *
     * @throws IllegalStateException if it stalls, fails without a fault, or has a wrong result
     */
    String finishOperation() throws IOException, InterruptedException;

    @Override
    void close();
}
