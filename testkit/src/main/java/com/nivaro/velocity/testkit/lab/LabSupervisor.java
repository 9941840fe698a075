package com.nivaro.velocity.testkit.lab;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.nivaro.velocity.testkit.os.DetachedProcess;
import com.nivaro.velocity.testkit.os.Polling;
import com.nivaro.velocity.testkit.os.Programs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/**
 * The process that owns a lab. It creates the network, runs the delay lines, and deletes the network when it receives
 * SIGTERM, when no node has run for the idle timeout, or at the end of the lab's lifetime.
 */
final class LabSupervisor {
    /** Starts the log line that reports the lab's id and whether it uses TUN devices. */
    static final String READY_PREFIX = "ready ";

    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    private final LabTopology topology;
    private final Path directory;

    private LabSupervisor(LabTopology topology, Path directory) {
        this.topology = topology;
        this.directory = directory;
    }

    /** Takes the arguments that {@link ZoneLab#startLab} passes. */
    public static void main(String[] arguments) throws IOException {
        Path directory = Objects.requireNonNull(Path.of(arguments[0]).getParent());
        int preferredId = Integer.parseInt(arguments[1]);
        Duration roundTrip = Duration.parse(arguments[2]);
        Duration idleTimeout = Duration.parse(arguments[3]);
        Duration lifetime = Duration.parse(arguments[4]);

        Files.createDirectories(LabTopology.STATE_DIRECTORY);
        int idCount = LabTopology.MAX_LAB_ID - LabTopology.MIN_LAB_ID + 1;
        for (int attempt = 0; attempt < idCount; attempt++) {
            LabTopology topology = new LabTopology(
                    LabTopology.MIN_LAB_ID + Math.floorMod(preferredId - LabTopology.MIN_LAB_ID + attempt, idCount));
            // The process exits inside the task, so the id stays reserved until the shutdown hook has run.
            runIfUnreserved(topology, () -> {
                try {
                    new LabSupervisor(topology, directory).runLab(roundTrip, idleTimeout, lifetime);
                    System.exit(0);
                } catch (RuntimeException failure) {
                    System.err.println(failure.getMessage());
                    System.exit(1);
                }
            });
        }
        throw new IllegalStateException("all %s lab ids are in use".formatted(idCount));
    }

    /** Deletes the network of a supervisor that was killed. Does nothing while a supervisor has the id. */
    static void deleteAbandonedNetwork(LabTopology topology) {
        if (Files.isWritable(topology.getLockFile())) {
            runIfUnreserved(topology, new LabNetwork(topology)::deleteNetwork);
        }
    }

    /** Runs {@code task} with the lab's id reserved, unless another process has reserved it. */
    private static void runIfUnreserved(LabTopology topology, Runnable task) {
        try (FileChannel lockChannel = FileChannel.open(topology.getLockFile(), CREATE, WRITE)) {
            if (lockChannel.tryLock() != null) {
                task.run();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void runLab(Duration roundTrip, Duration idleTimeout, Duration lifetime) {
        LabNetwork network = new LabNetwork(topology);
        // A supervisor that was killed leaves its network behind.
        network.deleteNetwork();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            DetachedProcess.stopProcesses(findNodes());
            network.deleteNetwork();
        }));
        network.createNetwork();
        boolean usesTun = roundTrip.isPositive() && !VethLinks.isNetemAvailable(topology);
        ZoneLinks.selectLinks(topology, roundTrip, usesTun).createLinks();
        System.out.println(READY_PREFIX + topology.labId() + " " + usesTun);

        Instant endTime = Instant.now().plus(lifetime);
        Instant idleEndTime = Instant.now().plus(idleTimeout);
        List<DetachedProcess> nodes = List.of();
        while (Instant.now().isBefore(endTime) && Instant.now().isBefore(idleEndTime)) {
            Polling.sleep(CHECK_INTERVAL);
            if (nodes.stream().noneMatch(DetachedProcess::isRunning)) {
                nodes = findNodes();
            }
            if (!nodes.isEmpty()) {
                idleEndTime = Instant.now().plus(idleTimeout);
            }
        }
        System.out.printf("stopping: idle_timeout=%s or lifetime=%s has passed%n", idleTimeout, lifetime);
    }

    /** Returns the processes in the zones whose command line names a file under the lab's directory. */
    private List<DetachedProcess> findNodes() {
        return LabTopology.ZONES.stream()
                .map(topology::getZoneNamespace)
                .filter(name -> new NetworkNamespace(name).exists())
                .flatMap(
                        name -> Programs.runProgram("ip", "netns", "pids", name).lines())
                .map(pid -> new DetachedProcess(Long.parseLong(pid), directory + "/"))
                .filter(DetachedProcess::isRunning)
                .toList();
    }
}
