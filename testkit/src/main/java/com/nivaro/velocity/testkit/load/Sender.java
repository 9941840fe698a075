package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.testkit.load.AcknowledgedCharges.Charge;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/** One thread's part of the traffic: a Poisson process that never waits for an answer. Ends early if interrupted. */
final class Sender implements Runnable {
    /** Requests that fall due during one park are sent together through one client, which costs fewer system calls. */
    private static final long MIN_PARK_NANOS = 100_000;

    /** High enough to trigger the JIT's optimizing compiler within a second, and low enough to leave it the CPU. */
    private static final double MAX_INITIAL_RATE = 15_000;

    /** Later arrivals of the ramp-up are dropped, so that interpreted code leaves no backlog for the measurement. */
    private static final long MAX_RAMP_UP_DELAY_NANOS = 20_000_000;

    private static final double RECENT_CHARGE_SECONDS = 5;
    private static final int MAX_CHARGE_PICK_COUNT = 16;

    private final RunContext context;
    private final Workload workload;
    private final Dispatcher dispatcher;
    private final List<AcknowledgedCharges> chargesBySender;
    private final int senderIndex;
    private final int senderCount;
    private final int zoneCount;
    private final int clientCount;
    private final long endNanos;
    private final double requestsPerAuthorization;
    private final SplittableRandom random;
    private final PriorityQueue<Retry> retries = new PriorityQueue<>(Comparator.comparingLong(Retry::dueNanos));
    private long transactionCount;
    private int clientIndex;
    private long clientSwitchNanos;

    private record Retry(long dueNanos, Request<?> request, Series series) {}

    Sender(
            RunContext context,
            Dispatcher dispatcher,
            List<AcknowledgedCharges> chargesBySender,
            int senderIndex,
            SplittableRandom random) {
        this.context = context;
        this.workload = context.workload();
        this.dispatcher = dispatcher;
        this.chargesBySender = chargesBySender;
        this.senderIndex = senderIndex;
        this.random = random;
        senderCount = chargesBySender.size();
        zoneCount = dispatcher.clients().getZones().size();
        clientCount = dispatcher.clients().getClientCount();
        clientIndex = senderIndex % clientCount;
        endNanos = workload.getEndNanos();
        requestsPerAuthorization = 1 + workload.cardReadRatio() + workload.merchantReadRatio() + workload.refundRatio();
    }

    @Override
    public void run() {
        double meanIntervalNanos = 1e9 * senderCount / (workload.rate() * requestsPerAuthorization);
        double rampUpNanos = (double) workload.rampUp().toNanos();
        long abandonNanos = endNanos + workload.timeout().toNanos();
        double initialRateShare = Math.min(0.5, MAX_INITIAL_RATE / workload.rate());
        double arrivalNanos = 0;
        // Candidates arrive at the full rate; during the ramp-up only a rising share of them is sent.
        while ((arrivalNanos += random.nextExponential() * meanIntervalNanos) < (double) endNanos) {
            double progress = (arrivalNanos + 1) / (rampUpNanos + 1);
            if (random.nextDouble() < initialRateShare + progress * progress * progress * progress
                    && !sendArrival((long) arrivalNanos, abandonNanos)) {
                return;
            }
        }
    }

    /** Returns false if the run was cancelled, or if this thread has fallen so far behind that it must stop. */
    private boolean sendArrival(long dueNanos, long abandonNanos) {
        while (!retries.isEmpty() && retries.element().dueNanos() <= dueNanos) {
            Retry retry = retries.remove();
            long sentNanos = parkUntil(retry.dueNanos());
            int anyClientIndex = random.nextInt(clientCount);
            dispatcher.sendRequest(retry.request(), retry.series(), anyClientIndex, retry.dueNanos(), sentNanos);
        }
        long nowNanos = parkUntil(dueNanos);
        if (nowNanos > abandonNanos || Thread.currentThread().isInterrupted()) {
            return false;
        }
        if (nowNanos - dueNanos > MAX_RAMP_UP_DELAY_NANOS
                && dueNanos < workload.rampUp().toNanos()) {
            return true;
        }
        if (nowNanos >= clientSwitchNanos) {
            clientIndex = (clientIndex + zoneCount) % clientCount;
            clientSwitchNanos = nowNanos + MIN_PARK_NANOS;
        }
        double choice = random.nextDouble() * requestsPerAuthorization - 1;
        if (choice < 0) {
            sendAuthorization(dueNanos, nowNanos);
        } else if (choice < workload.refundRatio()) {
            sendRefunds(dueNanos);
        } else {
            sendRead(choice < workload.refundRatio() + workload.merchantReadRatio(), dueNanos, nowNanos);
        }
        return true;
    }

