package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.ClockTolerance;
import com.nivaro.velocity.simulator.history.Exchange;
import com.nivaro.velocity.simulator.history.HistoryChecker;
import com.nivaro.velocity.simulator.history.Invariant;
import com.nivaro.velocity.simulator.history.InvariantViolation;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ExcludingAppend;
import com.nivaro.velocity.simulator.history.Operation.Read;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Operation.ReadEvent;
import com.nivaro.velocity.simulator.history.PaymentQuery;
import com.nivaro.velocity.simulator.history.Response;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One run: a cluster, its clients and their history. A seed determines all of it. */
final class Simulation implements AutoCloseable {
    /** Ordinary faults outlast it, whereas no run reaches the default. */
    static final long SHORT_VOTER_SILENCE_NANOS = 150 * MILLISECOND;

    private static final int ERASURE_LEVEL = 3;
    private static final long LIVENESS_TIMEOUT_NANOS = 10_000 * MILLISECOND;
    private static final long BACKFILL_TIMEOUT_NANOS = 2_000 * MILLISECOND;

    final SimulatedClients clients;
    final SimulatedCluster cluster;
    final Scheduler scheduler;
    final Workload workload;
    final AccountWorkload accounts;
    final PaymentWorkload payments;

    private final SplittableRandom random;

    /** What a run that passed has done. Equal seeds give equal results. */
    record Result(Map<String, Long> eventCounts, List<Exchange> exchanges) {}

    Simulation(ClusterSettings settings, SplittableRandom random) {
        this.random = random;
        clients = new SimulatedClients(settings, random.split());
        cluster = clients.getCluster();
        scheduler = cluster.getScheduler();
        workload = new Workload(clients, random.split());
        accounts = new AccountWorkload(clients);
        payments = new PaymentWorkload(clients);
    }

    static Result runSeed(long seed, boolean hasMoves, Consumer<String> trace) {
        return runSeed(seed, hasMoves, false, trace);
    }

    static Result runSeed(long seed, boolean hasMoves, boolean hasSchemaChanges, Consumer<String> trace) {
        return runSeed(seed, hasMoves, hasSchemaChanges, false, false, trace);
    }

    /**
     * Runs random traffic and faults on a random cluster, then checks everything.
     *
     * @param hasMoves whether the cluster has spare machines, and its map changes during the faults
     * @param hasSchemaChanges whether the schema changes during the faults, with backfills
     * @param forcesRealStore whether the replicas use the real store even if the seed is not a multiple of 4
     * @param hasPurges whether the run has the {@link PurgeTraffic}, and lasts until the erased keys have left the files
     * @param trace gets a line for each fault, and after a failure for each exchange
     * @throws InvariantViolation if the run fails
     */
    static Result runSeed(
            long seed,
            boolean hasMoves,
            boolean hasSchemaChanges,
            boolean forcesRealStore,
            boolean hasPurges,
            Consumer<String> trace) {
        SplittableRandom random = new SplittableRandom(seed);
        ClusterSettings settings = ClusterSettings.createRandom(random);
        if (hasMoves) {
            settings = settings.withNodeCounts(random.nextInt(4) == 0 ? 6 : 3, random.nextInt(6, 10));
        }
        if (forcesRealStore || seed % 4 == 0) {
            settings = settings.withRealStore();
        }
        if (hasPurges) {
            settings = settings.withFrequentPurges(random);
        }
        if (seed % 3 == 0) {
            settings = settings.withVoterSilenceNanos(SHORT_VOTER_SILENCE_NANOS);
        }
        trace.accept(settings.toString());
        try (Simulation simulation = new Simulation(settings, random)) {
            return simulation.runWithFaults(seed, hasMoves, hasSchemaChanges, hasPurges, trace);
        } catch (InvariantViolation violation) {
            throw violation;
        } catch (RuntimeException exception) {
            throw new InvariantViolation(Invariant.NO_CRASH, exception.toString(), exception);
        }
    }

    /** Runs until {@code condition} holds, and fails the run if that takes too long. */
    void waitUntil(String description, BooleanSupplier condition) {
        Invariant.LIVENESS.check(scheduler.runUntil(condition, LIVENESS_TIMEOUT_NANOS), "timeout until " + description);
    }

