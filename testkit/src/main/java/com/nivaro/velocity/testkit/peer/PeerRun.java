package com.nivaro.velocity.testkit.peer;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.load.ProgressMonitor;
import com.nivaro.velocity.testkit.load.ReportBuilder;
import com.nivaro.velocity.testkit.os.CpuSet;
import com.nivaro.velocity.testkit.os.Scheduling;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a workload's authorizations, and none of its reads and refunds, to another system, and measures them as
 * {@link LoadRun} does. Requests have no timeout, so a slow answer is late but does not fail.
 */
public final class PeerRun {
    /** How long a run waits for its last answers. A peer's snapshot can stop them for over a minute. */
    public static final Duration COMPLETION_MARGIN = Duration.ofMinutes(5);

    /** A peer may expire a charge this much too early, because of its event time and of 10 s buckets. */
    private static final Duration EXPIRY_MARGIN = Duration.ofSeconds(10);

    /** Keeps the counters of two senders in separate cache lines. */
    private static final int COUNTER_STRIDE = 32;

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
    private final CpuSet senderCpus;
    private final List<ZoneMetrics> metricsBySender;
    private final RunClock clock;
    private final KeySpace keys;
    private final TransactionSource transactions;
    private final long checkEndNanos;
    private final SerialOrderChecker checker = new SerialOrderChecker();
    /** At {@code senderIndex * COUNTER_STRIDE}. */
    private final AtomicIntegerArray inFlightCounts;

    private final LongAdder measuredAnswerCount = new LongAdder();
    private final AtomicBoolean hasPrintedFailure = new AtomicBoolean();
    private final CompletableFuture<Void> traffic;

    public PeerRun(Workload workload, List<Zone> zones, PrintStream progress) {
        this(workload, zones, progress, CpuSet.UNPINNED);
    }

    /** Starts the traffic. Each sender thread is pinned to one of {@code senderCpus}. */
    public PeerRun(Workload workload, List<Zone> zones, PrintStream progress, CpuSet senderCpus) {
        this.senderCpus = senderCpus;
        this.workload = workload;
        this.zones = List.copyOf(zones);
        this.progress = progress;
        int senderCount = workload.getSenderCount(zones.size(), senderCpus.getCount());
        metricsBySender = Stream.generate(() -> new ZoneMetrics(workload))
                .limit(senderCount)
                .toList();
        inFlightCounts = new AtomicIntegerArray(senderCount * COUNTER_STRIDE);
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
                ReportBuilder.summarizeZones(zones.stream().map(Zone::name).toList(), metricsBySender),
                ReportBuilder.summarizeSeries(metricsBySender, Set.of(Series.BURST_AUTHORIZATION)),
                ReportBuilder.findWorstIntervalLateShare(metricsBySender, (int) Math.ceil(durationSeconds)));
        return new Report(
                ReportBuilder.summarizeSeries(metricsBySender, Series.getAuthorizations()),
                measuredAnswerCount.doubleValue() / durationSeconds,
                limitFailures.isEmpty(),
                ReportBuilder.isSendDelayValid(
                        ReportBuilder.summarizeSeries(metricsBySender, Set.of(Series.SEND_DELAY))),
                checker.getAnswerCount(),
                checker.countWrongAnswers());
    }

    private CompletableFuture<Void> startThreads() {
        int senderCount = metricsBySender.size();
        SplittableRandom seedSource = new SplittableRandom(workload.seed());
        List<CompletableFuture<Void>> senders = new ArrayList<>();
        for (int index = 0; index < senderCount; index++) {
            ThreadFactory threadFactory =
                    senderCpus.pinThreads(zones.get(index % zones.size()).threadFactory(), index);
            int senderIndex = index;
            long seed = seedSource.nextLong();
            senders.add(CompletableFuture.runAsync(
                    () -> new ZoneSender(senderIndex, senderCount, new SplittableRandom(seed)).run(),
                    task -> threadFactory.newThread(task).start()));
        }
        CompletableFuture<Void> sending = CompletableFuture.allOf(senders.toArray(CompletableFuture<?>[]::new));
        return CompletableFuture.runAsync(
                () -> monitorTraffic(sending), Thread.ofPlatform().daemon()::start);
    }

    private void monitorTraffic(CompletableFuture<Void> sending) {
        try {
            new ProgressMonitor(workload, clock, metricsBySender, progress, _ -> "")
                    .monitorTraffic(sending::isDone, () -> {}, COMPLETION_MARGIN);
        } catch (InterruptedException exception) {
            throw new IllegalStateException("the progress monitor was interrupted", exception);
        }
        sending.join();
    }

    private void sendCharge(Charge charge, int card, int senderIndex, long dueNanos, long nowNanos) {
        ZoneMetrics metrics = metricsBySender.get(senderIndex);
        Series series = keys.isBurstCard(card) ? Series.BURST_AUTHORIZATION : Series.ORDINARY_AUTHORIZATION;
        metrics.recordSend(series, dueNanos, nowNanos);
        if (inFlightCounts.get(senderIndex * COUNTER_STRIDE)
                >= Math.ceilDiv(workload.maxInFlight(), metricsBySender.size())) {
            metrics.recordError(series, ErrorCode.OVERLOADED, dueNanos, nowNanos);
            return;
        }
        inFlightCounts.incrementAndGet(senderIndex * COUNTER_STRIDE);
        boolean isChecked = keys.isVerifiedCard(card) && nowNanos < checkEndNanos;
        if (isChecked) {
            checker.recordAttempt(charge);
        }
        zones.get(senderIndex % zones.size()).client().authorizeCharge(charge).handle((totals, failure) -> {
            long receivedNanos = clock.getNanos();
            inFlightCounts.decrementAndGet(senderIndex * COUNTER_STRIDE);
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
        // Without a branch, which would deoptimize this code when the measurement starts.
        long sinceStartNanos = receivedNanos - workload.getMeasurementStartNanos();
        measuredAnswerCount.add((~sinceStartNanos & (receivedNanos - workload.getEndNanos())) >>> (Long.SIZE - 1));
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
            if (senderCpus.getCount() > 0) {
                Scheduling.preferCurrentThread();
            }
            arrivals.generateArrivals(workload.rate() / senderCount, this::sendArrival);
        }

        private void sendArrival(long dueNanos, long nowNanos) {
            Transaction transaction = transactions.createTransaction(transactionCount++ * senderCount + senderIndex);
            Charge charge = new Charge(
                    keys.getBinaryEventId(transaction.index()),
                    keys.getBinaryCardNumber(transaction.card()),
                    keys.getBinaryMerchantId(transaction.merchant()),
                    transaction.amount(),
                    arrivals.drawEventTimeMillis(dueNanos));
            sendCharge(charge, transaction.card(), senderIndex, dueNanos, nowNanos);
            if (random.nextDouble() < workload.retryShare()) {
                arrivals.scheduleRetry(
                        dueNanos,
                        (retryDueNanos, retryNowNanos) -> sendCharge(
                                charge, transaction.card(), random.nextInt(senderCount), retryDueNanos, retryNowNanos));
            }
        }
    }
}
