package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.testkit.history.EventTable;
import com.nivaro.velocity.testkit.history.HistoryPrefix;
import com.nivaro.velocity.testkit.history.RefundOutcome;
import com.nivaro.velocity.testkit.history.RefundTable;
import com.nivaro.velocity.testkit.history.ViolationKind;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import com.nivaro.velocity.testkit.workload.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Audits a cluster that has kept a run's history up to a cut. The run may continue on another cluster. */
public final class CutAudit implements AutoCloseable {
    private final ClientPool clients;
    private final RefundTable sourceRefunds;
    private final RunContext context;
    private final AuditSender sender;
    private final HistoryPrefix prefix;

    CutAudit(RunContext source, HistoryCut cut, ClientPool clients) {
        this.clients = clients;
        sourceRefunds = source.history().getRefunds();
        context = source.withEmptyHistory();

        sender = new AuditSender(context, clients);
        long cutNanos = TimeUnit.MILLISECONDS.toNanos(
                cut.keptBeforeMillis() - source.clock().originMillis());
        prefix = new HistoryPrefix(
                source.history(),
                context.history(),
                cut.eventCount(),
                cut.refundCount(),
                cutNanos,
                cut.mayKeepUncommittedAttempts());
    }

    /**
     * Looks every write up, and checks that each partition has kept a prefix that reaches the cut. The lookups of outcomes
     * must agree with the feed, and the aggregates with the kept events.
     *
     * @return the number of kept events
     * @throws IllegalStateException on a violation
     */
    public long checkKeptWrites() throws InterruptedException {
        EventTable events = context.history().getEvents();
        sender.sendAll(
                events.streamRows(),
                row -> new StoredEventRead(
                        context,
                        events.getEventIndex(row),
                        stored ->
                                prefix.recordEvent(row, stored, context.clock().getNanos())));
        Map<Integer, RefundOutcome> outcomeByRow = new ConcurrentHashMap<>();
        if (new FeedReader(context, (outcome, row) -> outcomeByRow.put(row, outcome)).readFeed(sender)) {
            context.history()
                    .getRefunds()
                    .streamRows()
                    .forEach(row -> prefix.recordRefund(
                            row, outcomeByRow.get(row), context.clock().getNanos()));
        }
        prefix.checkPrefix();
        sender.sendAll(context.history().getRefunds().streamRows(), OutcomeLookup::new);
        KeptAggregateRead.checkVerifiedKeys(context, sender);
        requireNoViolation();
        return events.streamRows().filter(events::isAcknowledged).count();
    }

    /** Follows {@link #checkKeptWrites}, and returns how many acknowledged refunds the cluster lacks. */
    public long countLostRefunds() {
        RefundTable kept = context.history().getRefunds();
        return kept.streamRows()
                .filter(row -> sourceRefunds.isAcknowledged(row) && !kept.isAcknowledged(row))
                .count();
    }

    /**
     * Follows {@link #checkKeptWrites}. It repeats the lost writes, as the runbook of a restore allows, and runs the
     * final audit of aggregates, refunds, identities and the feed.
     *
     * @throws IllegalStateException on a violation
     */
    public void checkStateAfterRepetition() throws InterruptedException {
        appendLostUnverifiedCharges();
        new OutcomeResolver(context, sender).resolveRemainingRows();
        new FinalAudit(context, clients, sender).runAudit();

        requireNoViolation();
    }

    /** The history has no row for such a charge, but it has one for its refund. */
    private void appendLostUnverifiedCharges() throws InterruptedException {
        RefundTable refunds = context.history().getRefunds();
        Set<Transaction> lostCharges = ConcurrentHashMap.newKeySet();
        sender.sendAll(refunds.streamRows().filter(refunds::isUnresolved), row -> {
            Transaction charge = context.transactions().createTransaction(refunds.getEventIndex(row));
            return new StoredEventRead(context, charge.index(), stored -> {
                if (stored == null
                        && !context.keys().isVerifiedCard(charge.card())
                        && !context.keys().isVerifiedMerchant(charge.merchant())) {
                    lostCharges.add(charge);
                }
            });
        });
        List<Transaction> charges = List.copyOf(lostCharges);
        sender.sendAll(
                IntStream.range(0, charges.size()),
                index -> Authorization.createNew(
                        context,
                        charges.get(index),
                        System.currentTimeMillis(),
                        context.clock().getNanos(),
                        /* charges= */ null));
    }

    private void requireNoViolation() {
        context.history().getViolations().requireEmpty("the state that was kept");
    }

    @Override
    public void close() {
        clients.close();
        context.history().close();
    }

    private final class OutcomeLookup extends Request<Optional<DecisionResult>> {
        private final int row;

        OutcomeLookup(int row) {
            super(CutAudit.this.context);
            this.row = row;
        }

        @Override
        CompletableFuture<Optional<DecisionResult>> sendAttempt(VelocityClient client) {
            return client.findOutcomeAsync(
                    PaymentsSchema.STREAM, PaymentsSchema.REFUND, context.keys().getIdempotencyKey(row));
        }

        @Override
        void recordAnswer(Optional<DecisionResult> result, long sentNanos, long receivedNanos) {
            RefundTable refunds = context.history().getRefunds();
            if (result.isPresent() != refunds.isAcknowledged(row)) {
                context.history()
                        .getViolations()
                        .add(ViolationKind.OUTCOME_FEED, () -> "the %s found %s".formatted(describeRequest(), result));
            } else if (result.isPresent()) {
                refunds.recordOutcome(
                        row, Refund.toOutcome(context, row, result.get()), /* replayed= */ true, receivedNanos);
            }
        }

        @Override
        String describeRequest() {
            return "lookup of the " + context.history().getRefunds().describeWrite(row);
        }
    }
}
