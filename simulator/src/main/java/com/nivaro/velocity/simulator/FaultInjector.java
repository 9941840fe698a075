package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.simulator.cluster.Network;
import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.ClockTolerance;
import com.nivaro.velocity.simulator.history.HistoryChecker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Starts random faults, which overlap and each end by themselves. The only limit is that of the product's promise: a
 * disk is lost or rolled back only while no other disk awaits repair, and no machine reboots while a destroyed node holds
 * a replica.
 */
final class FaultInjector {
    /** A run uses a random subset, so that some runs concentrate on a few kinds. */
    private enum Fault {
        KILL,
        REBOOT,
        KILL_ALL,
        POWER_LOSS_ON_ALL,
        PLANNED_RESTART,
        CLEAN_REBOOT_DURING_OUTAGE,
        RETURN_TO_PREVIOUS_MACHINE,
        DAMAGED_CHECKPOINTS,
        DISK_LOSS,
        DISK_LOSS_BESIDE_LAGGING_REPLICA,
        PAUSE,
        DEPOSED_OWNER,
        RESTART_WITH_OLD_FRAMES,
        ISOLATION,
        ONE_WAY_CUT,
        SINGLE_LINK_CUT,
        ZONE_CUT,
        NETWORK_SPLIT,
        STALE_MAP,
        METADATA_OUTAGE,
        SLOW_LINK,
        CONNECTION_RESET,
        FALSE_SUSPICION,
        DISORDER,
        SLOW_DISK,
        FULL_DISK,
        WRONG_CLOCK,
        CLOCK_STEP,
        CLOCK_RATE,
        CHECKPOINT
    }

    /** On three nodes, these have no effect or equal an isolation. */
    private static final Set<Fault> MOVE_FAULTS =
            EnumSet.of(Fault.ZONE_CUT, Fault.NETWORK_SPLIT, Fault.STALE_MAP, Fault.METADATA_OUTAGE);

    private final SimulatedCluster cluster;
    private final Workload workload;
    private final Scheduler scheduler;
    private final Network network;
    private final SplittableRandom random;
    private final Consumer<String> trace;
    private final List<Fault> enabledFaults = new ArrayList<>();
    private final ClockFaults clockFaults;
    private final RebootFaults rebootFaults;
    private boolean isStopped;

    FaultInjector(SimulatedCluster cluster, Workload workload, SplittableRandom random, Consumer<String> trace) {
        this.workload = workload;
        this.cluster = cluster;
        this.random = random;
        this.trace = trace;
        scheduler = cluster.getScheduler();
        network = cluster.getNetwork();
        double share = random.nextDouble(0.2, 1);
        while (enabledFaults.isEmpty()) {
            Arrays.stream(Fault.values())
                    .filter(fault ->
                            cluster.getNodes().size() > ClusterLayout.ZONE_COUNT || !MOVE_FAULTS.contains(fault))
                    .filter(_ -> random.nextDouble() < share)
                    .forEach(enabledFaults::add);
        }
        clockFaults = new ClockFaults(pickNode(cluster.getNodes()), random.split());
        rebootFaults = new RebootFaults(cluster, workload, random.split(), this::scheduleUnlessStopped);
        long maxErrorMillis = HistoryChecker.MAX_CLOCK_ERROR_MILLIS;
        cluster.getNodes().forEach(node -> node.setClockOffsetMillis(random.nextLong(-maxErrorMillis, maxErrorMillis)));
    }

    ClockTolerance getClockTolerance() {
        return clockFaults.getTolerance();
    }

    /** Injects a fault among the replicas of one partition, a moving one if there is any. */
    void injectFault() {
        List<Integer> moving = cluster.getMetadata().listMovingPartitions();
        injectFault(
                moving.isEmpty()
                        ? random.nextInt(cluster.getLayout().getPartitionCount())
                        : moving.get(random.nextInt(moving.size())));
    }

    void injectFault(int partition) {
        if (isStopped) {
            return;
        }
        Fault fault = enabledFaults.get(random.nextInt(enabledFaults.size()));
        List<SimulatedNode> peers = new ArrayList<>(cluster.listHolders(partition));
        SimulatedNode node = random.nextBoolean() ? pickNode(peers) : cluster.findOwner(partition);
        peers.remove(node);
        Collections.shuffle(peers, random);
        int nodeId = node.getId();
        int peerId = peers.getFirst().getId();
        long durationNanos = random.nextLong((random.nextInt(3) == 0 ? 40 : 900) * MILLISECOND);
        trace.accept("%s node=%s peer=%s for %s ms".formatted(fault, nodeId, peerId, durationNanos / MILLISECOND));
        cluster.countEvent("faults");
        if (random.nextInt(3) == 0) {
            pickNode(cluster.listHolders(partition)).getDisk().takeBackup();
        }
        Runnable undo = startFault(fault, node, peers);
        scheduleUnlessStopped(durationNanos, undo);
    }

