package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.client.ClientTls;
import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.client.VelocityClientBuilder;
import com.nivaro.velocity.testkit.clock.ClockControl;
import com.nivaro.velocity.testkit.clock.ClockError;
import com.nivaro.velocity.testkit.lab.LabOptions;
import com.nivaro.velocity.testkit.lab.LabTopology;
import com.nivaro.velocity.testkit.lab.ZoneLab;
import com.nivaro.velocity.testkit.load.LoadOptions;
import com.nivaro.velocity.testkit.os.CpuSet;
import com.nivaro.velocity.testkit.os.DetachedProcess;
import com.nivaro.velocity.testkit.os.Directories;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of detached node processes on this machine. Its state is in {@code cluster.json}, so any process can open
 * and control it. Thread-safe.
 */
public final class LocalCluster {
    private final ClusterFiles files;
    private final Installation installation;
    private final NodeLauncher launcher;

    /** Neither reads nor creates {@code directory}. */
    public LocalCluster(Path directory) {
        this(directory, Installation.findInstallation());
    }

    public LocalCluster(Path directory, Installation installation) {
        try {
            this.files = new ClusterFiles(directory.toFile().getCanonicalFile().toPath());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        this.installation = installation;
        this.launcher = new NodeLauncher(files, installation);
    }

    /** Creates the cluster or adds the nodes that it lacks, starts those that are not running, and waits until all serve. */
    public void startCluster(ClusterSettings settings) {
        startCluster(settings, Map.of());
    }

    /** As {@link #startCluster(ClusterSettings)}, and adds {@code nodeSettings} to every node's configuration file. */
    public void startCluster(ClusterSettings settings, Map<String, String> nodeSettings) {
        try {
            Files.createDirectories(files.directory());
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot create the directory " + files.directory(), exception);
        }
        files.runLocked(() -> {
            prepareCluster(settings);
            for (LocalNode node : getNodes()) {
                files.addSettings(node, nodeSettings);
                launcher.launchUnlessRunning(node.id());
            }
        });
        if (files.needsInitialization()) {
            launcher.initializeCluster(getNodes(), createClientBuilder());
            files.setNeedsInitialization(false);
        }
        waitUntilServing();
        int missingCount =
                Objects.requireNonNullElse(settings.nodeCount(), 0) - getNodes().size();
        if (missingCount > 0) {
            try (VelocityClient client = connectClient(NodeLauncher.SERVING_TIMEOUT)) {
                ClusterScaler scaler = new ClusterScaler(client, this, System.err::println);
                scaler.waitForMoves(
                        scaler.addLocalNodes(scaler.chooseZones(missingCount), List.of()),
                        NodeLauncher.SERVING_TIMEOUT);
            }
        }
    }

    /**
     * Creates the cluster in an empty directory, passes each node's configuration file to {@code nodeRestorer}, and
     * starts it. If a node cannot be restored, the directory is deleted.
     */
    public void restoreCluster(ClusterSettings settings, RestoredCluster restored, Consumer<Path> nodeRestorer) {
        RestoredCluster.requireRestorable(files.directory(), settings, restored.partitionCount());
        ClusterState state = ClusterState.createState(files.directory(), restored.createPlan(settings), null);
        restored.installFiles(files);
        try {
            state.nodes().forEach(node -> files.writeNodeConfig(state, node));
            state.nodes().forEach(node -> nodeRestorer.accept(node.getConfigFile()));
        } catch (RuntimeException failure) {
            Directories.deleteTree(files.directory());
            throw failure;
        }
        // Written last, so that the nodes of an interrupted restore cannot be started.
        files.writeState(state);
        startCluster(ClusterSettings.DEFAULTS);
    }

    /** Stops the nodes and the zone lab. It keeps the data, and the markers with which two nodes can rebuild a third. */
    public void stopCluster() {
        files.checkExists();
        files.runLocked(() -> stopProcesses(getState()));
    }

    /** Kills the nodes, stops the zone lab and deletes the cluster's directory, if it exists. */
    public synchronized void deleteCluster() {
        if (Files.exists(files.directory())) {
            files.runLocked(() -> {
                if (files.hasState()) {
                    killAllNodes();
                    stopProcesses(getState());
                    getNodes().forEach(node -> deleteMarker(node.id()));
                }
                Directories.deleteTree(files.directory());
            });
        }
    }

    /** Starts the node unless it is running. Does not wait until it serves. */
    public void startNode(int nodeId) {
        files.runLocked(() -> launcher.launchUnlessRunning(nodeId));
    }

    /** Sends SIGTERM, on which the node hands its partitions over, and waits for the exit. */
    public void stopNode(int nodeId) {
        DetachedProcess.stopProcesses(List.of(getNode(nodeId).getProcess()));
    }

    /** Sends SIGKILL and waits for the exit. */
    public void killNode(int nodeId) {
        getNode(nodeId).getProcess().killProcess();
    }

    /** Pauses every node before it kills the first, so that none observes another's exit. */
    public void killAllNodes() {
        List<DetachedProcess> processes =
                getNodes().stream().map(LocalNode::getProcess).toList();
        processes.forEach(DetachedProcess::pauseProcess);
        processes.forEach(DetachedProcess::killProcess);
    }

    public void pauseNode(int nodeId) {
        getNode(nodeId).getProcess().pauseProcess();
    }

    public void resumeNode(int nodeId) {
        getNode(nodeId).getProcess().resumeProcess();
    }

    /** Deletes the data directory of a node that is not running. */
    public void wipeData(int nodeId) {
        getStoppedNode(nodeId).deleteData();
    }

    /** Deletes the tmpfs marker of a node that is not running, as a reboot of its machine would. */
    public void deleteMarker(int nodeId) {
        String name = "velocity-%s-%s.marker"
                .formatted(getState().plan().clusterId(), getStoppedNode(nodeId).id());
        Directories.deleteTree(Path.of("/dev/shm", name));
    }

    /** Sets a key of the node's configuration file, from its next start on. */
    public void setNodeSetting(int nodeId, String key, String value) {
        files.runLocked(() -> files.editNodeConfig(getNode(nodeId), config -> config.put(key, value)));
    }

    /** Sets the offset of the node's wall clock, from its next start on. */
    public void setClockOffset(int nodeId, Duration offset) {
        new ClockControl(getNode(nodeId).getConfigFile()).setErrors(new ClockError(offset, 1), ClockError.NONE);
    }

    /** Waits up to 120 s until every node serves. Fails at once, with its log, if a node is not running. */
    public void waitUntilServing() {
        waitUntilServing(getNodes());
    }

    public void waitUntilServing(List<LocalNode> nodes) {
        launcher.waitUntilServing(nodes, new ReadinessProbe(getAuthority()));
    }

    public boolean isCreated() {
        return files.hasState();
    }

    public Path getDirectory() {
        return files.directory();
    }

    public ClusterState getState() {
        return files.readState();
    }

    public List<LocalNode> getNodes() {
        return getState().nodes();
    }

    public LocalNode getNode(int nodeId) {
        return getState().getNode(nodeId);
    }

    /** Returns the nodes' addresses as {@code host:port,...}. Fails if they belong to a zone lab that has stopped. */
    public String getServers() {
        ClusterState state = getState();
        if (state.lab() != null && !state.lab().isRunning()) {
            throw new IllegalStateException(
                    "the cluster is stopped; run `velocity cluster start --directory %s`".formatted(getDirectory()));
        }
        return state.nodes().stream().map(LocalNode::address).collect(Collectors.joining(","));
    }

    /** Returns the issuer of the nodes' certificates, or null if the cluster uses plaintext. */
    public @Nullable LocalAuthority getAuthority() {
        return getState().plan().usesTls() ? files.getAuthority() : null;
    }

    /** Returns what a client of this cluster passes to {@code VelocityClientBuilder.tls}. */
    public @Nullable ClientTls createClientTls() {
        LocalAuthority authority = getAuthority();
        return authority == null ? null : ClientTls.fromCaFile(authority.getCaFile());
    }

    /** Returns the admin credential for {@code VelocityClientBuilder.credential}, or null if the cluster needs none. */
    public @Nullable Credential createCredential() {
        return getState().plan().usesAuthentication()
                ? Credential.fromFile(files.getSecrets().getAdminCredentialFile())
                : null;
    }

    /** Returns an operator's client, which no cut in a zone lab affects. */
    public VelocityClient connectClient(Duration timeout) {
        return createClientBuilder().timeout(timeout).connect();
    }

    LocalMembership getMembership() {
        return new LocalMembership(this, files);
    }

    public List<String> getZones() {
        return LabTopology.ZONES;
    }

    /** Returns a factory of threads for a client in {@code zone}. In a zone lab, their sockets are in that zone. */
    public ThreadFactory getThreadFactory(String zone) {
        ZoneLab lab = getState().lab();
        return lab == null || !ZoneLab.isRoot()
                ? Thread.ofPlatform().name("client-" + zone + "-", 0).daemon().factory()
                : lab.createClientThreadFactory(zone);
    }

    /** Returns the options of a load run that sends from every zone. */
    public LoadOptions createLoadOptions(PrintStream progress) {
        Map<String, ThreadFactory> threadFactoryByZone = new TreeMap<>();
        getZones().forEach(zone -> threadFactoryByZone.put(zone, getThreadFactory(zone)));
        return new LoadOptions(getServers(), createClientTls(), createCredential(), threadFactoryByZone, progress);
    }

    public ZoneLab getLab() {
        ZoneLab lab = getState().lab();
        if (lab == null) {
            throw new IllegalStateException("the cluster was started without --network-namespaces");
        }
        return lab;
    }

    /** Returns the CPUs of this process that no node is pinned to. */
    public CpuSet getRemainingCpus() {
        return getState().plan().getRemainingCpus(CpuSet.getAllowedCpus());
    }

    private VelocityClientBuilder createClientBuilder() {
        return VelocityClient.builder()
                .servers(getServers())
                .tls(createClientTls())
                .credential(createCredential());
    }

    private void prepareCluster(ClusterSettings settings) {
        ClusterState previous = files.hasState() ? getState() : null;
        ClusterPlan plan = previous == null
                ? ClusterPlan.createPlan(settings)
                : previous.plan().applySettings(settings);
        files.installSchema(settings.schemaFile(), installation.getDefaultSchema());
        if (previous == null) {
            files.getSecrets().createSecretIfAbsent();
            files.setNeedsInitialization(true);
        } else {
            boolean hasRunningNode =
                    previous.nodes().stream().anyMatch(node -> node.getProcess().isRunning());
            boolean hasNetwork =
                    previous.lab() == null ? hasRunningNode : previous.lab().isRunning();
            if (hasNetwork && plan.equals(previous.plan())) {
                return;
            }
            if (hasNetwork && hasRunningNode) {
                throw new IllegalArgumentException(
                        "the options differ from those of the running cluster; run `velocity cluster stop` first");
            }
            stopProcesses(previous);
            if (!plan.equals(previous.plan())) {
                // The new numbers of CPUs and shards decide it again.
                previous.nodes().forEach(node -> files.editNodeConfig(node, config -> config.remove("pin_threads")));
            }
        }
        ClusterState state = previous == null
                ? ClusterState.createState(files.directory(), plan, null)
                : previous.withSettings(files.directory(), plan, null);
        if (plan.zoneRoundTripMicros() != null) {
            LabOptions options = LabOptions.createDefaults(
                    Duration.ofNanos(plan.zoneRoundTripMicros() * 1000),
                    ToolCpus.divideCpus(plan.getRemainingCpus(CpuSet.getAllowedCpus()))
                            .delayLine());
            state = state.withSettings(files.directory(), plan, ZoneLab.startLab(files.directory(), options));
        }
        files.writeState(state);
    }

    private static void stopProcesses(ClusterState state) {
        DetachedProcess.stopProcesses(
                state.nodes().stream().map(LocalNode::getProcess).toList());
        if (state.lab() != null) {
            state.lab().stopLab();
        }
    }

    private LocalNode getStoppedNode(int nodeId) {
        LocalNode node = getNode(nodeId);
        if (node.getProcess().isRunning()) {
            throw new IllegalStateException("node id=%s is running; stop or kill it first".formatted(nodeId));
        }
        return node;
    }
}
