package com.nivaro.velocity.server.threads;

import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops the process after a broken invariant or a failed log write. Continuing could give a wrong answer; a restart cannot. */
public final class FatalErrors {
    /** {@code EX_SOFTWARE} of sysexits.h. */
    private static final int EXIT_CODE = 70;

    private static final Logger LOGGER = LoggerFactory.getLogger(FatalErrors.class);

    private FatalErrors() {}

    /** Halts without shutdown hooks, which would try to hand ownership over with damaged state. */
    public static void haltProcess(Thread thread, Throwable cause) {
        try {
            LOGGER.error("halting the node after a failure on thread {}", thread.getName(), cause);
        } finally {
            Runtime.getRuntime().halt(EXIT_CODE);
        }
    }

    /** As {@link #runOrHalt}, for a task with a result. */
    public static long computeOrHalt(LongSupplier task) {
        try {
            return task.getAsLong();
        } catch (RuntimeException | Error failure) {
            haltProcess(Thread.currentThread(), failure);
            throw failure;
        }
    }

    /** For threads whose executor would swallow an exception. */
    public static void runOrHalt(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            haltProcess(Thread.currentThread(), failure);
        }
    }
}
