package com.nivaro.velocity.testkit.peer;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.load.ProgressMonitor;
import com.nivaro.velocity.testkit.load.ReportBuilder;
import com.nivaro.velocity.testkit.peer.PeerClient.Charge;
import com.nivaro.velocity.testkit.peer.PeerClient.Totals;
import com.nivaro.velocity.testkit.report.LoadReport.Latency;
import com.nivaro.velocity.testkit.report.Series;
import com.nivaro.velocity.testkit.report.ZoneMetrics;
import com.nivaro.velocity.testkit.workload.ArrivalProcess;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.RunClock;
import com.nivaro.velocity.testkit.workload.Transaction;
import com.nivaro.velocity.testkit.workload.TransactionSource;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.PrintStream;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Sends a workload's authorizations, and none of its reads and refunds, to another system, and measures them as
 * {@link LoadRun} does. Requests have no timeout, so a slow answer is late but does not fail.
 */
public final class PeerRun {
    /** A peer may expire a charge this much too early, because of its event time and of 10 s buckets. */
    private static final Duration EXPIRY_MARGIN = Duration.ofSeconds(10);

    /** The client of a zone, and the factory of threads in that zone. */
    public record Zone(String name, PeerClient client, ThreadFactory threadFactory) {}

    /**
     * The members that {@code LoadReport} also has mean the same.
     *
     * @param achievedRate of the answers that arrived during the measurement
     */
    public record Report(
            Latency authorization,
            double achievedRate,
            boolean limitHeld,
            boolean valid,
            long checkedAnswerCount,
            long wrongAnswerCount) {}

    private final Workload workload;
    private final List<Zone> zones;
    private final PrintStream progress;
    private final List<ZoneMetrics> metricsByZone;
    private final RunClock clock;
    private final KeySpace keys;
    private final TransactionSource transactions;
    private final long checkEndNanos;
    private final SerialOrderChecker checker = new SerialOrderChecker();
    private final AtomicInteger inFlightCount = new AtomicInteger();
    private final LongAdder measuredAnswerCount = new LongAdder();
    private final AtomicBoolean hasPrintedFailure = new AtomicBoolean();
    private final CompletableFuture<Void> traffic;

    /** Starts the traffic. */
    public PeerRun(Workload workload, List<Zone> zones, PrintStream progress) {
        this.workload = workload;
        this.zones = List.copyOf(zones);
        this.progress = progress;
        metricsByZone = zones.stream().map(_ -> new ZoneMetrics(workload)).toList();
        clock = RunClock.createStartingAfter(LoadRun.START_DELAY_MILLIS);
        keys = new KeySpace(workload, clock.originMillis(), new SecureRandom().nextLong());
        transactions = new TransactionSource(workload);
        checkEndNanos = workload.window()
                .minus(workload.maxLateEventAge())
                .minus(EXPIRY_MARGIN)
                .toNanos();
        traffic = startThreads();
    }

    /** Waits until the ramp-up and the warm-up are over. */
    public void awaitMeasurementStart() throws InterruptedException {
        clock.sleepUntil(workload.getMeasurementStartNanos());
    }

    /** Waits for the last answer. Throws {@link java.util.concurrent.CompletionException} if it never arrives. */
    public Report awaitReport() {
        traffic.join();
        double durationSeconds = (double) workload.duration().toNanos() / 1e9;
        List<String> limitFailures = ReportBuilder.findLimitFailures(
                ReportBuilder.summarizeZones(zones.stream().map(Zone::name).toList(), metricsByZone),
                ReportBuilder.summarizeSeries(metricsByZone, Set.of(Series.BURST_AUTHORIZATION)),
                ReportBuilder.findWorstIntervalLateShare(metricsByZone, (int) Math.ceil(durationSeconds)));
        return new Report(
                ReportBuilder.summarizeSeries(metricsByZone, Series.getAuthorizations()),
                measuredAnswerCount.doubleValue() / durationSeconds,
                limitFailures.isEmpty(),
                ReportBuilder.isSendDelayValid(ReportBuilder.summarizeSeries(metricsByZone, Set.of(Series.SEND_DELAY))),
                checker.getAnswerCount(),
                checker.countWrongAnswers());
    }

