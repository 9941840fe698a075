package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.testkit.history.History;
import com.nivaro.velocity.testkit.os.Scheduling;
import com.nivaro.velocity.testkit.report.GapTracker;
import com.nivaro.velocity.testkit.report.LoadInterval;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.report.Series;
import com.nivaro.velocity.testkit.report.ZoneMetrics;
import com.nivaro.velocity.testkit.scorer.FeatureChecker;
import com.nivaro.velocity.testkit.workload.RunClock;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** One run of a workload against a cluster: traffic, then verification. Its methods are for one calling thread. */
public final class LoadRun implements AutoCloseable {
    /** Covers the allocation of the histograms and the start of the threads. */
    public static final long START_DELAY_MILLIS = 300;

    private final LoadOptions options;
    private final RunContext context;
    private final PreloadedEvents preloaded;
    private final Dispatcher dispatcher;
    private final ProgressMonitor monitor;
    private final AuditSender auditSender;
    private final OutcomeResolver resolver;
    private final List<Thread> threads = new ArrayList<>();
    private final List<Future<?>> tasks = new ArrayList<>();
    private final List<Thread> senderThreads = new ArrayList<>();
    private long previousLateCount;
    private long previousStalledCount;
    private long previousRequestCount;
    private long previousErrorCount;

    private LoadRun(RunContext preloadContext, PreloadedEvents preloaded, LoadOptions options, ClientPool clients) {
        this.options = options;
        this.preloaded = preloaded;
        Workload workload = preloadContext.workload();
        List<ZoneMetrics> metricsBySender = Stream.generate(() -> new ZoneMetrics(workload))
                .limit(clients.getSenderCount())
                .toList();
        context = preloadContext.startTraffic(preloaded, clients.getSenderCount());
        RunClock clock = context.clock();

        GapTracker gaps = new GapTracker(
                clients.getPartitionCount(), workload.getMeasurementStartNanos(), workload.getEndNanos());
        dispatcher = new Dispatcher(workload, clock, clients, metricsBySender, gaps);
        monitor = new ProgressMonitor(workload, clock, metricsBySender, options.progress(), options.progressSuffix());
        auditSender = new AuditSender(context, clients);
        resolver = new OutcomeResolver(context, auditSender);
    }

    /** Connects the clients, blocks for the preload if the workload has one, and starts the ramp-up. */
    public static LoadRun start(Workload workload, LoadOptions options) {
        ClientPool clients = ClientPool.connect(workload, options);
        RunContext context = null;
        LoadRun run = null;
        try {
            context = RunContext.createForPreload(workload, clients);
            run = new LoadRun(
                    context, new Preloader(context, clients, options.progress()).preloadEvents(), options, clients);
            run.startThreads();
            return run;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the preload was interrupted", exception);
        } finally {
            if (run == null) {
                clients.close();
            }
            if (run == null && context != null) {
                context.history().close();
            }
        }
    }

    /** Runs {@code workload} to its end. */
    public static LoadReport execute(Workload workload, LoadOptions options) throws InterruptedException {
        try (LoadRun run = start(workload, options)) {
            return run.awaitReport();
        }
    }

    private void startThreads() {
        Workload workload = context.workload();
        int senderCount = dispatcher.clients().getSenderCount();
        List<AcknowledgedCharges> chargesBySender = Stream.generate(
                        () -> new AcknowledgedCharges(workload, senderCount, preloaded.sequenceCount()))
                .limit(senderCount)
                .toList();
        boolean hasOwnCpus = options.senderCpus().getCount() > 0;
        SplittableRandom random = new SplittableRandom(workload.seed());
        for (int index = 0; index < senderCount; index++) {
            int senderIndex = index;
            long seed = random.nextLong();
            startThread(dispatcher.clients().getThreadFactory(index), "load-sender-" + index, new FutureTask<>(() -> {
                if (hasOwnCpus) {
                    Scheduling.preferCurrentThread();
                }
                // What a thread allocates itself shares no cache line with what another one writes.
                new Sender(context, dispatcher, chargesBySender, senderIndex, new SplittableRandom(seed)).run();
                return true;
            }));
        }
        senderThreads.addAll(threads);
        List<Future<?>> senders = List.copyOf(tasks);
        BooleanSupplier isSendingDone = () -> senders.stream().allMatch(Future::isDone);
        if (workload.retention().isPositive()) {
            startThread(Thread::new, "load-resolver", new FutureTask<>(() -> {
                resolver.resolveDuringTraffic(isSendingDone);
                return true;
            }));
        }
        startThread(Thread::new, "load-progress", new FutureTask<>(() -> {
            if (hasOwnCpus) {
                Scheduling.preferSafepointThreads(options.senderCpus());
            }
            monitor.monitorTraffic(isSendingDone, context.history()::reserveRows);
            return true;
        }));
    }

    private void startThread(ThreadFactory threadFactory, String name, FutureTask<Boolean> task) {
        Thread thread = threadFactory.newThread(task);
        thread.setName(name);
        thread.setDaemon(true);
        thread.start();
        threads.add(thread);
        tasks.add(task);
    }