    /** Lets every write reach a definite outcome, reads every event and key, and checks the whole history. */
    void auditHistory(ClockTolerance clockTolerance) {
        waitUntil("every move is complete", cluster.getMetadata()::isSettled);
        waitUntil("every write has a definite outcome", clients::isIdle);
        waitUntil("every node serves", cluster::isServing);
        workload.setCompanionOperation(null);
        accounts.repeatRefusedRequests();
        waitUntil("every stored write to an account has an answer", clients::isIdle);
        List<Exchange> exchanges = clients.getHistory().getExchanges();
        int firstReadIndex = exchanges.size();
        Set<Read> keyReads = new LinkedHashSet<>();
        for (Append append : clients.getSubmittedAppends()) {
            Read read = new ReadEvent(append.id(), append.card(), Bounds.LINEARIZABLE);
            List<SimulatedNode> holders = clients.listHolders(read);
            clients.execute(read, holders.get(random.nextInt(holders.size())).getId(), _ -> {});
            keyReads.add(new ReadAggregates(false, append.card(), Bounds.LINEARIZABLE));
            keyReads.add(new ReadAggregates(true, append.merchant(), Bounds.LINEARIZABLE));
        }
        for (Read read : keyReads) {
            clients.listHolders(read).forEach(node -> clients.execute(read, node.getId(), _ -> {}));
        }
        accounts.readAllKeys();
        waitUntil("every node answers the final reads", clients::isIdle);
        auditPayments();
        // All zones are up, so one node's wrong clocks excuse no label.
        for (Exchange exchange : exchanges.subList(firstReadIndex, exchanges.size())) {
            if (exchange.response() instanceof Response.Aggregates answer
                    && answer.aggregates().isTimeUncertain()) {
                Invariant.LIVENESS.check(false, "the time stays uncertain: " + exchange);
            }
        }
        HistoryChecker.checkHistory(
                exchanges,
                clients.getSubmittedAppends(),
                clients.listUnansweredAttempts(),
                clockTolerance,
                cluster.getSchemas().hasChanged());
    }

    @Override
    public void close() {
        cluster.close();
    }

    private void auditPayments() {
        List<PaymentQuery> queries = payments.listAllQueries();
        cluster.listMembers().forEach(node -> payments.getReader().startAudit(node, queries, true));
        waitUntil(
                "every node answers the reads of payments",
                () -> payments.getReader().isIdle() && clients.isIdle());
    }

    /** Sets what accompanies the workload, and when the highest feature level becomes active. */
    private void scheduleCompanions(long seed, boolean hasPurges, long durationNanos) {
        // Generators of their own leave the seed's other choices as they are.
        SplittableRandom companionRandom = new SplittableRandom(~seed);
        SplittableRandom paymentRandom = new SplittableRandom(Long.reverse(seed));
        if (seed % 5 == 3) {
            if (hasPurges) {
                cluster.getFeatureActivation().holdAtLevel(ERASURE_LEVEL);
                payments.setReadsCompositeKeys(false);
            }
            cluster.getFeatureActivation().delayActivation(companionRandom, durationNanos);
        }
        if (hasPurges) {
            workload.disableOwnOperations();
            workload.setCompanionOperation(() -> payments.startOperation(paymentRandom));
        } else if (seed % 5 != 3) {
            // Local keys and erasure need a higher feature level than the lowest.
            workload.setCompanionOperation(() -> {
                if (companionRandom.nextBoolean()) {
                    accounts.startOperation(companionRandom);
                } else {
                    payments.startOperation(paymentRandom);
                }
            });
        }
    }

    /** A joint configuration lasts a few milliseconds, so some faults are started by the configuration entries. */
    private void scheduleMoves(MoveInjector moves, FaultInjector faults, long durationNanos) {
        for (int count = 2 + random.nextInt(10); count > 0; count--) {
            scheduler.schedule(random.nextLong(durationNanos - 300 * MILLISECOND), moves::injectChange);
        }
        double faultProbability = random.nextDouble(0.25);
        clients.setConfigurationListener(partition -> {
            if (scheduler.getNowNanos() < durationNanos && random.nextDouble() < faultProbability) {
                workload.scheduleOperations(4, 4 * MILLISECOND);
                scheduler.schedule(random.nextLong(3 * MILLISECOND), () -> faults.injectFault(partition));
            }
        });
    }

