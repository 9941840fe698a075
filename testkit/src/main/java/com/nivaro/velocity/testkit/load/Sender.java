package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.testkit.load.AcknowledgedCharges.Charge;
import com.nivaro.velocity.testkit.load.LatestAnswers.KeyedAnswer;
import com.nivaro.velocity.testkit.report.Series;
import com.nivaro.velocity.testkit.workload.ArrivalProcess;
import com.nivaro.velocity.testkit.workload.Transaction;
import com.nivaro.velocity.testkit.workload.Workload;
import com.nivaro.velocity.testkit.workload.ZoneWeights;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One thread's part of the traffic: a Poisson process that never waits for an answer. Ends early if interrupted. */
final class Sender implements Runnable {
    private static final double RECENT_CHARGE_SECONDS = 5;
    private static final int MAX_CHARGE_PICK_COUNT = 16;

    /** The share of token reads whose token comes from a read or a refund instead of an append. */
    private static final double OTHER_TOKEN_SHARE = 0.1;

    private final RunContext context;
    private final Workload workload;
    private final Dispatcher dispatcher;
    private final List<AcknowledgedCharges> chargesBySender;
    private final int senderIndex;
    private final int senderCount;
    private final int zoneCount;
    private final int clientCount;
    private final double requestsPerAuthorization;
    private final ZoneWeights zoneWeights;
    private final SplittableRandom random;
    private final ArrivalProcess arrivals;
    private long transactionCount;
    private int nextSecond;
    /** The one of this sender's clients whose turn it is. */
    private int ownClientIndex;
    /** The client of the current request. */
    private int clientIndex;

