package com.nivaro.velocity.testkit.lab;

import static com.nivaro.velocity.testkit.lab.LabTopology.ZONES;

import com.nivaro.velocity.testkit.os.DetachedProcess;
import com.nivaro.velocity.testkit.os.Polling;
import com.nivaro.velocity.testkit.os.Programs;
import com.sun.security.auth.module.UnixSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A handle to a lab, which any process of root can use. Cuts add up until {@link #healNetwork}. They drop packets
 * silently at the destination, and never affect the host's own access to the nodes.
 *
 * @param pid of the {@link LabSupervisor}
 * @param logFile the supervisor's output; its directory holds the files of the lab's nodes
 * @param usesTun whether the delay comes from the delay lines and not from netem
 */
public record ZoneLab(int id, long pid, String logFile, long roundTripMicros, boolean usesTun) {
    /** Whose packets a cut drops. */
    public enum CutScope {
        /** Only those between nodes: clients in every zone still reach every node. */
        NODES,
        NODES_AND_CLIENTS
    }

    /** A code point of differentiated services that is reserved for local use. */
    private static final int CUT_MARK = 3;

    private static final String CUT_CHAINS = """
            add table ip lab
            add chain ip lab incoming { type filter hook prerouting priority 0; }
            add chain ip lab outgoing { type filter hook postrouting priority 0; }
            """;
    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
    private static final Pattern READY_LINE = Pattern.compile(LabSupervisor.READY_PREFIX + "([0-9]+) (true|false)");
    private static final List<String> SUPERVISOR_JVM_OPTIONS = List.of(
            "-XX:+UseSerialGC",
            "-Xmx128m",
            "-XX:MaxDirectMemorySize=512m",
            "-XX:+PerfDisableSharedMem",
            "--enable-native-access=ALL-UNNAMED");

    public static boolean isRoot() {
        return new UnixSystem().getUid() == 0;
    }

    /**
     * Starts a lab for the nodes whose files are under {@code directory}. The directory determines the lab's id, and
     * so its addresses, unless another lab has that id. Throws {@link LabUnavailableException} on failure.
     */
    public static ZoneLab startLab(Path directory, LabOptions options) {
        if (!isRoot()) {
            throw new LabUnavailableException("network namespaces need root");
        }
        Path logFile = directory.toAbsolutePath().resolve("zone-lab.log");
        long logOffset = logFile.toFile().length();
        List<String> command = new ArrayList<>(options.cpus().getCommandPrefix());
        command.addAll(Programs.createJavaCommand(SUPERVISOR_JVM_OPTIONS, LabSupervisor.class.getName()));
        List.of(logFile, logFile.toString().hashCode(), options.roundTrip(), options.idleTimeout(), options.lifetime())
                .forEach(argument -> command.add(argument.toString()));
        DetachedProcess supervisor =
                new DetachedProcess(DetachedProcess.startProcess(command, logFile), logFile.toString());
        Polling.waitUntil(
                START_TIMEOUT,
                () -> !supervisor.isRunning()
                        || READY_LINE
                                .matcher(DetachedProcess.readLogTail(logFile, logOffset))
                                .find());
        String output = DetachedProcess.readLogTail(logFile, logOffset);
        Matcher readyLine = READY_LINE.matcher(output);
        if (!readyLine.find()) {
            DetachedProcess.stopProcesses(List.of(supervisor));
            throw new LabUnavailableException("the zone lab did not start: " + output);
        }
        return new ZoneLab(
                Integer.parseInt(readyLine.group(1)),
                supervisor.pid(),
                logFile.toString(),
                options.roundTrip().toNanos() / 1000,
                Boolean.parseBoolean(readyLine.group(2)));
    }

    /** Stops the lab's nodes and deletes its network. */
    public void stopLab() {
        DetachedProcess.stopProcesses(List.of(getSupervisor()));
        LabSupervisor.deleteAbandonedNetwork(getTopology());
    }

    public boolean isRunning() {
        return getSupervisor().isRunning();
    }

    public DetachedProcess getSupervisor() {
        return new DetachedProcess(pid, logFile);
    }

    public LabTopology getTopology() {
        return new LabTopology(id);
    }

    /** Returns the prefix that makes a command run as a node of {@code zone}. */
    public List<String> getNodeCommandPrefix(String zone) {
        return getZoneNamespace(zone).getCommandPrefix();
    }

    /** Returns a factory of threads whose sockets are those of a client in {@code zone}. */
    public ThreadFactory createClientThreadFactory(String zone) {
        checkRunning();
        return new NetworkNamespace(getTopology().getClientNamespace(zone)).createThreadFactory();
    }

    /** Drops the packets from {@code sourceZone} to {@code destinationZone}, but not those in the other direction. */
    public void cutOneWay(String sourceZone, String destinationZone, CutScope scope) {
        cutLinks(destinationZone, List.of(sourceZone), List.of(), scope);
    }

    /** Cuts the link between two zones in both directions. Both still reach the third zone. */
    public void cutLink(String firstZone, String secondZone, CutScope scope) {
        cutLinks(firstZone, List.of(secondZone), List.of(secondZone), scope);
    }

    /** Cuts {@code zone} off from both other zones, in both directions. */
    public void isolateZone(String zone, CutScope scope) {
        cutLinks(zone, LabTopology.getOtherZones(zone), LabTopology.getOtherZones(zone), scope);
    }

    /**
     * Drops what {@code zone} receives from {@code sourceZones} and sends to {@code destinationZones}, from one instant on.
     * That needs a single transaction in the namespace of {@code zone}. A packet that it dropped on the way out would fail
     * the sender's write, so it only marks those packets, and their destinations drop them.
     */
    public void cutLinks(String zone, List<String> sourceZones, List<String> destinationZones, CutScope scope) {
        if (sourceZones.contains(zone) || destinationZones.contains(zone)) {
            throw new IllegalArgumentException("a cut needs two zones, but both are '%s'".formatted(zone));
        }
        StringBuilder commands = new StringBuilder(CUT_CHAINS);
        for (String source : sourceZones) {
            commands.append("add rule ip lab incoming %s drop\n".formatted(formatMatch(source, zone, scope)));
        }
        for (String destination : destinationZones) {
            getZoneNamespace(destination)
                    .runNftCommands(CUT_CHAINS + "add rule ip lab incoming ip dscp %s drop\n".formatted(CUT_MARK));
            commands.append("add rule ip lab outgoing %s ip dscp set %s\n"
                    .formatted(formatMatch(zone, destination, scope), CUT_MARK));
        }
        getZoneNamespace(zone).runNftCommands(commands.toString());
    }

    /** Delays what other zones' nodes send to the nodes of {@code zone}. Replaces any earlier extra delay. */
    public void setReplicationDelay(String zone, Duration extraDelay) {
        checkRunning();
        ZoneLinks.selectLinks(getTopology(), Duration.ofNanos(roundTripMicros * 1000), usesTun)
                .setReplicationDelay(LabTopology.checkZone(zone), extraDelay);
    }

    /** Removes every cut and the extra delay. */
    public void healNetwork() {
        ZONES.forEach(zone -> getZoneNamespace(zone).runNftCommands("flush ruleset\n"));
        setReplicationDelay(ZONES.getFirst(), Duration.ZERO);
    }

    private String formatMatch(String sourceZone, String destinationZone, CutScope scope) {
        return "ip saddr { %s } ip daddr { %s }"
                .formatted(formatAddresses(sourceZone, scope), formatAddresses(destinationZone, scope));
    }

    private String formatAddresses(String zone, CutScope scope) {
        String nodeAddress = getTopology().getNodeAddress(zone);
        return scope == CutScope.NODES
                ? nodeAddress
                : nodeAddress + ", " + getTopology().getClientAddress(zone);
    }

    private NetworkNamespace getZoneNamespace(String zone) {
        checkRunning();
        return new NetworkNamespace(getTopology().getZoneNamespace(zone));
    }

    // Once the supervisor has exited, another lab can have this id.
    private void checkRunning() {
        if (!isRunning()) {
            throw new IllegalStateException("the zone lab is not running; see " + logFile);
        }
    }
}
