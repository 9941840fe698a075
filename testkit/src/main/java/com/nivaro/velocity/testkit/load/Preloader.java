package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.testkit.workload.TransactionSource;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * Fills the window before the traffic. It sends the authorizations that the workload would have sent during the last window,
 * in the order of their times and in a closed loop, until it has caught up with the clock. They belong to the run's history,
 * so the hot keys start full too, and refunds find old charges. The events of {@code history_duration} precede them.
 */
final class Preloader {
    /** All senders finish the events of this much time together. */
    private static final long ROUND_MILLIS = 5000;

    private static final long HISTORY_ROUND_SEQUENCE_COUNT = 100_000;
    private static final long MAX_FINAL_LAG_MILLIS = 1000;
    /** After this time the nodes' code is compiled, and their rate shows whether a preload is faster than a warm-up. */
    private static final long TRIAL_MILLIS = 60_000;

    private static final double MIN_SPEEDUP = 1.5;

    private final RunContext context;
    private final ClientPool clients;
    private final PrintStream progress;
    private final AuditSender sender;

    Preloader(RunContext context, ClientPool clients, PrintStream progress) {
        this.context = context;
        this.clients = clients;
        this.progress = progress;
        sender = new AuditSender(context, clients);
    }

    /** Returns the age of the first event. It leaves a slow start the time to send the events before they expire. */
    static Duration computeBacklog(Workload workload) {
        if (!workload.preload()) {
            return Duration.ZERO;
        }
        return workload.retention().isZero()
                ? workload.window()
                : Collections.min(List.of(
                        workload.window(), workload.retention().multipliedBy(4).dividedBy(5)));
    }

    /** Throws {@link IllegalStateException} if the cluster refuses an event or is too slow. */
    PreloadedEvents preloadEvents() throws InterruptedException {
        Workload workload = context.workload();
        long historySequenceCount = sendHistory();
        if (!workload.preload()) {
            return PreloadedEvents.NONE.withSequenceCount(historySequenceCount);
        }
        long startMillis = System.currentTimeMillis();
        long firstEventMillis = startMillis - computeBacklog(workload).toMillis();
        long fullMillis = firstEventMillis
                + Math.min(
                        workload.window().toMillis(),
                        workload.retention().isZero()
                                ? Long.MAX_VALUE
                                : workload.retention().toMillis());
        double intervalMillis = 1000.0 * clients.getSenderCount() / workload.getMeanRate();
        PreloadedEvents events = new PreloadedEvents(
                historySequenceCount,
                firstEventMillis - (long) ((double) historySequenceCount * intervalMillis),
                intervalMillis);
        for (long sentMillis = firstEventMillis;
                sentMillis < Math.max(fullMillis, System.currentTimeMillis() - MAX_FINAL_LAG_MILLIS); ) {
            Thread.sleep(Math.max(0, sentMillis + MAX_FINAL_LAG_MILLIS - System.currentTimeMillis()));
            sentMillis = Math.min(sentMillis + ROUND_MILLIS, System.currentTimeMillis());
            long endSequence =
                    historySequenceCount + (long) ((double) (sentMillis - firstEventMillis) / intervalMillis);
            sendEvents(events.sequenceCount(), endSequence, events::getTimeMillis);
            events = events.withSequenceCount(endSequence);
            long elapsedMillis = Math.max(1, System.currentTimeMillis() - startMillis);
            long lagMillis = System.currentTimeMillis() - sentMillis;
            double speedup = (double) (sentMillis - firstEventMillis) / (double) elapsedMillis;
            progress.printf(
                    Locale.ROOT,
                    "preload %,10.0f/s  %,d events in %.0f s, %.0f s behind%n",
                    speedup * workload.getMeanRate(),
                    endSequence * clients.getSenderCount(),
                    elapsedMillis / 1e3,
                    lagMillis / 1e3);
            if (elapsedMillis > TRIAL_MILLIS && lagMillis > ROUND_MILLIS && speedup < MIN_SPEEDUP) {
                throw new IllegalStateException(String.format(
                        Locale.ROOT,
                        "the preload reached only %.1f times rate=%.0f; fill the window with a warmup of its length instead",
                        speedup,
                        workload.rate()));
            }
        }
        return events;
    }

    /** Returns the number of transactions of each sender. */
    private long sendHistory() throws InterruptedException {
        Workload workload = context.workload();
        long sequenceCount = Math.ceilDiv(workload.getHistoryCount(), clients.getSenderCount());
        long startMillis = System.currentTimeMillis();
        long endMillis = startMillis - computeBacklog(workload).toMillis();
        long durationMillis = workload.historyDuration().toMillis();
        PreloadedEvents events = new PreloadedEvents(
                sequenceCount, endMillis - durationMillis, (double) durationMillis / (double) sequenceCount);
        long roundCount = HISTORY_ROUND_SEQUENCE_COUNT * (workload.historyIsPreloaded() ? 100 : 1);
        for (long startSequence = 0; startSequence < sequenceCount; startSequence += roundCount) {
            long endSequence = Math.min(sequenceCount, startSequence + roundCount);
            sendEvents(startSequence, endSequence, events::getTimeMillis);
            long sentCount = endSequence * clients.getSenderCount();
            progress.printf(
                    Locale.ROOT,
                    "history %,10d/s  %,d of %,d events%n",
                    sentCount * 1000 / Math.max(1, System.currentTimeMillis() - startMillis),
                    sentCount,
                    sequenceCount * clients.getSenderCount());
        }
        return sequenceCount;
    }

    /** Sends every sender's transactions from {@code startSequence} until before {@code endSequence}. */
    private void sendEvents(long startSequence, long endSequence, LongUnaryOperator timeMillisBySequence)
            throws InterruptedException {
        int senderCount = clients.getSenderCount();
        List<Tasks.Task> tasks = IntStream.range(0, senderCount)
                .<Tasks.Task>mapToObj(senderIndex -> () -> sender.sendAllFromSender(
                        senderIndex,
                        IntStream.range(0, Math.toIntExact(endSequence - startSequence))
                                .filter(offset -> !isInWindows((startSequence + offset) * senderCount + senderIndex)),
                        offset -> {
                            long sequence = startSequence + offset;
                            return Authorization.createNew(
                                    context,
                                    context.transactions().createTransaction(sequence * senderCount + senderIndex),
                                    timeMillisBySequence.applyAsLong(sequence),
                                    context.clock().getNanos(),
                                    /* charges= */ null);
                        }))
                .toList();
        Tasks.runConcurrently(tasks, clients::getThreadFactory);
        context.history().getViolations().requireEmpty("the preload");
    }

    /** The keys of a verified card are new in each run, so no preloaded window has them. */
    private boolean isInWindows(long index) {
        TransactionSource transactions = context.transactions();
        return context.workload().historyIsPreloaded()
                && transactions.isHistorical(index)
                && !context.keys().isVerifiedCard(transactions.getHistoricalCard(index));
    }
}
