package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.os.DetachedProcess;
import com.nivaro.velocity.testkit.os.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Kills a node while the files of a checkpoint are being written or received. */
final class CheckpointFaults {
    /** Excludes index files, which merges write too. */
    private static final Pattern CHECKPOINT_FILE = Pattern.compile("partition-\\d+/store-\\d+/(segment|window)-.+");

    private static final Pattern INCOMING_FILE = Pattern.compile("partition-\\d+/incoming/.+");
    private static final int CHECKPOINT_ATTEMPT_COUNT = 5;
    private static final Duration CHECKPOINT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
    private static final int MAX_KILL_DELAY_MILLIS = 30;

    private CheckpointFaults() {}

    static Injection killDuringCheckpoint(FaultTarget target) {
        for (int attempt = 0; attempt < CHECKPOINT_ATTEMPT_COUNT; attempt++) {
            target.probe().requestCheckpoint();
            if (killWhileFileExists(
                    target, target.node(), CHECKPOINT_FILE, CheckpointFaults::isUncommitted, CHECKPOINT_TIMEOUT)) {
                target.supervisor().startNode(target.getNodeId());
                return Injection.createHit("with a file that the manifest does not cover yet");
            }
        }
        return Injection.createMiss("no checkpoint was seen in progress");
    }

    /** Wipes the target's disk, and kills it or another node while it receives a checkpoint. */
    static Injection killDuringTransfer(FaultTarget target) {
        NodeSupervisor supervisor = target.supervisor();
        LocalNode killedNode = target.random().nextBoolean()
                ? target.node()
                : target.chooseElement(target.getCluster().getNodes());
        target.probe().writeCheckpoint();
        // Early in a run the peers still have the whole log in memory, and would send that. A restart drops it.
        boolean restartsPeers = supervisor.getTransferCount() == 0;
        if (restartsPeers) {
            supervisor.killAllNodes();
        } else {
            supervisor.killNode(target.getNodeId());
        }
        target.getCluster().wipeData(target.getNodeId());
        supervisor.startAllNodes();
        if (!killWhileFileExists(target, killedNode, INCOMING_FILE, _ -> true, TRANSFER_TIMEOUT)) {
            return Injection.createMiss("no transfer was seen in progress");
        }
        supervisor.startNode(killedNode.id());
        return Injection.createHit("wiped%s; killed %s"
                .formatted(
                        restartsPeers ? " during a kill of all nodes" : "",
                        killedNode.id() == target.getNodeId() ? "the receiver" : "node " + killedNode.id()));
    }

    private static boolean isUncommitted(Path storeFile) {
        return storeFile.toFile().lastModified()
                > storeFile.resolveSibling("../manifest").toFile().lastModified();
    }

    /** Kills {@code killedNode} at an instant when the target has a state file that matches {@code pattern} and {@code condition}. */
    private static boolean killWhileFileExists(
            FaultTarget target, LocalNode killedNode, Pattern pattern, Predicate<Path> condition, Duration timeout) {
        BooleanSupplier hasFile = () -> DataFiles.findStateFiles(target.getDataDirectory(), pattern).stream()
                .anyMatch(condition);
        DetachedProcess process = target.getCluster().getNode(killedNode.id()).getProcess();
        long delayMillis = target.random().nextInt(MAX_KILL_DELAY_MILLIS);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (System.nanoTime() < deadlineNanos) {
            if (hasFile.getAsBoolean()) {
                // The delay varies the step that is interrupted. It is halved whenever it outlasts the file.
                Polling.sleep(Duration.ofMillis(delayMillis));
                delayMillis /= 2;
                process.pauseProcess();
                if (hasFile.getAsBoolean()) {
                    target.supervisor().killNode(killedNode.id());
                    return true;
                }
                process.resumeProcess();
            }
            Polling.sleep(POLL_INTERVAL);
        }
        return false;
    }
}