    private long clientSwitchNanos;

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
        transactionCount = chargesBySender.get(senderIndex).getFirstSequence();
        zoneCount = dispatcher.clients().getZones().size();
        clientCount = dispatcher.clients().getClientCount();
        ownClientIndex = senderIndex;
        zoneWeights = workload.parseZoneWeights();
        arrivals = new ArrivalProcess(workload, context.clock(), random);
        requestsPerAuthorization = 1 + workload.cardReadRatio() + workload.merchantReadRatio() + workload.refundRatio();
    }

    @Override
    public void run() {
        arrivals.generateArrivals(workload.rate() * requestsPerAuthorization / senderCount, this::sendArrival);
    }

    private void sendArrival(long dueNanos, long nowNanos) {
        if (workload.lightClientCount() > 0) {
            ownClientIndex =
                    senderIndex + senderCount * random.nextInt(Math.ceilDiv(clientCount - senderIndex, senderCount));
        } else if (nowNanos >= clientSwitchNanos) {
            ownClientIndex = ownClientIndex + senderCount < clientCount ? ownClientIndex + senderCount : senderIndex;
            clientSwitchNanos = nowNanos + ArrivalProcess.MIN_PARK_NANOS;
        }
        clientIndex = zoneWeights.isEven()
                ? ownClientIndex
                : ownClientIndex - ownClientIndex % zoneCount + zoneWeights.findZone(random.nextDouble(), zoneCount);
        while (dueNanos >= TimeUnit.SECONDS.toNanos(nextSecond)) {
            context.retention().recordSecond(senderIndex, nextSecond++, transactionCount);
        }
        double choice = random.nextDouble() * requestsPerAuthorization - 1;
        if (choice < 0) {
            sendAuthorization(dueNanos, nowNanos);
        } else if (choice < workload.refundRatio()) {
            sendRefunds(dueNanos);
        } else {
            sendRead(choice < workload.refundRatio() + workload.merchantReadRatio(), dueNanos, nowNanos);
        }
    }

    private void sendAuthorization(long dueNanos, long nowNanos) {
        Transaction transaction = createTransaction(transactionCount++);
        long timeMillis = arrivals.drawEventTimeMillis(dueNanos);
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

        Series series;
        if (charge != null) {
            series = isMerchant ? Series.MERCHANT_TOKEN : Series.CARD_TOKEN;
        } else if (allowsStale) {
            series = isMerchant ? Series.MERCHANT_BOUNDED_STALE : Series.CARD_BOUNDED_STALE;
        } else {
            series = isMerchant ? Series.MERCHANT_DEFAULT : Series.CARD_DEFAULT;
        }
        long maxStalenessMillis = allowsStale ? workload.maxStaleness().toMillis() : 0;
        KeyedAnswer other = charge != null && random.nextDouble() < OTHER_TOKEN_SHARE
                ? context.latestAnswers().findAnswer(isMerchant)
                : null;
        AggregateRead read = other != null
                ? new AggregateRead(context, isMerchant, other.key(), maxStalenessMillis, other.answer())
                        .allowPartialAnswer()
                : new AggregateRead(context, isMerchant, pickKey(isMerchant, charge), maxStalenessMillis, charge);
        dispatcher.sendRequest(read, series, clientIndex, dueNanos, nowNanos);
    }

    /** Without {@code charge}, half of the keys were written in the last seconds, and the others are drawn anew. */
    private int pickKey(boolean isMerchant, @Nullable Charge charge) {
        if (charge != null) {
            return isMerchant ? charge.merchant() : charge.card();
        }
        long recentCount = getRecentTransactionCount();
        Transaction transaction =
                createTransaction(Math.max(0, transactionCount + random.nextLong(-recentCount, recentCount)));
        return isMerchant ? transaction.merchant() : transaction.card();
    }

    private void sendRefunds(long dueNanos) {
        boolean isHot = workload.hotRefundShare() > 0 && random.nextDouble() < workload.hotRefundShare();
        Transaction charge =
                pickCharge(/* mayBeOld= */ !isHot && random.nextDouble() < workload.oldRefundShare(), dueNanos);
        if (charge == null) {
            return;
        }
        if (isHot) {
            sendHotRefund(context.hotCharge().selectCharge(charge, dueNanos), dueNanos);
            return;
        }
        int refundCount = random.nextDouble() < workload.racingRefundShare() ? Math.max(2, zoneCount) : 1;
        for (int index = 0; index < refundCount; index++) {
            int amount = random.nextDouble() < workload.partialRefundShare()
                    ? 1 + random.nextInt(charge.amount())
                    : charge.amount();
            sendRefund(charge, amount, clientIndex + index, dueNanos);
        }
    }

    /** Returns an acknowledged and retained charge, or null if the picks have found none. */
    private @Nullable Transaction pickCharge(boolean mayBeOld, long dueNanos) {
        long firstSequence = Math.max(
                mayBeOld ? 0 : transactionCount - getRecentTransactionCount(),
                context.retention().findFirstRefundableSequence(senderIndex, dueNanos));
        for (int pickCount = 0; pickCount < MAX_CHARGE_PICK_COUNT && firstSequence <= transactionCount; pickCount++) {
            long sequence = random.nextLong(firstSequence, transactionCount + 1);
            if (chargesBySender.get(senderIndex).isAcknowledged(sequence)) {
                return createTransaction(sequence);
            }
        }
        return null;
    }

    /** The amounts use the charge up after about half of its second, so that approvals and declines both race. */
    private void sendHotRefund(Transaction charge, long dueNanos) {
        double refundsPerSecond = workload.rate() * workload.refundRatio() * workload.hotRefundShare();
        int maxAmount = Math.clamp((long) (4.0 * charge.amount() / refundsPerSecond), 1, charge.amount());
        sendRefund(charge, 1 + random.nextInt(maxAmount), clientIndex, dueNanos);
    }

    private void sendRefund(Transaction charge, int amount, int refundClientIndex, long dueNanos) {
        long nowNanos = context.clock().getNanos();
        int row = context.history().getRefunds().addRefund(charge.index(), charge.amount(), amount, nowNanos);
        Refund refund = new Refund(context, row);
        dispatcher.sendRequest(refund, Series.REFUND, refundClientIndex, dueNanos, nowNanos);
        scheduleRetry(workload.replayedRefundShare(), refund, Series.REFUND, dueNanos);
    }

    private void scheduleRetry(double probability, Request<?> request, Series series, long dueNanos) {
        if (random.nextDouble() < probability) {
            arrivals.scheduleRetry(
                    dueNanos,
                    (retryDueNanos, nowNanos) -> dispatcher.sendRequest(
                            request, series, random.nextInt(clientCount), retryDueNanos, nowNanos));
        }
    }

    private Transaction createTransaction(long sequence) {
        return context.transactions().createTransaction(sequence * senderCount + senderIndex);
    }

    private long getRecentTransactionCount() {
        return (long) Math.ceil(workload.rate() / senderCount * RECENT_CHARGE_SECONDS);
    }
}
