package com.nivaro.velocity.testkit.os;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps CPUs from halting, with one SCHED_IDLE thread on each. Waking a halted virtual CPU needs the hypervisor, and
 * can take milliseconds. The threads are in a process of their own, since they would delay this JVM's safepoints.
 */
public final class IdlePoller implements AutoCloseable {
    private final Process process;

    /**
     * Also moves this process off its last CPU, where Linux handles the interrupts of a disk with one queue. Measurements:
     * {@code journal/design/zone-lab.md}.
     */
    public IdlePoller() {
        CpuSet cpus = CpuSet.getAllowedCpus();
        cpus.getSubset(0, Math.max(1, cpus.getCount() - 1)).pinCurrentProcess();
        List<String> command = new ArrayList<>(List.of("setsid", "chrt", "--idle", "0"));
        command.addAll(Programs.createJavaCommand(
                List.of("-XX:+UseSerialGC", "-Xmx16m", "--enable-native-access=ALL-UNNAMED"),
                IdlePoller.class.getName()));
        command.add(cpus.formatList());
        try {
            process = new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Polls on the CPUs that the argument lists, until the parent's exit closes standard input. */
    public static void main(String[] arguments) throws IOException {
        // With autogroup scheduling, SCHED_IDLE ranks a thread only within its session, so the session is ranked last
        // too.
        Path autogroupFile = Path.of("/proc/self/autogroup");
        if (Files.exists(autogroupFile)) {
            Files.writeString(autogroupFile, "19");
        }
        for (int cpu : CpuSet.parseList(arguments[0]).cpus()) {
            Thread.ofPlatform().daemon().start(() -> pollCpu(cpu));
        }
        System.in.readAllBytes();
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    // Yielding ends the time slice at once for a thread of another session that wakes up.
    @SuppressWarnings("ThreadPriorityCheck")
    private static void pollCpu(int cpu) {
        new CpuSet(List.of(cpu)).pinCurrentThread(0);
        while (true) {
            Thread.yield();
        }
    }
}
