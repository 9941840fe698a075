package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Invariant;
import com.nivaro.velocity.simulator.history.Operation.ExpiringAppend;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * What a run with purges adds to the random faults: enough payments to fill blocks, and one outage after the other, which
 * often outlast a purge. It writes to no stream with a long exact window, because a purge waits for that.
 */
final class PurgeTraffic {
    /** A purge begins 10 s after an erasure. */
    static final long DURATION_NANOS = 24_000 * MILLISECOND;

    private static final long PURGE_TIMEOUT_NANOS = 60_000 * MILLISECOND;
    private static final long SESSION_INTERVAL_NANOS = 400 * MILLISECOND;

    /** Above the identities of {@link PaymentWorkload}. */
    private static final int FIRST_IDENTITY = 3_000_000;

    private final SimulatedClients clients;
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final PaymentWorkload payments;
    private final SplittableRandom random;
    private final Consumer<String> trace;
    private int nextIdentity = FIRST_IDENTITY;

    PurgeTraffic(SimulatedClients clients, PaymentWorkload payments, SplittableRandom random, Consumer<String> trace) {
        this.clients = clients;
        this.payments = payments;
        this.random = random;
        this.trace = trace;
        cluster = clients.getCluster();
        scheduler = cluster.getScheduler();
    }

    /** Call it at the start of the run. */
    void scheduleTraffic() {
        cluster.getSchemas().shortenLimitWindows();
        payments.setMix(random.nextInt(3, 30), random.nextInt(1, 5), 1 << random.nextInt(5, 11));
        // A receiver takes records only if it has most of the history already.
        long historyNanos = 1_500 * MILLISECOND;
        scheduleOperations(random.nextInt(100, 400), historyNanos);
        scheduleOperations(random.nextInt(50, 250), DURATION_NANOS);
        for (long nanos = 0; nanos < DURATION_NANOS; nanos += SESSION_INTERVAL_NANOS) {
            scheduler.schedule(nanos, this::appendSessions);
        }
        scheduler.schedule(historyNanos + random.nextLong(1_500 * MILLISECOND), this::startOutage);
    }

    /** Waits until every replica reports all erasures as purged, and checks its files. The faults must have ended. */
    void checkPurges() {
        long endNanos = scheduler.getNowNanos() + PURGE_TIMEOUT_NANOS;
        while (cluster.listMembers().stream().anyMatch(SimulatedNode::hasUnpurgedKeys)) {
            Invariant.LIVENESS.check(scheduler.getNowNanos() < endNanos, "timeout until every erasure is purged");
            cluster.listMembers().forEach(PurgeTraffic::expireTemporaryFiles);
            appendSessions();
            scheduler.runFor(SESSION_INTERVAL_NANOS);
        }
        for (SimulatedNode node : cluster.listMembers()) {
            List<String> findings = node.getDisk().searchFiles(payments.getErasedCards());
            Invariant.ERASED_KEY_IS_PURGED.check(findings.isEmpty(), "a file has a purged key", node.getId(), findings);
            // An encoding that hid all cards from the search would make that check pass.
            if (!node.getDisk()
                    .searchFiles(List.of(PaymentWorkload.CARD_PREFIX))
                    .isEmpty()) {
                cluster.countEvent("disks_with_searchable_cards");
            }
        }
    }

    /** Their timeouts follow the real clock. Only a start ends the snapshot of a failed transfer sooner. */
    private static void expireTemporaryFiles(SimulatedNode node) {
        node.getDisk().expireTemporaryFiles();
        if (node.getDisk().hasOutgoingSnapshot()) {
            node.kill();
            node.start();
        }
    }

    private void scheduleOperations(int count, long durationNanos) {
        for (int index = 0; index < count; index++) {
            scheduler.schedule(random.nextLong(durationNanos), () -> payments.startOperation(random));
        }
    }

    /** They advance log time in every partition, and their expiry frees files for reuse. */
    private void appendSessions() {
        for (int partition = 0; partition < cluster.getLayout().getPartitionCount(); partition++) {
            long nowMillis = Scheduler.toWallMillis(scheduler.getNowNanos());
            var session = new ExpiringAppend(nextIdentity++, cluster.findKey("session-", partition), nowMillis);
            clients.executeWrite(session, _ -> {});
        }
    }

    /** The node's records are read soon after its return, because a later copy of files could hide a gap. */
    private void startOutage() {
        List<SimulatedNode> nodes =
                cluster.listHolders(random.nextInt(cluster.getLayout().getPartitionCount()));
        SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
        // Only an outage of more than 10 s lets the others purge records that the node has never had.
        boolean isLong = scheduler.getNowNanos() < DURATION_NANOS / 4 && random.nextBoolean();
        long durationNanos = (isLong ? random.nextLong(12_000, 17_000) : random.nextLong(500, 5_000)) * MILLISECOND;
        if (scheduler.getNowNanos() + 500 * MILLISECOND >= DURATION_NANOS) {
            return;
        }
        durationNanos = Math.min(durationNanos, DURATION_NANOS - scheduler.getNowNanos());
        trace.accept("OUTAGE node=%s for %s ms".formatted(node.getId(), durationNanos / MILLISECOND));
        cluster.countEvent("outages");
        node.kill();
        if (random.nextInt(isLong ? 2 : 8) == 0) {
            trace.accept("the charges end, and the newest are erased");
            payments.setSendsCharges(false);
            payments.chargeAndEraseCards(2 * cluster.getLayout().getPartitionCount(), random);
        }
        scheduleOperations(random.nextInt(60), Math.min(durationNanos, 1_000 * MILLISECOND));
        scheduler.schedule(durationNanos, () -> {
            node.start();
            scheduler.schedule(random.nextLong(300, 1_200) * MILLISECOND, () -> {
                if (scheduler.getNowNanos() < DURATION_NANOS && random.nextBoolean()) {
                    payments.getReader().startAudit(node, payments.listAllQueries(), false);
                }
                scheduler.schedule(random.nextLong(600 * MILLISECOND), this::startOutage);
            });
        });
    }
}
