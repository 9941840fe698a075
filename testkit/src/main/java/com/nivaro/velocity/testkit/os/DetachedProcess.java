package com.nivaro.velocity.testkit.os;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A process that outlives the one that started it. Pids are reused, so the process counts as running, and is sent
 * signals, only while its command line contains {@code identifyingText}.
 *
 * @param pid 0 if the process was never started
 */
public record DetachedProcess(long pid, String identifyingText) {
    private static final int SIGKILL = 9;
    private static final int SIGTERM = 15;
    private static final int SIGCONT = 18;
    private static final int SIGSTOP = 19;
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_PROC_FILE_BYTES = 256 * 1024;
    private static final int LOG_TAIL_BYTES = 2000;

    public static DetachedProcess getCurrentProcess() {
        return new DetachedProcess(ProcessHandle.current().pid(), "");
    }

    /** Starts {@code command} in a new session, appends its output to {@code logFile}, and returns its pid. */
    public static long startProcess(List<String> command, Path logFile) {
        List<String> detachedCommand = new ArrayList<>(List.of("setsid"));
        detachedCommand.addAll(command);
        try {
            return new ProcessBuilder(detachedCommand)
                    .redirectInput(new File("/dev/null"))
                    .redirectOutput(Redirect.appendTo(logFile.toFile()))
                    .redirectErrorStream(true)
                    .start()
                    .pid();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the last lines of {@code logFile} that were written after {@code startOffset}. */
    public static String readLogTail(Path logFile, long startOffset) {
        try (InputStream input = Files.newInputStream(logFile)) {
            long offset = Math.max(startOffset, Files.size(logFile) - LOG_TAIL_BYTES);
            input.skipNBytes(offset);
            String tail = new String(input.readAllBytes(), UTF_8);
            return (offset > startOffset ? tail.substring(tail.indexOf('\n') + 1) : tail).strip();
        } catch (IOException exception) {
            return "cannot read %s: %s".formatted(logFile, exception);
        }
    }

    public boolean isRunning() {
        // The command line is empty during exec, and during exit while the process still holds its ports and locks.
        StringBuilder commandLine = new StringBuilder();
        Polling.waitUntil(
                EXIT_TIMEOUT, () -> !commandLine.append(readProcFile("cmdline")).isEmpty() || hasExited());
        return commandLine.toString().contains(identifyingText);
    }

    /** Sends SIGKILL and waits for the exit. */
    public void killProcess() {
        sendSignal(SIGKILL);
        if (!Polling.waitUntil(EXIT_TIMEOUT, () -> !isRunning())) {
            throw new IllegalStateException("pid=%s is still running %s after SIGKILL".formatted(pid, EXIT_TIMEOUT));
        }
    }

    public void pauseProcess() {
        sendSignal(SIGSTOP);
    }

    public void resumeProcess() {
        sendSignal(SIGCONT);
    }

    /** Sends SIGTERM to all of {@code processes}, paused ones included, and kills those that do not exit in time. */
    public static void stopProcesses(List<DetachedProcess> processes) {
        for (DetachedProcess process : processes) {
            process.sendSignal(SIGTERM);
            process.resumeProcess();
        }
        Polling.waitUntil(EXIT_TIMEOUT, () -> processes.stream().noneMatch(DetachedProcess::isRunning));
        processes.forEach(DetachedProcess::killProcess);
    }

    /** Returns user plus system time, or zero if the process is gone. */
    public Duration getCpuTime() {
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .orElse(Duration.ZERO);
    }

    /** Returns the resident set size, or 0 if the process is gone. */
    public long getResidentBytes() {
        String kibibytes = readStatusField("VmRSS").replace(" kB", "");
        return kibibytes.isEmpty() ? 0 : Long.parseLong(kibibytes) * 1024;
    }

    /** Returns how many bytes the process has sent to storage, or 0 if it is gone. */
    public long getWrittenBytes() {
        String byteCount = readField("io", "write_bytes");
        return byteCount.isEmpty() ? 0 : Long.parseLong(byteCount);
    }

    String readStatusField(String name) {
        return readField("status", name);
    }

    private String readField(String fileName, String name) {
        return readProcFile(fileName)
                .lines()
                .filter(line -> line.startsWith(name + ":"))
                .map(line -> line.substring(name.length() + 1).strip())
                .findFirst()
                .orElse("");
    }

    private void sendSignal(int signal) {
        if (isRunning() && Libc.kill(pid, signal) != 0 && isRunning()) {
            throw new IllegalStateException("permission denied for signal %s to pid=%s".formatted(signal, pid));
        }
    }

    private boolean hasExited() {
        String state = readStatusField("State");
        return state.isEmpty()
                || readStatusField("Kthread").equals("1")
                || (state.startsWith("Z") && readStatusField("Threads").equals("1"));
    }

    // One system call, because an exec between two would leave only a prefix of the command line.
    private String readProcFile(String name) {
        try (InputStream input = new FileInputStream("/proc/%s/%s".formatted(pid, name))) {
            byte[] buffer = new byte[MAX_PROC_FILE_BYTES];
            return new String(buffer, 0, Math.max(0, input.read(buffer)), UTF_8);
        } catch (IOException processIsGone) {
            return "";
        }
    }
}
