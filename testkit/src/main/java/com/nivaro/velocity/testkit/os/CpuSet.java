package com.nivaro.velocity.testkit.os;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** CPU numbers that a process is pinned to. An empty set means that it is not pinned. */
public record CpuSet(List<Integer> cpus) {
    public static final CpuSet UNPINNED = new CpuSet(List.of());

    /** Read before the first pinning, because that needs this class. */
    private static final CpuSet ALLOWED =
            parseList(DetachedProcess.getCurrentProcess().readStatusField("Cpus_allowed_list"));

    /** Returns the CPUs that this process was given, although it may have pinned itself to fewer. */
    public static CpuSet getAllowedCpus() {
        return ALLOWED;
    }

    /** Parses the kernel's list format, such as {@code 0-3,8}. */
    public static CpuSet parseList(String text) {
        return new CpuSet(Stream.of(text.split(","))
                .filter(range -> !range.isEmpty())
                .map(range -> range.split("-"))
                .flatMap(bounds -> IntStream.rangeClosed(
                                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                        .boxed())
                .toList());
    }

    public int getCount() {
        return cpus.size();
    }

    public CpuSet getSubset(int fromIndex, int toIndex) {
        return new CpuSet(cpus.subList(fromIndex, toIndex));
    }

    public String formatList() {
        return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    /** Returns the prefix that makes a command run on these CPUs. */
    public List<String> getCommandPrefix() {
        return cpus.isEmpty() ? List.of() : List.of("taskset", "--cpu-list", formatList());
    }

    /** Pins the calling thread to the CPU at {@code index}, modulo their number. Does nothing if the set is empty. */
    public void pinCurrentThread(int index) {
        if (cpus.isEmpty()) {
            return;
        }
        int cpu = cpus.get(index % cpus.size());
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(ValueLayout.JAVA_LONG, cpu / Long.SIZE + 1);
            mask.setAtIndex(ValueLayout.JAVA_LONG, cpu / Long.SIZE, 1L << (cpu % Long.SIZE));
            if (Libc.setAffinity(mask) != 0) {
                throw new IllegalStateException("cannot pin a thread to cpu=" + cpu);
            }
        }
    }

    /** Returns a factory whose threads call {@link #pinCurrentThread} first. */
    public ThreadFactory pinThreads(ThreadFactory factory, int index) {
        return task -> factory.newThread(() -> {
            pinCurrentThread(index);
            task.run();
        });
    }

    /** Pins every thread of this process, and thereby those that it starts later. */
    public void pinCurrentProcess() {
        if (!cpus.isEmpty()) {
            String pid = Long.toString(ProcessHandle.current().pid());
            Programs.runProgram("taskset", "--all-tasks", "--pid", "--cpu-list", formatList(), pid);
        }
    }
}
