package com.nivaro.velocity.testkit.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Settings of the Linux scheduler. */
public final class Scheduling {
    private static final int SCHED_ATTR_BYTES = 48;
    private static final int SCHED_RUNTIME_OFFSET = 24;
    private static final long MIN_TIME_SLICE_NANOS = 100_000;

    private Scheduling() {}

    /**
     * Lets the calling thread preempt the others on its CPU when it wakes up, with no greater share of that CPU. It has no
     * effect before Linux 6.12, or if the process has a positive nice value and may not lower it.
     */
    public static void shortenTimeSlice() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, SCHED_ATTR_BYTES);
            attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, MIN_TIME_SLICE_NANOS);
            Libc.setSchedulingAttributes(attributes);
        }
    }
}