    /** Waits until the ramp-up and the warm-up are over. */
    public void awaitMeasurementStart() throws InterruptedException {
        context.clock().sleepUntil(context.workload().getMeasurementStartNanos());
    }

    /** Waits until the next tick of the measurement begins, and returns its number. */
    public int awaitNextTick() throws InterruptedException {
        long startNanos = context.workload().getMeasurementStartNanos();
        long tick = Math.ceilDiv(context.clock().getNanos() - startNanos, ZoneMetrics.TICK_NANOS);
        context.clock().sleepUntil(startNanos + tick * ZoneMetrics.TICK_NANOS);
        return Math.toIntExact(tick);
    }

    /** Returns the measurements of each sender. They lack the requests that are pending. */
    public List<ZoneMetrics> getMetrics() {
        return dispatcher.metricsBySender();
    }

    /** Returns what clients observed since the previous call, and starts the next interval. */
    public LoadInterval finishInterval() {
        long lateCount = 0;
        long errorCount = 0;
        long stalledCount = 0;
        long requestCount = 0;
        for (ZoneMetrics zone : dispatcher.metricsBySender()) {
            errorCount += zone.getErrorCount();
            for (Series series : Series.getRequests()) {
                lateCount += zone.getRecorder(series).getMeasuredLateCount();
                stalledCount += zone.getRecorder(series).getMeasuredStalledCount();
                requestCount += zone.getRecorder(series).getMeasured().getTotalCount();
            }
        }
        LoadInterval interval = new LoadInterval(
                dispatcher.gaps().finishInterval(context.clock().getNanos()) / 1e6,
                lateCount - previousLateCount,
                errorCount - previousErrorCount,
                stalledCount - previousStalledCount,
                requestCount - previousRequestCount);
        previousStalledCount = stalledCount;
        previousRequestCount = requestCount;
        previousLateCount = lateCount;
        previousErrorCount = errorCount;
        return interval;
    }

    /** Ends the traffic and the measurement early. */
    public void stopTraffic() {
        dispatcher.gaps().endMeasurement(context.clock().getNanos());
        senderThreads.forEach(Thread::interrupt);
    }

    /** Waits until the last request of the traffic has been answered or has failed. */
    public void awaitTrafficEnd() throws InterruptedException {
        try {
            for (Future<?> task : tasks) {
                task.get();
            }
        } catch (ExecutionException exception) {
            throw new IllegalStateException("the load generator failed: " + exception.getCause(), exception);
        }
    }

    /** Returns the number of preloaded events whose time is after {@code timeMillis}. */
    public long countPreloadedEvents(long timeMillis) {
        return (preloaded.sequenceCount() - preloaded.findSequenceAfter(timeMillis))
                * dispatcher.clients().getSenderCount();
    }

    /** Returns the authorizations of each second, once {@link #awaitTrafficEnd} has returned. */
    public List<LoadReport.Second> getTimeSeries() {
        return monitor.getTimeSeries();
    }

    /** Waits for the end of the traffic, and verifies it. The cluster must serve within {@code audit_timeout}. */
    public LoadReport awaitReport() throws InterruptedException {
        awaitTrafficEnd();
        History history = context.history();
        options.progress().println("Resolving unknown outcomes, reading the final state and checking the history");
        long startNanos = System.nanoTime();
        resolver.resolveRemainingRows();
        Map<String, Double> secondsByStep = new FinalAudit(context, dispatcher.clients(), auditSender).runAudit();

        FeatureChecker features = context.features();
        FeatureChecker.Counts featureCounts = features == null ? null : features.checkFeatures();
        if (features == null && !context.workload().guardDecision().isEmpty()) {
            history.checkApprovals(
                    context.keys()::isVerifiedCard, context.workload().dailyLimit());
        }
        double auditSeconds = (System.nanoTime() - startNanos) / 1e9;
        options.progress().printf(Locale.ROOT, "The audit took %.1f s: %s%n", auditSeconds, secondsByStep);
        return new ReportBuilder(context, dispatcher)
                .buildReport(monitor.getTimeSeries(), resolver.getRetriedCount(), featureCounts, auditSeconds);
    }

    /** Throws {@link IllegalStateException} if the run has found a violation. */
    public void requireNoViolation(String subject) {
        context.history().getViolations().requireEmpty(subject);
    }

    /** Returns a cut that excludes the writes which have yet to be sent. */
    public HistoryCut createCut(long keptBeforeMillis) {
        History history = context.history();
        return new HistoryCut(
                keptBeforeMillis,
                history.getEvents().getRowCount(),
                history.getRefunds().getRowCount(),
                /* mayKeepUncommittedAttempts= */ false);
    }

    /** Connects to a cluster that has kept this run up to {@code cut}. The requests of the cut must have ended. */
    public CutAudit startCutAudit(HistoryCut cut, LoadOptions clusterOptions) {
        return new CutAudit(context, cut, ClientPool.connect(context.workload(), clusterOptions));
    }

    /** Stops the traffic if it is still running, and frees the clients and the history. */
    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        dispatcher.clients().close();
        context.history().close();
    }
}
