package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.testkit.history.EventTable;
import com.nivaro.velocity.testkit.history.RefundTable;
import com.nivaro.velocity.testkit.history.WriteTable;
import com.nivaro.velocity.testkit.workload.TransactionSource;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Completes the history with the final state and checks it, once the traffic has ended and its outcomes are resolved. */
final class FinalAudit {
    private static final int PROBE_SAMPLE_SIZE = 500;
    private static final int STORED_EVENT_SAMPLE_SIZE = 50_000;
    /** This many refunded charges and outcomes are read even after {@code audit_read_time}, so a slow machine checks no less. */
    private static final int MIN_REFUND_READ_COUNT = 500_000;
    /** A prime above every row count, whose multiples visit each index once. */
    private static final long PERMUTATION_STEP = 2_654_435_761L;

    private final RunContext context;
    private final ClientPool clients;
    private final EventTable events;
    private final RefundTable refunds;
    private final AuditSender sender;
    private final long startNanos = System.nanoTime();
    private final Map<String, Double> secondsByStep = Collections.synchronizedMap(new LinkedHashMap<>());

    FinalAudit(RunContext context, ClientPool clients, AuditSender sender) {
        this.context = context;
        this.clients = clients;
        this.sender = sender;
        this.events = context.history().getEvents();
        this.refunds = context.history().getRefunds();
    }

    /** Returns the seconds that each step took. The longer steps run concurrently. */
    Map<String, Double> runAudit() throws InterruptedException {
        runStep("probes", () -> {
            probeIdentities();
            probeRefusals();
        });
        Tasks.runConcurrently(
                List.of(
                        () -> runStep("feed", this::readFeed),
                        () -> runStep("charges", this::readStoredCharges),
                        () -> {
                            runStep("keys", () -> {
                                readStoredEvents();
                                readAggregates();
                            });
                            runStep("model", context.history()::checkOrderAndAggregates);
                        }),
                _ -> Thread::new);
        runStep("refunds", context.history()::checkRefunds);
        return secondsByStep;
    }

    private void runStep(String name, Tasks.Task step) throws InterruptedException {
        long stepStartNanos = System.nanoTime();
        step.runTask();
        secondsByStep.put(name, Math.round((System.nanoTime() - stepStartNanos) / 1e8) / 10.0);
    }

    private void readFeed() throws InterruptedException {
        FeedReader feedReader = new FeedReader(context, (outcome, row) -> refunds.recordFeedEntry(row, outcome));
        if (refunds.getRowCount() > 0 && feedReader.readFeed(sender, this::canReadMore)) {
            refunds.recordFeedEnd();
        }
    }

    /** Checks that identities are still known, after whatever restarts and checkpoints the run has seen. */
    private void probeIdentities() throws InterruptedException {
        int[] eventRows = sampleRows(events, selectRetained(events).and(events::isAcknowledged), PROBE_SAMPLE_SIZE)
                .toArray();
        sender.sendAll(IntStream.of(eventRows), row -> Authorization.createRetry(context, row));
        if (!context.workload().clusterIsFirstRelease()) {
            sender.sendAll(
                    IntStream.of(eventRows),
                    row -> Authorization.createRetry(context, row).toggleExcludeCurrent());
        }
        sender.sendAll(IntStream.of(eventRows), row -> {
            Authorization original = Authorization.createRetry(context, row);
            return new ConflictProbe<>(original, original::sendWithOtherAmount);
        });
        int[] refundRows =
                sampleRows(refunds, refunds::isAcknowledged, PROBE_SAMPLE_SIZE).toArray();
        sender.sendAll(IntStream.of(refundRows), row -> new Refund(context, row));
        sender.sendAll(IntStream.of(refundRows), row -> {
            Refund original = new Refund(context, row);
            return new ConflictProbe<>(
                    original, row % 2 == 0 ? original::sendWithOtherAmount : original::sendWithOtherCharge);
        });
    }

    private void probeRefusals() throws InterruptedException {
        RefusalProbes probes = new RefusalProbes(context, clients.getClient(0).getSchema());
        for (List<Request<?>> requests : List.of(probes.getWrites(), probes.getInspections())) {
            sender.sendAll(IntStream.range(0, requests.size()), requests::get);
        }
    }

    private void readAggregates() throws InterruptedException {
        BitSet cards = new BitSet();
        BitSet merchants = new BitSet();
        events.streamRows()
                .parallel()
                .map(events::getCard)
                .filter(context.keys()::isVerifiedCard)
                .forEachOrdered(cards::set);
        events.streamRows()
                .map(events::getMerchant)
                .filter(context.keys()::isVerifiedMerchant)
                .forEach(merchants::set);
        sender.sendAll(cards.stream(), card -> createFinalRead(/* isMerchant= */ false, card));
        sender.sendAll(merchants.stream(), merchant -> createFinalRead(/* isMerchant= */ true, merchant));
        int zoneCount = clients.getZones().size();
        sender.sendAll(IntStream.range(0, zoneCount), _ -> createFinalRead(false, TransactionSource.HOT_CARD));
        sender.sendAll(IntStream.range(0, zoneCount), _ -> createFinalRead(true, TransactionSource.HOT_MERCHANT));
    }

    private AggregateRead createFinalRead(boolean isMerchant, int key) {
        return new AggregateRead(context, isMerchant, key, /* maxStalenessMillis= */ 0, /* tokenSource= */ null);
    }

    private void readStoredEvents() throws InterruptedException {
        sender.sendAll(
                IntStream.concat(
                        sampleRows(
                                events, selectRetained(events).and(events::isAcknowledged), STORED_EVENT_SAMPLE_SIZE),
                        sampleRows(events, events::isRefused, STORED_EVENT_SAMPLE_SIZE)),
                row -> new StoredEventRead(
                        context, events.getEventIndex(row), stored -> events.checkStoredEvent(row, stored)));
    }

    /** In this order, the charges that are read within {@code audit_read_time} come from the whole run. */
    private void readStoredCharges() throws InterruptedException {
        int[] rows = refunds.streamChargeRows().filter(selectRetained(refunds)).toArray();
        sender.sendAll(
                IntStream.range(0, rows.length)
                        .takeWhile(this::canReadMore)
                        .map(index -> rows[(int) (index * PERMUTATION_STEP % rows.length)]),
                row -> new StoredEventRead(
                        context, refunds.getEventIndex(row), stored -> refunds.recordStoredCharge(row, stored)));
    }

    private boolean canReadMore(long readCount) {
        Duration readTime = context.workload().auditReadTime();
        return readCount < MIN_REFUND_READ_COUNT
                || readTime.isZero()
                || System.nanoTime() - startNanos < readTime.toNanos();
    }

    /** Selects the rows whose event, or charge, is not about to expire. */
    private IntPredicate selectRetained(WriteTable writes) {
        long horizonMillis = context.clock().toWallMillis(context.clock().getNanos())
                + context.workload().getRetentionMargin().toMillis();
        return row -> context.retention().isRetained(writes.getEventIndex(row), horizonMillis);
    }

    /** Returns at most {@code sampleSize} of the matching rows, evenly spaced over the run. */
    private static IntStream sampleRows(WriteTable writes, IntPredicate condition, int sampleSize) {
        int[] rows = writes.streamRows().parallel().filter(condition).toArray();
        int count = Math.min(rows.length, sampleSize);
        return IntStream.range(0, count).map(index -> rows[(int) ((long) index * rows.length / count)]);
    }
}