    /** Owners log a version 250 ms after they learn of it, so traffic and a fault are aimed at that period. */
    private void scheduleSchemaChanges(FaultInjector faults, long durationNanos) {
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
            scheduler.schedule(random.nextLong(durationNanos - 600 * MILLISECOND), () -> {
                cluster.getSchemas().commitVersion(random.nextInt(4) == 0);
                long rollbackDelayNanos = random.nextLong(2_400 * MILLISECOND);
                if (scheduler.getNowNanos() + rollbackDelayNanos < durationNanos) {
                    scheduler.schedule(rollbackDelayNanos, cluster.getSchemas()::commitRollback);
                }
                scheduler.schedule(250 * MILLISECOND, () -> workload.scheduleOperations(30, 300 * MILLISECOND));
                scheduler.schedule(random.nextLong(250 * MILLISECOND, 550 * MILLISECOND), faults::injectFault);
            });
        }
    }

    /** Checks that the exchanges from {@code firstIndex} have no incomplete aggregate, unless they replay a first answer. */
    private static void checkCompleteness(List<Exchange> exchanges, int firstIndex) {
        for (Exchange exchange : exchanges.subList(firstIndex, exchanges.size())) {
            if (exchange.response() instanceof Response.HasAggregates answer
                    && !(exchange.operation() instanceof ExcludingAppend && ((Response.Appended) answer).isDuplicate())
                    && !answer.aggregates().isComplete()) {
                Invariant.LIVENESS.check(false, "an aggregate stays incomplete: " + exchange);
            }
        }
    }

    private Result runWithFaults(
            long seed, boolean hasMoves, boolean hasSchemaChanges, boolean hasPurges, Consumer<String> trace) {
        Consumer<String> timedTrace = line -> trace.accept(scheduler.getNowNanos() / MILLISECOND + " ms: " + line);
        FaultInjector faults = new FaultInjector(cluster, workload, random.split(), timedTrace);
        cluster.getNodes().forEach(node -> scheduler.schedule(random.nextLong(20 * MILLISECOND), node::start));
        // A few long runs with rare faults reach what needs a lasting owner, such as the comparison of digests.
        boolean isLong = random.nextInt(50) == 0;
        long durationNanos = hasPurges ? PurgeTraffic.DURATION_NANOS : (isLong ? 14_000 : 2_500) * MILLISECOND;
        scheduleCompanions(seed, hasPurges, durationNanos);
        PurgeTraffic purges = hasPurges ? new PurgeTraffic(clients, payments, random.split(), timedTrace) : null;
        if (purges != null) {
            purges.scheduleTraffic();
        }
        clients.setDelayProbability(0.03);
        workload.scheduleOperations(100, durationNanos);
        for (int count = isLong ? 2 : hasPurges ? random.nextInt(8) : 2 + random.nextInt(14); count > 0; count--) {
            // A burst around each fault makes sure that it hits requests in every stage.
            long burstNanos = random.nextLong(random.nextInt(30) == 0 ? 40 * MILLISECOND : durationNanos);
            scheduler.schedule(burstNanos, () -> {
                workload.scheduleOperations(8, 8 * MILLISECOND);
                scheduler.schedule(random.nextLong(8 * MILLISECOND), faults::injectFault);
            });
        }
        MoveInjector moves = new MoveInjector(cluster, random.split(), timedTrace);
        if (hasMoves) {
            scheduleMoves(moves, faults, durationNanos);
        }
        if (hasSchemaChanges) {
            scheduleSchemaChanges(faults, durationNanos);
        }
        List<Exchange> exchanges = clients.getHistory().getExchanges();
        try {
            scheduler.runFor(durationNanos + 50 * MILLISECOND);
            timedTrace.accept("faults end");
            faults.stop();
            DataLossOperator operator = new DataLossOperator(clients, timedTrace);
            scheduler.runFor(50 * MILLISECOND);
            clients.setDelayProbability(0);
            waitUntil("every drained node is removed", moves::isIdle);
            if (hasSchemaChanges) {
                waitUntil("every node serves", cluster::isServing);
                waitUntil("no schema version is pending", cluster.getSchemas()::isSettled);
                scheduler.runFor(BACKFILL_TIMEOUT_NANOS);
                if (cluster.getSchemas().hasDroppedDecision() && !hasPurges) {
                    workload.startDroppedDecision();
                }
            }
            int firstCompleteIndex = cluster.getSchemas().hasSwitchedEarly() ? exchanges.size() : 0;
            auditHistory(faults.getClockTolerance());
            checkCompleteness(exchanges, firstCompleteIndex);
            if (purges != null) {
                purges.checkPurges();
                payments.setReadsCompositeKeys(true);
                auditHistory(faults.getClockTolerance());
            } else if (hasSchemaChanges && !hasMoves) {
                timedTrace.accept("two zones lose their disks during a backfill");
                new BackfillLossPhase(clients, random.split()).runPhase();
            }
            operator.stopWatching();
            // With its own generator, a change of the engine's timing does not change which of these faults a seed has.
            SplittableRandom diskRandom = new SplittableRandom(-seed);
            if (!hasMoves && !hasSchemaChanges && !hasPurges && diskRandom.nextInt(4) == 0) {
                new PairedDiskFaults(this, diskRandom, timedTrace).runPhase();
            }
        } catch (RuntimeException exception) {
            exchanges.forEach(exchange -> trace.accept(exchange.toString()));
            cluster.getNodes()
                    .forEach(node -> trace.accept("node=%s %s".formatted(node.getId(), node.getReplicaStatuses())));
            throw exception;
        }
        Map<String, Long> counts = new TreeMap<>(cluster.getEventCounts());
        counts.put(
                "answers",
                exchanges.stream()
                        .filter(exchange -> exchange.response() instanceof Response.Answer)
                        .count());
        counts.put(
                "secondary_features",
                exchanges.stream()
                        .filter(exchange -> exchange.response() instanceof Response.Appended answer
                                && answer.features() != null
                                && answer.features().merchant() != null)
                        .count());
        exchanges.stream()
                .map(Exchange::response)
                .filter(Response.AccountOutcome.class::isInstance)
                .forEach(outcome ->
                        counts.merge("account_outcome_" + ((Response.AccountOutcome) outcome).reason(), 1L, Long::sum));
        if (!payments.getErasedCards().isEmpty()) {
            counts.put("erased_cards", (long) payments.getErasedCards().size());
        }
        counts.put("ownerships", (long) clients.getHistory().getOwnershipCount());
        return new Result(counts, exchanges);
    }
}
