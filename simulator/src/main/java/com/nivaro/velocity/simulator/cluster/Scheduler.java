package com.nivaro.velocity.simulator.cluster;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time: runs tasks in order of their time, and of their submission at equal times. */
public final class Scheduler {
    public static final long MILLISECOND = 1_000_000;

    private static final long START_WALL_MILLIS = 1_800_000_000_000L;

    private record Task(long nanos, long sequence, Runnable action) implements Comparable<Task> {
        @Override
        public int compareTo(Task other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Task> tasks = new PriorityQueue<>();
    private long nowNanos;
    private long taskCount;

    /** Returns the true wall time at the simulated instant {@code nanos}. */
    public static long toWallMillis(long nanos) {
        return START_WALL_MILLIS + Math.floorDiv(nanos, MILLISECOND);
    }

    public long getNowNanos() {
        return nowNanos;
    }

    public void schedule(long delayNanos, Runnable action) {
        tasks.add(new Task(nowNanos + delayNanos, taskCount++, action));
    }

    public void runFor(long durationNanos) {
        long endNanos = nowNanos + durationNanos;
        for (Task task = tasks.peek(); task != null && task.nanos() <= endNanos; task = tasks.peek()) {
            tasks.remove();
            nowNanos = task.nanos();
            task.action().run();
        }
        nowNanos = endNanos;
    }

    /** Runs until {@code condition} holds, testing it every millisecond. Returns false on timeout. */
    public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long endNanos = nowNanos + timeoutNanos;
        while (!condition.getAsBoolean()) {
            if (nowNanos >= endNanos) {
                return false;
            }
            runFor(MILLISECOND);
        }
        return true;
    }
}