    /** Ends every fault but a wrong clock, and starts every node. */
    void stop() {
        isStopped = true;
        clockFaults.resetRates();
        network.setDisorderProbability(0);
        for (SimulatedNode node : cluster.getNodes()) {
            network.healNode(node.getId());
            node.getDisk().setExtraSyncNanos(0);
            node.getDisk().setCheckpointsDamaged(false);
            node.setFullDisk(false);
            node.setPaused(false);
            cluster.getMetadata().setReachable(node.getId(), true);
            node.start();
        }
    }

    /** Starts {@code fault} and returns the action that ends it. */
    private Runnable startFault(Fault fault, SimulatedNode node, List<SimulatedNode> peers) {
        int nodeId = node.getId();
        int peerId = peers.getFirst().getId();
        return switch (fault) {
            case KILL -> stopNodes(List.of(node), SimulatedNode::kill);
            case REBOOT -> stopNodes(List.of(node), this::cutPower);
            case KILL_ALL -> stopNodes(cluster.getNodes(), SimulatedNode::kill);
            case POWER_LOSS_ON_ALL -> stopNodes(cluster.getNodes(), this::cutPower);
            case PLANNED_RESTART -> {
                rebootFaults.restartCleanly(node, random.nextBoolean(), () -> {});
                yield () -> {};
            }
            case CLEAN_REBOOT_DURING_OUTAGE -> {
                rebootFaults.rebootDuringOutage(node, peers.getFirst(), peers.getLast());
                yield () -> {};
            }
            case RETURN_TO_PREVIOUS_MACHINE -> {
                rebootFaults.moveAndReturn(node, peers.getFirst(), peers.getLast());
                yield () -> {};
            }
            case DAMAGED_CHECKPOINTS -> {
                node.getDisk().setCheckpointsDamaged(true);
                peers.getFirst().getDisk().setCheckpointsDamaged(random.nextBoolean());
                yield () -> {};
            }
            case DISK_LOSS -> stopNodes(List.of(node), this::loseDisk);
            case DISK_LOSS_BESIDE_LAGGING_REPLICA ->
                loseDiskBesideLaggingReplica(
                        node, peers.getFirst(), peers.getLast().getId());
            case PAUSE -> {
                node.setPaused(true);
                yield () -> node.setPaused(false);
            }
            case DEPOSED_OWNER -> resumeDeposedOwner(node, cluster.getNode(peerId));
            case RESTART_WITH_OLD_FRAMES -> {
                List.<Consumer<SimulatedNode>>of(SimulatedNode::kill, this::cutPower, this::loseDisk)
                        .get(random.nextInt(3))
                        .accept(node);
                node.start();
                network.replayOldFrames(nodeId);
                yield () -> {};
            }
            case ISOLATION -> {
                network.isolateNode(nodeId);
                yield () -> network.healNode(nodeId);
            }
            case ONE_WAY_CUT -> {
                boolean isInbound = random.nextBoolean();
                for (int otherId : random.nextBoolean() ? List.of(peerId) : cluster.listPeerIds(nodeId)) {
                    network.cutLink(isInbound ? otherId : nodeId, isInbound ? nodeId : otherId);
                }
                yield () -> network.healNode(nodeId);
            }
            case SINGLE_LINK_CUT -> {
                network.cutLink(nodeId, peerId);
                network.cutLink(peerId, nodeId);
                yield () -> network.healNode(nodeId);
            }
            case ZONE_CUT -> {
                network.splitNodes(id -> SimulatedCluster.getZoneIndex(id) == SimulatedCluster.getZoneIndex(nodeId));
                yield network::healAllNodes;
            }
            case NETWORK_SPLIT -> {
                int sideMask = random.nextInt();
                network.splitNodes(id -> (sideMask >> id & 1) == 0);
                yield network::healAllNodes;
            }
            case STALE_MAP -> withholdMap(List.of(node));
            case METADATA_OUTAGE -> withholdMap(cluster.getNodes());
            case SLOW_LINK -> {
                network.delayLink(nodeId, peerId, random.nextLong(MILLISECOND << random.nextInt(4, 11)));
                yield () -> network.healLink(nodeId, peerId);
            }
            case CONNECTION_RESET -> {
                peers.subList(random.nextInt(2), peers.size()).forEach(peer -> node.resetConnection(peer.getId()));
                yield () -> {};
            }
            case FALSE_SUSPICION -> {
                peers.subList(random.nextInt(2), peers.size()).forEach(peer -> node.reportExit(peer.getId()));
                yield () -> {};
            }
            case DISORDER -> {
                network.setDisorderProbability(random.nextDouble(0.3));
                yield () -> network.setDisorderProbability(0);
            }
            case SLOW_DISK -> {
                node.getDisk().setExtraSyncNanos(random.nextLong(MILLISECOND << random.nextInt(4, 11)));
                yield () -> node.getDisk().setExtraSyncNanos(0);
            }
            case FULL_DISK -> {
                node.setFullDisk(true);
                yield () -> node.setFullDisk(false);
            }
            case WRONG_CLOCK -> {
                clockFaults.offsetWallClock();
                yield () -> {};
            }
            case CLOCK_STEP -> clockFaults.stepClocks();
            case CLOCK_RATE -> clockFaults.changeClockRates();
            case CHECKPOINT -> {
                node.requestCheckpoints();
                yield () -> {};
            }
        };
    }

