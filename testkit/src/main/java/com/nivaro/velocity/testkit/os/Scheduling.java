package com.nivaro.velocity.testkit.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Settings of the Linux scheduler. Measurements: {@code journal/design/load-generator.md}. */
public final class Scheduling {
    private static final int SCHED_ATTR_BYTES = 48;
    private static final int SCHED_FLAGS_OFFSET = 8;
    private static final int SCHED_NICE_OFFSET = 16;
    private static final int SCHED_RUNTIME_OFFSET = 24;
    private static final long MIN_TIME_SLICE_NANOS = 100_000;

    /** Unlike a real-time policy, this leaves the other threads of the CPU 3% of it, so a spin on one of them ends. */
    private static final int PREFERRED_NICE = -15;

    /** A node or a thread that a preferred thread starts has the default priority. */
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    private static final int CURRENT_THREAD = 0;
    private static final Pattern THREAD_STATUS =
            Pattern.compile("Name:\\s*(.*?)\n.*Cpus_allowed_list:\\s*(\\S+)", Pattern.DOTALL);
    private static final Pattern BACKGROUND_THREAD_NAME = Pattern.compile("C[12] Compiler|ZWorker");

    private Scheduling() {}

    /**
     * Lets the calling thread preempt the others on its CPU when it wakes up. Without the privilege to lower its nice value,
     * it does so only while it has used less of that CPU than they have, and only from Linux 6.12 on.
     */
    public static void preferCurrentThread() {
        preferThread(CURRENT_THREAD);
    }

    /**
     * Does the same for the threads that a safepoint waits for and that share their CPUs with the compilers and the
     * collector. While one of them is preempted, all other threads stand still. It skips those on {@code excludedCpus}.
     */
    public static void preferSafepointThreads(CpuSet excludedCpus) {
        try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
            tasks.filter(task -> isSafepointThread(task, excludedCpus))
                    .forEach(task -> preferThread(Integer.parseInt(String.valueOf(task.getFileName()))));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static boolean isSafepointThread(Path task, CpuSet excludedCpus) {
        try {
            Matcher status = THREAD_STATUS.matcher(Files.readString(task.resolve("status")));
            return status.find()
                    && !BACKGROUND_THREAD_NAME.matcher(status.group(1)).lookingAt()
                    && !excludedCpus
                            .cpus()
                            .containsAll(CpuSet.parseList(status.group(2)).cpus());
        } catch (IOException _) {
            // The thread has ended.
            return false;
        }
    }

    private static void preferThread(int threadId) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, SCHED_ATTR_BYTES);
            attributes.set(JAVA_LONG, SCHED_FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
            attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, MIN_TIME_SLICE_NANOS);
            attributes.set(JAVA_INT, SCHED_NICE_OFFSET, PREFERRED_NICE);
            if (Libc.setSchedulingAttributes(threadId, attributes) != 0) {
                attributes.set(JAVA_INT, SCHED_NICE_OFFSET, 0);
                Libc.setSchedulingAttributes(threadId, attributes);
            }
        }
    }
}
