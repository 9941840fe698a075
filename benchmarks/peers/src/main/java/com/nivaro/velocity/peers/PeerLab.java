package com.nivaro.velocity.peers;

import static com.nivaro.velocity.testkit.lab.LabTopology.ZONES;

import com.nivaro.velocity.testkit.cluster.Installation;
import com.nivaro.velocity.testkit.cluster.ToolCpus;
import com.nivaro.velocity.testkit.lab.LabOptions;
import com.nivaro.velocity.testkit.lab.ZoneLab;
import com.nivaro.velocity.testkit.os.CpuSet;
import com.nivaro.velocity.testkit.os.DetachedProcess;
import com.nivaro.velocity.testkit.os.Directories;
import com.nivaro.velocity.testkit.os.Polling;
import com.nivaro.velocity.testkit.os.Programs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/** A zone lab, temporary directories and a peer's server processes, which are all removed when the JVM shuts down. */
public final class PeerLab {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private final CpuSet allCpus = CpuSet.getAllowedCpus();
    private final int cpusPerZone;
    private final Path directory;
    private final ZoneLab lab;
    private final CpuSet senderCpus;
    private final Map<String, DetachedProcess> serversByName = new LinkedHashMap<>();
    private @Nullable Path memoryDirectory;

    /** Pins this process to the CPUs that neither a zone nor the delay line has. */
    PeerLab(CompareOptions options) {
        cpusPerZone = options.cpusPerZone;
        try {
            directory = Files.createTempDirectory(Files.createDirectories(options.getDataDirectory()), "peer-");
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        CpuSet remainingCpus = allCpus.getSubset(ZONES.size() * cpusPerZone, allCpus.getCount());
        ToolCpus toolCpus = ToolCpus.divideCpus(remainingCpus);
        senderCpus = toolCpus.senders();
        // A peer's client has threads of its own, which may need all of these CPUs.
        toolCpus.getGeneratorCpus().pinCurrentProcess();
        // The hook waits for this lock, so it also removes a lab that is starting.
        synchronized (this) {
            Runtime.getRuntime().addShutdownHook(new Thread(this::deleteLab, "delete-lab"));
            lab = ZoneLab.startLab(
                    directory, LabOptions.createDefaults(options.getZoneRoundTrip(), toolCpus.delayLine()));
        }
    }

    CpuSet getSenderCpus() {
        return senderCpus;
    }

    public String getHost(String zone) {
        return lab.getTopology().getNodeAddress(zone);
    }

    public String getClientHost(String zone) {
        return lab.getTopology().getClientAddress(zone);
    }

    /** Returns {@code host:port} for every zone. */
    public List<String> getAddresses(int port) {
        return ZONES.stream().map(zone -> getHost(zone) + ":" + port).toList();
    }

    /** Creates the directory of the server {@code name} unless it exists. */
    public Path getServerDirectory(String name) {
        try {
            return Files.createDirectories(directory.resolve(name));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Creates a directory in shared memory on the first call. */
    public synchronized Path getMemoryDirectory() {
        try {
            if (memoryDirectory == null) {
                memoryDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "velocity-peer-");
            }
            return memoryDirectory;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Starts {@code command}, which must name the server's directory, on the CPUs and in the network of the zone. */
    public synchronized void startServer(String name, String zone, List<String> command) {
        int firstCpuIndex = ZONES.indexOf(zone) * cpusPerZone;
        List<String> fullCommand = new ArrayList<>(List.of("setpriv", "--pdeathsig", "KILL"));
        fullCommand.addAll(
                allCpus.getSubset(firstCpuIndex, firstCpuIndex + cpusPerZone).getCommandPrefix());
        fullCommand.addAll(lab.getNodeCommandPrefix(zone));
        fullCommand.addAll(command);
        long pid = DetachedProcess.startProcess(fullCommand, getLogFile(name));
        serversByName.put(
                name, new DetachedProcess(pid, getServerDirectory(name).toString()));
    }

    public void startJavaServer(
            String name, String zone, List<String> jvmOptions, String mainClass, List<String> arguments) {
        Path optionsFile = Installation.findInstallation().homeDirectory().resolve("benchmarks/peers/jvm.options");
        List<String> allOptions =
                new ArrayList<>(List.of("@" + optionsFile, "-Djava.io.tmpdir=" + getServerDirectory(name)));
        allOptions.addAll(jvmOptions);
        List<String> command = Programs.createJavaCommand(allOptions, mainClass);
        command.addAll(arguments);
        startServer(name, zone, command);
    }

    /** Waits until the end of the server's log contains {@code text}. */
    public void waitForLog(String name, String text) {
        boolean isFound = Polling.waitUntil(START_TIMEOUT, () -> {
            checkServers();
            return readLogTail(name).contains(text);
        });
        if (!isFound) {
            throw new IllegalStateException("%s did not log '%s' within %s s. Its log ends with:%n%s"
                    .formatted(name, text, START_TIMEOUT.toSeconds(), readLogTail(name)));
        }
    }

    public ThreadFactory getThreadFactory(String zone) {
        return lab.createClientThreadFactory(zone);
    }

    /** Runs {@code task} as a client in {@code zone}, and returns its result. */
    public <T> T callInZone(String zone, Callable<T> task) {
        FutureTask<T> future = new FutureTask<>(task);
        getThreadFactory(zone).newThread(future).start();
        try {
            return future.get();
        } catch (ExecutionException | InterruptedException exception) {
            checkServers();
            throw new IllegalStateException("a client in zone %s failed: %s".formatted(zone, exception), exception);
        }
    }

    /** Throws, with its log, if a server has exited. */
    public synchronized void checkServers() {
        serversByName.forEach((name, server) -> {
            if (!server.isRunning()) {
                throw new IllegalStateException("%s exited. Its log ends with:%n%s".formatted(name, readLogTail(name)));
            }
        });
    }

    synchronized ResourceMeter createMeter() {
        return new ResourceMeter(List.copyOf(serversByName.values()), lab);
    }

    private Path getLogFile(String name) {
        return directory.resolve(name + ".log");
    }

    private String readLogTail(String name) {
        return DetachedProcess.readLogTail(getLogFile(name), 0);
    }

    private synchronized void deleteLab() {
        serversByName.values().parallelStream().forEach(DetachedProcess::killProcess);
        if (lab != null) {
            lab.stopLab();
        }
        Directories.deleteTree(directory);
        if (memoryDirectory != null) {
            Directories.deleteTree(memoryDirectory);
        }
    }
}
