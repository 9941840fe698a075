package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.testkit.history.EventTable;
import com.nivaro.velocity.testkit.history.RefundTable;
import com.nivaro.velocity.testkit.history.WriteTable;
import java.time.Duration;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Retries the recorded writes whose outcome is unknown until they are acknowledged. For one thread at a time. */
final class OutcomeResolver {
    private final RunContext context;
    private final AuditSender sender;
    private final EventTable events;
    private final RefundTable refunds;
    private final BitSet retriedEventRows = new BitSet();
    private final BitSet retriedRefundRows = new BitSet();

    OutcomeResolver(RunContext context, AuditSender sender) {
        this.context = context;
        this.sender = sender;
        events = context.history().getEvents();
        refunds = context.history().getRefunds();
    }

    /**
     * With a retention, a retry after the traffic would find its event expired. Each pass retries the writes that have
     * failed since the previous one, its own included, so an outage of any length only postpones them.
     */
    void resolveDuringTraffic(BooleanSupplier isSendingDone) throws InterruptedException {
        while (!isSendingDone.getAsBoolean()) {
            Thread.sleep(context.workload().timeout());
            sender.sendAllOnce(
                    IntStream.of(events.takeUnknownRows())
                            .takeWhile(_ -> !isSendingDone.getAsBoolean())
                            .filter(this::canResolveEvent),
                    this::createEventRetry);
            sender.sendAllOnce(
                    IntStream.of(refunds.takeUnknownRows()).takeWhile(_ -> !isSendingDone.getAsBoolean()),
                    this::createRefundRetry);
        }
    }

    /** Runs when no call of the traffic is pending. */
    void resolveRemainingRows() throws InterruptedException {
        sender.sendAll(IntStream.of(findUnresolvedRows(events)).filter(this::canResolveEvent), this::createEventRetry);
        sender.sendAll(IntStream.of(findUnresolvedRows(refunds)), this::createRefundRetry);
    }

    long getRetriedCount() {
        return (long) retriedEventRows.cardinality() + retriedRefundRows.cardinality();
    }

    /** The cluster refuses an event that has expired, and no request shows whether it had been stored. */
    private boolean canResolveEvent(int row) {
        Duration retention = context.workload().retention();
        return retention.isZero() || events.getTimeMillis(row) + retention.toMillis() > System.currentTimeMillis();
    }

    private Request<?> createEventRetry(int row) {
        retriedEventRows.set(row);
        return Authorization.createRetry(context, row);
    }

    private Request<?> createRefundRetry(int row) {
        retriedRefundRows.set(row);
        return new Refund(context, row);
    }

    private static int[] findUnresolvedRows(WriteTable writes) {
        return writes.streamRows().parallel().filter(writes::isUnresolved).toArray();
    }
}
