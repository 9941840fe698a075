package com.nivaro.velocity.testkit.os;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The CPU time of each thread of a process at one instant, by thread id. */
public record ThreadUsage(Map<Long, Entry> entries) {
    /** {@code group} is the thread's name without numbers. */
    public record Entry(String group, long cpuNanos) {}

    /** Has no entries if the process is gone. */
    public static ThreadUsage measureProcess(long pid) {
        Map<Long, Entry> entries = new HashMap<>();
        for (File thread :
                Objects.requireNonNullElse(new File("/proc/%s/task".formatted(pid)).listFiles(), new File[0])) {
            Path directory = thread.toPath();
            try {
                String statistics = Files.readString(directory.resolve("schedstat"));
                entries.put(
                        Long.parseLong(thread.getName()),
                        new Entry(
                                findGroup(Files.readString(directory.resolve("comm"))
                                        .strip()),
                                Long.parseLong(statistics.substring(0, statistics.indexOf(' ')))));
            } catch (IOException _) {
                // The thread has exited.
            }
        }
        return new ThreadUsage(entries);
    }

    /** Linux keeps 15 characters of a name. */
    static String findGroup(String threadName) {
        if (threadName.matches("Z[A-Z].*|Shenandoah.*|G1 .*|GC Thread.*|RuntimeWorker.*|VM Thread")) {
            return "collector";
        }
        return threadName.contains("Compiler") ? "compiler" : threadName.replaceAll("[-#: ]*[0-9]+|-$", "");
    }

    /** Returns the CPU time since {@code earlier}, by group. It omits the threads that have exited. */
    public Map<String, Long> getCpuNanosSince(ThreadUsage earlier) {
        Map<String, Long> cpuNanosByGroup = new TreeMap<>();
        entries.forEach((threadId, entry) -> {
            Entry start = earlier.entries.get(threadId);
            cpuNanosByGroup.merge(entry.group(), entry.cpuNanos() - (start == null ? 0 : start.cpuNanos()), Long::sum);
        });
        return cpuNanosByGroup;
    }
}
