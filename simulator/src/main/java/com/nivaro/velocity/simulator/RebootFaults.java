package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.simulator.cluster.Network;
import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/** Clean shutdowns that a crash can end at any step, and copies of the disk that hold a used certificate. */
final class RebootFaults {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Network network;
    private final Workload workload;
    private final SplittableRandom random;
    private final BiConsumer<Long, Runnable> faultScheduler;

    /** {@code faultScheduler} runs an action after a delay in nanoseconds, unless the faults have ended by then. */
    RebootFaults(
            SimulatedCluster cluster,
            Workload workload,
            SplittableRandom random,
            BiConsumer<Long, Runnable> faultScheduler) {
        this.cluster = cluster;
        this.workload = workload;
        this.random = random;
        this.faultScheduler = faultScheduler;
        scheduler = cluster.getScheduler();
        network = cluster.getNetwork();
    }

    /** Stops {@code node} as SIGTERM does, and starts it again. No step is cancelled, or it would stay suspended. */
    void restartCleanly(SimulatedNode node, boolean reboots, Runnable onStopped) {
        node.beginShutdown();
        scheduler.schedule(random.nextLong(30 * MILLISECOND), () -> {
            node.prepareReboot();
            scheduler.schedule(random.nextLong(12 * MILLISECOND), () -> {
                node.kill();
                if (reboots && !cluster.hasDestroyedHolder()) {
                    node.cutPower();
                }
                onStopped.run();
                scheduler.schedule(random.nextLong(5 * MILLISECOND), node::start);
            });
        });
    }

    /**
     * Restarts {@code node} cleanly while {@code absent} is down. It may then return with the disk of that shutdown, just
     * before {@code peer}, which alone has the later entries, is cut off.
     */
    void rebootDuringOutage(SimulatedNode node, SimulatedNode peer, SimulatedNode absent) {
        absent.kill();
        faultScheduler.accept(random.nextLong(300 * MILLISECOND), () -> {
            restartCleanly(node, random.nextInt(3) > 0, node.getDisk()::takeBackup);
            scheduleOperations(10, 200 * MILLISECOND);
            faultScheduler.accept(random.nextLong(50 * MILLISECOND, 400 * MILLISECOND), () -> {
                switch (random.nextInt(4)) {
                    case 0 -> reuseCertificate(node, peer);
                    case 1 -> restartCleanly(node, true, () -> reuseCertificate(node, peer));
                    case 2 -> restartCleanly(peer, random.nextBoolean(), () -> {});
                    default -> network.replayOldFrames(peer.getId());
                }
                faultScheduler.accept(random.nextLong(200 * MILLISECOND), absent::start);
            });
        });
    }

    /**
     * Runs {@code node} on another machine for a while, and then on its first one again, whose marker has survived. By
     * then only {@code holder}, which is cut off, has the entries that {@code lagging} has missed.
     */
    void moveAndReturn(SimulatedNode node, SimulatedNode holder, SimulatedNode lagging) {
        if (random.nextInt(3) == 0) {
            lagging.kill();
        }
        faultScheduler.accept(
                random.nextLong(150 * MILLISECOND),
                () -> restartCleanly(node, false, () -> {
                    if (cluster.canLoseDisk(node)) {
                        Runnable previousMachine = node.getDisk().moveToOtherMachine();
                        faultScheduler.accept(random.nextLong(200 * MILLISECOND), () -> {
                            network.isolateNode(lagging.getId());
                            scheduleOperations(6, 100 * MILLISECOND);
                            faultScheduler.accept(
                                    random.nextLong(400 * MILLISECOND),
                                    () -> returnToMachine(node, holder, lagging, previousMachine));
                        });
                    } else {
                        lagging.start();
                    }
                }));
    }

    private void returnToMachine(
            SimulatedNode node, SimulatedNode holder, SimulatedNode lagging, Runnable previousMachine) {
        network.healNode(lagging.getId());
        lagging.start();
        if (!cluster.canLoseDisk(node)) {
            return;
        }
        node.kill();
        previousMachine.run();
        cluster.countEvent("returns_to_previous_machine");
        node.start();
        if (random.nextBoolean()) {
            network.replayOldFrames(node.getId());
            network.replayOldFrames(lagging.getId());
        }
        faultScheduler.accept(random.nextLong(8 * MILLISECOND), () -> {
            network.isolateNode(holder.getId());
            scheduleOperations(6, 600 * MILLISECOND);
            faultScheduler.accept(random.nextLong(900 * MILLISECOND), () -> network.healNode(holder.getId()));
        });
    }

    /** No operation may start once the final audit has begun. */
    private void scheduleOperations(int count, long durationNanos) {
        for (int index = 0; index < count; index++) {
            faultScheduler.accept(random.nextLong(durationNanos), () -> workload.scheduleOperations(1, 1));
        }
    }

    private void reuseCertificate(SimulatedNode node, SimulatedNode peer) {
        if (!cluster.canLoseDisk(node)) {
            return;
        }
        node.cutPower();
        node.getDisk().restoreBackup();
        cluster.countEvent("disks_restored_after_shutdown");
        if (random.nextBoolean()) {
            network.replayOldFrames(peer.getId());
            network.replayOldFrames(node.getId());
        }
        node.start();
        faultScheduler.accept(random.nextLong(8 * MILLISECOND), () -> {
            network.isolateNode(peer.getId());
            scheduleOperations(6, 600 * MILLISECOND);
            faultScheduler.accept(random.nextLong(900 * MILLISECOND), () -> network.healNode(peer.getId()));
        });
    }
}