    private Runnable stopNodes(List<SimulatedNode> nodes, Consumer<SimulatedNode> stopAction) {
        nodes.forEach(stopAction);
        return () -> nodes.forEach(node -> scheduleUnlessStopped(random.nextLong(20 * MILLISECOND), node::start));
    }

    private Runnable withholdMap(List<SimulatedNode> nodes) {
        nodes.forEach(node -> cluster.getMetadata().setReachable(node.getId(), false));
        return () -> nodes.forEach(node -> cluster.getMetadata().setReachable(node.getId(), true));
    }

    private void cutPower(SimulatedNode node) {
        if (cluster.hasDestroyedHolder()) {
            node.kill();
        } else {
            node.cutPower();
        }
    }

    private void loseDisk(SimulatedNode node) {
        node.kill();
        if (cluster.hasDestroyedHolder()) {
            return;
        }
        if (random.nextBoolean()) {
            node.getDisk().dropMarker();
        }
        if (cluster.canLoseDisk(node)) {
            boolean isWiped = random.nextBoolean();
            trace.accept("node=%s %s".formatted(node.getId(), isWiped ? "is wiped" : "is restored from a backup"));
            cluster.countEvent(isWiped ? "wiped_disks" : "restored_disks");
            if (isWiped) {
                node.getDisk().wipe();
            } else {
                node.getDisk().restoreBackup();
            }
        }
    }

    /** The case that verification exists for: only the unreachable {@code holder} still has the latest entries. */
    private Runnable loseDiskBesideLaggingReplica(SimulatedNode holder, SimulatedNode failingNode, int laggingId) {
        failingNode.getDisk().takeBackup();
        network.isolateNode(laggingId);
        scheduleUnlessStopped(random.nextLong(150 * MILLISECOND), () -> {
            network.healNode(laggingId);
            network.isolateNode(holder.getId());
            loseDisk(failingNode);
            failingNode.start();
            scheduleUnlessStopped(random.nextLong(900 * MILLISECOND), () -> network.healNode(holder.getId()));
        });
        return () -> {};
    }

    /**
     * Pauses {@code node} until it has been replaced, and resumes it with no news of that: either alone, or connected
     * only to a peer that has just lost its disk and with it the new epoch.
     */
    private Runnable resumeDeposedOwner(SimulatedNode node, SimulatedNode peer) {
        peer.getDisk().takeBackup();
        node.setPaused(true);
        network.isolateNode(node.getId());
        scheduleUnlessStopped(random.nextLong(300 * MILLISECOND, 600 * MILLISECOND), () -> {
            if (random.nextBoolean()) {
                network.isolateNode(peer.getId());
                network.healLink(node.getId(), peer.getId());
                network.healLink(peer.getId(), node.getId());
                loseDisk(peer);
                peer.start();
            }
            node.setPaused(false);
            workload.scheduleOperations(12, 30 * MILLISECOND);
            scheduleUnlessStopped(random.nextLong(300 * MILLISECOND), () -> {
                network.healNode(node.getId());
                network.healNode(peer.getId());
            });
        });
        return () -> {};
    }

    private void scheduleUnlessStopped(long delayNanos, Runnable action) {
        scheduler.schedule(delayNanos, () -> {
            if (!isStopped) {
                action.run();
            }
        });
    }

    private SimulatedNode pickNode(List<SimulatedNode> nodes) {
        return nodes.get(random.nextInt(nodes.size()));
    }
}