    private CompletableFuture<Void> startThreads() {
        int senderCount = zones.size() * workload.sendersPerZone();
        SplittableRandom seedSource = new SplittableRandom(workload.seed());
        List<CompletableFuture<Void>> senders = new ArrayList<>();
        for (int index = 0; index < senderCount; index++) {
            ThreadFactory threadFactory = zones.get(index % zones.size()).threadFactory();
            senders.add(CompletableFuture.runAsync(
                    new ZoneSender(index, senderCount, seedSource.split()),
                    task -> threadFactory.newThread(task).start()));
        }
        CompletableFuture<Void> sending = CompletableFuture.allOf(senders.toArray(CompletableFuture<?>[]::new));
        return CompletableFuture.runAsync(
                () -> monitorTraffic(sending), Thread.ofPlatform().daemon()::start);
    }

    private void monitorTraffic(CompletableFuture<Void> sending) {
        try {
            new ProgressMonitor(workload, clock, metricsByZone, progress).monitorTraffic(sending::isDone);
        } catch (InterruptedException exception) {
            throw new IllegalStateException("the progress monitor was interrupted", exception);
        }
        sending.join();
    }

    private void sendCharge(Charge charge, int card, int zoneIndex, long dueNanos, long nowNanos) {
        ZoneMetrics metrics = metricsByZone.get(zoneIndex);
        Series series = keys.isBurstCard(card) ? Series.BURST_AUTHORIZATION : Series.ORDINARY_AUTHORIZATION;
        metrics.recordSend(series, dueNanos, nowNanos);
        if (inFlightCount.get() >= workload.maxInFlight()) {
            metrics.recordError(series, ErrorCode.OVERLOADED, dueNanos, nowNanos);
            return;
        }
        inFlightCount.incrementAndGet();
        boolean isChecked = keys.isVerifiedCard(card) && nowNanos < checkEndNanos;
        if (isChecked) {
            checker.recordAttempt(charge);
        }
        zones.get(zoneIndex).client().authorizeCharge(charge).handle((totals, failure) -> {
            long receivedNanos = clock.getNanos();
            inFlightCount.decrementAndGet();
            if (totals == null) {
                printFirstFailure(failure);
                metrics.recordError(series, ErrorCode.OUTCOME_UNKNOWN, dueNanos, receivedNanos);
            } else {
                recordTotals(charge, totals, isChecked, receivedNanos);
                metrics.recordAnswer(series, dueNanos, receivedNanos);
            }
            return null;
        });
    }

    private void recordTotals(Charge charge, Totals totals, boolean isChecked, long receivedNanos) {
        if (isChecked && receivedNanos < checkEndNanos) {
            checker.recordAnswer(charge, totals);
        }
        if (receivedNanos >= workload.getMeasurementStartNanos() && receivedNanos < workload.getEndNanos()) {
            measuredAnswerCount.increment();
        }
    }

    private void printFirstFailure(@Nullable Throwable failure) {
        if (!hasPrintedFailure.getAndSet(true)) {
            progress.println("First failed authorization: " + failure);
        }
    }

    private final class ZoneSender implements Runnable {
        private final int senderIndex;
        private final int senderCount;
        private final SplittableRandom random;
        private final ArrivalProcess arrivals;
        private long transactionCount;

        ZoneSender(int senderIndex, int senderCount, SplittableRandom random) {
            this.senderIndex = senderIndex;
            this.senderCount = senderCount;
            this.random = random;
            arrivals = new ArrivalProcess(workload, clock, random);
        }

        @Override
        public void run() {
            arrivals.generateArrivals(workload.rate() / senderCount, this::sendArrival);
        }

        private void sendArrival(long dueNanos, long nowNanos) {
            Transaction transaction = transactions.createTransaction(transactionCount++ * senderCount + senderIndex);
            Charge charge = new Charge(
                    UUID.fromString(keys.getEventId(transaction.index())),
                    Long.parseLong(keys.getCardNumber(transaction.card())),
                    Long.parseLong(keys.getMerchantId(transaction.merchant())),
                    transaction.amount(),
                    arrivals.drawEventTimeMillis(dueNanos));
            sendCharge(charge, transaction.card(), senderIndex % zones.size(), dueNanos, nowNanos);
            if (random.nextDouble() < workload.retryShare()) {
                arrivals.scheduleRetry(
                        dueNanos,
                        (retryDueNanos, retryNowNanos) -> sendCharge(
                                charge,
                                transaction.card(),
                                random.nextInt(zones.size()),
                                retryDueNanos,
                                retryNowNanos));
            }
        }
    }
}
