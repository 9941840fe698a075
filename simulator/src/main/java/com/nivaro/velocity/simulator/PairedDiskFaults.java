package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Invariant;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Operation.ReadEvent;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.EventLookup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The last phase of a run on three nodes: disk faults that destroy acknowledged writes. No replica may deny such a write
 * before the operator has accepted the loss, and new events must count once afterwards.
 */
record PairedDiskFaults(Simulation simulation, SplittableRandom random, Consumer<String> trace) {
    private static final long OBSERVATION_MILLIS = 1_500;
    private static final int LONG_COUNT_INDEX = 2;

    void runPhase() {
        SimulatedCluster cluster = simulation.cluster;
        List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
        Collections.shuffle(nodes, random);
        nodes.forEach(node -> node.setClockOffsetMillis(0));
        boolean emptiesAllDisks = random.nextBoolean();
        long reachedEpoch = nodes.getFirst().getOwners().stream()
                .mapToLong(PartitionOwner::epoch)
                .max()
                .orElse(0);
        boolean restoresTwoDisks = !emptiesAllDisks && random.nextBoolean();
        boolean followsSilence = restoresTwoDisks
                && cluster.getSettings().raftOptions().voterSilenceNanos() == Simulation.SHORT_VOTER_SILENCE_NANOS;
        if (followsSilence) {
            // The third replica learns nothing that could expose the two backups.
            nodes.getLast().kill();
            simulation.scheduler.runFor(OBSERVATION_MILLIS * MILLISECOND);
            nodes.get(1).getDisk().takeBackup();
        }
        nodes.getFirst().getDisk().takeBackup();
        if (restoresTwoDisks && !followsSilence) {
            nodes.get(1).getDisk().takeBackup();
            // The third replica so learns of a later generation of each disk.
            nodes.forEach(SimulatedNode::cutPower);
            nodes.forEach(SimulatedNode::start);
            simulation.waitUntil("every node serves after the reboot", cluster::isServing);
        }
        nodes.getLast().kill();
        List<Append> charges = appendCharges("lost-");

        String twoDisksName = followsSilence ? "two_snapshots_after_silence" : "two_old_disks";
        String eventName =
                emptiesAllDisks ? "wiped_replica_sets" : restoresTwoDisks ? twoDisksName : "old_and_wiped_disks";
        trace.accept(eventName);
        cluster.countEvent(eventName);
        nodes.getFirst().cutPower();
        nodes.getFirst().getDisk().restoreBackup();
        for (SimulatedNode node : emptiesAllDisks ? nodes : List.of(nodes.get(1))) {
            node.kill();
            if (random.nextBoolean()) {
                node.cutPower();
            }
            if (restoresTwoDisks) {
                node.cutPower();
                node.getDisk().restoreBackup();
            } else {
                node.getDisk().wipe();
            }
        }
        nodes.forEach(node -> simulation.scheduler.schedule(random.nextLong(100 * MILLISECOND), node::start));
        simulation.scheduler.runFor(150 * MILLISECOND);
        if (emptiesAllDisks) {
            // The simulated metadata group survives, as on a cluster with a second set of nodes.
            nodes.forEach(node -> node.recordReachedEpoch(reachedEpoch - reachedEpoch % Timelines.EPOCHS_PER_TIMELINE));
        }
        charges.forEach(this::checkNotDenied);
        simulation.scheduler.runFor(OBSERVATION_MILLIS * MILLISECOND);

        DataLossOperator operator = new DataLossOperator(simulation.clients, trace);
        simulation.waitUntil("every node serves after accepted data loss", cluster::isServing);
        operator.stopWatching();
        charges.forEach(this::checkExactOrIncomplete);
        appendCharges("new-").forEach(this::checkCountedOnce);
        simulation.waitUntil("every node answers after accepted data loss", simulation.clients::isIdle);
    }

    /** Returns one acknowledged charge per partition, each with a card and a merchant of its own. */
    private List<Append> appendCharges(String keyPrefix) {
        SimulatedCluster cluster = simulation.cluster;
        int partitionCount = cluster.getLayout().getPartitionCount();
        List<Append> charges = IntStream.range(0, partitionCount)
                .mapToObj(partition -> simulation.workload.createCharge(
                        cluster.findKey(keyPrefix, partition),
                        cluster.findKey(keyPrefix + partition + "-", random.nextInt(partitionCount)),
                        1))
                .toList();
        charges.forEach(charge -> simulation.clients.executeWrite(
                charge,
                response -> Invariant.NO_UNEXPECTED_ERROR.check(
                        response instanceof Appended, "a charge was refused", response)));
        simulation.waitUntil("the charges are acknowledged", simulation.clients::isIdle);
        return charges;
    }

    private void checkNotDenied(Append charge) {
        ReadEvent read = new ReadEvent(charge.id(), charge.card(), Bounds.LINEARIZABLE);
        for (SimulatedNode node : simulation.cluster.getNodes()) {
            simulation.clients.sendAttempt(
                    read,
                    node.getId(),
                    OBSERVATION_MILLIS,
                    response -> Invariant.P3_ACKNOWLEDGED_IS_STORED.check(
                            !(response instanceof EventLookup lookup) || lookup.event() != null,
                            "an acknowledged event is denied without accepted data loss",
                            charge));
        }
    }

    /** The card's count tells whether the charge was kept. */
    private void checkExactOrIncomplete(Append charge) {
        int nodeId = simulation.cluster.getNodes().getFirst().getId();
        simulation.clients.execute(
                new ReadAggregates(false, charge.card(), Bounds.LINEARIZABLE),
                nodeId,
                card -> simulation.clients.execute(
                        new ReadAggregates(true, charge.merchant(), Bounds.LINEARIZABLE),
                        nodeId,
                        merchant -> Invariant.P3_EXACT_MERCHANT_VALUES.check(
                                card instanceof Aggregates stored
                                        && merchant instanceof Aggregates total
                                        && (total.aggregates().isTimeUncertain()
                                                || total.values()
                                                        .get(LONG_COUNT_INDEX)
                                                        .equals(stored.values().get(LONG_COUNT_INDEX))),
                                "a merchant's total differs from the stored events without a label",
                                card,
                                merchant)));
    }

    private void checkCountedOnce(Append charge) {
        for (SimulatedNode node : simulation.cluster.getNodes()) {
            for (ReadAggregates read : List.of(
                    new ReadAggregates(false, charge.card(), Bounds.LINEARIZABLE),
                    new ReadAggregates(true, charge.merchant(), Bounds.LINEARIZABLE))) {
                simulation.clients.execute(
                        read,
                        node.getId(),
                        response -> Invariant.P3_EXACT_MERCHANT_VALUES.check(
                                response instanceof Aggregates answer
                                        && answer.values().get(LONG_COUNT_INDEX) == 1,
                                "an event after accepted data loss does not count once",
                                read,
                                response));
            }
        }
    }
}
