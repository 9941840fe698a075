package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.TemporaryCluster;
import com.nivaro.velocity.testkit.load.CutAudit;
import com.nivaro.velocity.testkit.load.HistoryCut;
import com.nivaro.velocity.testkit.load.LoadRun;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** Takes and verifies a backup, and repeats it once if a fault makes it fail. It can also restore and audit it. */
final class Backup implements Operation {
    /** The faults of a restored cluster, which has no traffic and no zone lab. */
    private static final List<FaultKind> RESTORE_FAULTS =
            List.of(FaultKind.KILL, FaultKind.KILL_ALL, FaultKind.REBOOT, FaultKind.WIPED_DISK, FaultKind.OLD_DISK);

    private static final String SECRET_FILE_NAME = "secrets/cluster-secret";

    /** How far {@code cut_time}, which is cluster time, may precede the start of the command. */
    private static final long MAX_CLOCK_ERROR_MILLIS = 1000;

    private final FaultTarget target;
    private final LoadRun run;
    private final boolean restores;
    private final Path backupDirectory;
    private final Object[] arguments;
    private final long startMillis = System.currentTimeMillis();
    private final OperatorCommand command;
    private final CompletableFuture<HistoryCut> cutAtExit;

    Backup(FaultTarget target, LoadRun run, int mebibytesPerSecond, boolean restores) throws IOException {
        this.target = target;
        this.run = run;
        this.restores = restores;
        Path clusterDirectory = target.getCluster().getDirectory();
        backupDirectory = clusterDirectory.resolve("backups");
        arguments =
                new Object[] {"backup", "--directory", clusterDirectory, "--rate", mebibytesPerSecond, backupDirectory};
        command = new OperatorCommand(target.supervisor(), arguments);
        cutAtExit = command.getExit().thenApply(_ -> run.createCut(startMillis));
    }

    @Override
    public boolean isStarting() {
        return command.isStarting();
    }

    @Override
    public boolean isRunning() {
        return command.isRunning();
    }

    @Override
    public String finishOperation() throws IOException, InterruptedException {
        boolean isComplete = command.waitForExit(getTimeout());
        JsonNode backup = isComplete ? command.waitForResult(getTimeout()) : runCommand(arguments);
        long cutMillis = backup.path("cut_time").asLong();
        HistoryCut cut = isComplete ? cutAtExit.join().withKeptBeforeMillis(cutMillis) : run.createCut(cutMillis);
        if (cut.keptBeforeMillis() < startMillis - MAX_CLOCK_ERROR_MILLIS
                || cut.keptBeforeMillis() > System.currentTimeMillis()) {
            throw new IllegalStateException("a backup from startMillis=%s has %s".formatted(startMillis, backup));
        }
        runCommand("backup", "verify", backupDirectory);
        JsonNode pruning = runCommand("backup", "prune", "--keep", 2, backupDirectory);
        if (pruning.has("problems")) {
            throw new IllegalStateException("pruning has found problems: " + pruning);
        }
        return "%s KiB copied%s%s"
                .formatted(
                        backup.path("copied_bytes").asLong() >> 10,
                        isComplete ? "" : ", repeated after \"%s\"".formatted(command.getLastErrorLine()),
                        restores ? "; " + restoreAndAudit(cut) : "");
    }

    private String restoreAndAudit(HistoryCut cut) throws IOException, InterruptedException {
        LocalCluster source = target.getCluster();
        int nodeCount = ClusterLayout.ZONE_COUNT * (1 + target.random().nextInt(2));
        try (TemporaryCluster temporary = new TemporaryCluster(
                Objects.requireNonNull(source.getDirectory().getParent()))) {
            LocalCluster restored = temporary.getCluster();
            try {
                runCommand(
                        "restore",
                        "--directory",
                        restored.getDirectory(),
                        "--nodes",
                        nodeCount,
                        "--shards",
                        1,
                        "--secret-file",
                        source.getDirectory().resolve(SECRET_FILE_NAME),
                        backupDirectory);
                return "restored to %s nodes, %s".formatted(nodeCount, auditRestoredCluster(restored, cut));
            } catch (IllegalStateException failure) {
                if (!restored.isCreated()) {
                    throw failure;
                }
                throw new IllegalStateException(
                        "on the restored cluster, whose logs are in %s: %s"
                                .formatted(temporary.copyLogs(), failure.getMessage()),
                        failure);
            }
        }
    }

    private String auditRestoredCluster(LocalCluster restored, HistoryCut cut)
            throws IOException, InterruptedException {
        NodeSupervisor supervisor = new NodeSupervisor(restored);
        try (ClusterProbe probe = new ClusterProbe(supervisor)) {
            FaultTarget restoredTarget =
                    new FaultTarget(supervisor, probe, target.chooseElement(restored.getNodes()), target.random());
            probe.acceptRestore();
            probe.waitUntilRecovered();
            FaultKind fault = target.chooseElement(RESTORE_FAULTS);
            fault.injectFault(restoredTarget);
            probe.waitUntilRecovered();
            // A pending version or a backfill that the backup has interrupted must be able to complete.
            try (SchemaChange change = SchemaChange.startApply(
                    restoredTarget, probe.getSchemaTexts().getLast(), /* backfills= */ true)) {
                change.finishOperation();
            }
            PrintStream progress = new PrintStream(OutputStream.nullOutputStream());
            try (CutAudit audit = run.startCutAudit(cut, restored.createLoadOptions(progress))) {
                long keptCount = audit.checkKeptWrites();
                audit.checkStateAfterRepetition();
                supervisor.superviseFor(Duration.ZERO);
                return "%s, %s of %s events kept".formatted(fault.getName(), keptCount, cut.eventCount());
            }
        }
    }

    private JsonNode runCommand(Object... commandArguments) throws IOException {
        return OperatorCommand.runCommand(target.supervisor(), getTimeout(), commandArguments);
    }

    private Duration getTimeout() {
        return target.probe().getRecoveryTimeout();
    }

    @Override
    public void close() {
        command.close();
    }
}