    /** Returns the current time. */
    private long parkUntil(long dueNanos) {
        long nowNanos = context.clock().getNanos();
        while (nowNanos < dueNanos && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(Math.max(dueNanos - nowNanos, MIN_PARK_NANOS));
            nowNanos = context.clock().getNanos();
        }
        return nowNanos;
    }

    private void sendAuthorization(long dueNanos, long nowNanos) {
        Transaction transaction = createTransaction(transactionCount++);
        long maxAgeMillis = random.nextDouble() < workload.lateEventShare()
                ? workload.maxLateEventAge().toMillis()
                : workload.maxEventAge().toMillis();
        long timeMillis = context.clock().toWallMillis(dueNanos) - random.nextLong(maxAgeMillis + 1);
        Authorization authorization =
                Authorization.createNew(context, transaction, timeMillis, nowNanos, chargesBySender.get(senderIndex));
        Series series = context.keys().isBurstCard(transaction.card())
                ? Series.BURST_AUTHORIZATION
                : Series.ORDINARY_AUTHORIZATION;
        dispatcher.sendRequest(authorization, series, clientIndex, dueNanos, nowNanos);
        scheduleRetry(workload.retryShare(), authorization, series, dueNanos);
    }

    private void sendRead(boolean isMerchant, long dueNanos, long nowNanos) {
        double choice = random.nextDouble();
        // The charge may come from any zone. Until there is one, a token read is sent as a bounded-stale read.
        Charge charge = choice < workload.tokenReadShare()
                ? chargesBySender.get(random.nextInt(senderCount)).pickLatestCharge(random)
                : null;
        boolean allowsStale = choice < workload.tokenReadShare() + workload.staleReadShare();
        Transaction transaction = charge == null ? pickRecentOrNewTransaction() : charge.transaction();
        Series series;
        if (charge != null) {
            series = isMerchant ? Series.MERCHANT_TOKEN : Series.CARD_TOKEN;
        } else if (allowsStale) {
            series = isMerchant ? Series.MERCHANT_BOUNDED_STALE : Series.CARD_BOUNDED_STALE;
        } else {
            series = isMerchant ? Series.MERCHANT_DEFAULT : Series.CARD_DEFAULT;
        }
        AggregateRead read = new AggregateRead(
                context,
                isMerchant,
                isMerchant ? transaction.merchant() : transaction.card(),
                allowsStale ? workload.maxStaleness().toMillis() : 0,
                charge == null ? null : charge.result());
        dispatcher.sendRequest(read, series, clientIndex, dueNanos, nowNanos);
    }

    /** Half of the keys were written in the last seconds; the other half are drawn anew, and most are not cached. */
    private Transaction pickRecentOrNewTransaction() {
        long recentCount = getRecentTransactionCount();
        return createTransaction(Math.max(0, transactionCount + random.nextLong(-recentCount, recentCount)));
    }

    private void sendRefunds(long dueNanos) {
        long firstSequence = random.nextDouble() < workload.oldRefundShare()
                ? 0
                : Math.max(0, transactionCount - getRecentTransactionCount());
        for (int pickCount = 0; pickCount < MAX_CHARGE_PICK_COUNT; pickCount++) {
            long sequence = random.nextLong(firstSequence, transactionCount + 1);
            if (chargesBySender.get(senderIndex).isAcknowledged(sequence)) {
                Transaction charge = createTransaction(sequence);
                int refundCount = random.nextDouble() < workload.racingRefundShare() ? Math.max(2, zoneCount) : 1;
                for (int index = 0; index < refundCount; index++) {
                    sendRefund(charge, clientIndex + index, dueNanos);
                }
                return;
            }
        }
    }

    private void sendRefund(Transaction charge, int refundClientIndex, long dueNanos) {
        int amount = random.nextDouble() < workload.partialRefundShare()
                ? 1 + random.nextInt(charge.amount())
                : charge.amount();
        long nowNanos = context.clock().getNanos();
        int row = context.history().getRefunds().addRefund(charge.index(), charge.amount(), amount, nowNanos);
        Refund refund = new Refund(context, row);
        dispatcher.sendRequest(refund, Series.REFUND, refundClientIndex, dueNanos, nowNanos);
        scheduleRetry(workload.replayedRefundShare(), refund, Series.REFUND, dueNanos);
    }

    private void scheduleRetry(double probability, Request<?> request, Series series, long dueNanos) {
        if (random.nextDouble() < probability) {
            long delayNanos = random.nextLong(workload.maxRetryDelay().toNanos() + 1);
            retries.add(new Retry(dueNanos + delayNanos, request, series));
        }
    }

    private Transaction createTransaction(long sequence) {
        return context.transactions().createTransaction(sequence * senderCount + senderIndex);
    }

    private long getRecentTransactionCount() {
        return (long) Math.ceil(workload.rate() / senderCount * RECENT_CHARGE_SECONDS);
    }
}
