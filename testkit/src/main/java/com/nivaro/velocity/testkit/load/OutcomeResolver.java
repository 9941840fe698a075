package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.testkit.history.EventTable;
import com.nivaro.velocity.testkit.history.RefundTable;
import com.nivaro.velocity.testkit.history.WriteTable;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Retries the recorded writes whose outcome is unknown until they are acknowledged. For one thread at a time. */
final class OutcomeResolver {
    private final RunContext context;
    private final AuditSender sender;
    private final EventTable events;
    private final RefundTable refunds;
    private int checkedEventCount;
    private int checkedRefundCount;
    private long retriedCount;

    OutcomeResolver(RunContext context, AuditSender sender) {
        this.context = context;
        this.sender = sender;
        events = context.history().getEvents();
        refunds = context.history().getRefunds();
    }

    /** With a retention, a retry after the traffic would find its event expired. */
    void resolveDuringTraffic(BooleanSupplier isSendingDone) throws InterruptedException {
        while (!isSendingDone.getAsBoolean()) {
            int eventCount = events.getRowCount();
            int refundCount = refunds.getRowCount();
            // The first attempts of these rows end meanwhile.
            Thread.sleep(context.workload().timeout());
            resolveRows(eventCount, refundCount);
        }
    }

    void resolveRemainingRows() throws InterruptedException {
        resolveRows(events.getRowCount(), refunds.getRowCount());
    }

    long getRetriedCount() {
        return retriedCount;
    }

    private void resolveRows(int eventCount, int refundCount) throws InterruptedException {
        retryRows(
                events, IntStream.range(checkedEventCount, eventCount), row -> Authorization.createRetry(context, row));
        retryRows(refunds, IntStream.range(checkedRefundCount, refundCount), row -> new Refund(context, row));
        checkedEventCount = eventCount;
        checkedRefundCount = refundCount;
    }

    private void retryRows(WriteTable writes, IntStream rows, IntFunction<Request<?>> requestFactory)
            throws InterruptedException {
        int[] unresolvedRows = rows.filter(writes::isUnresolved).toArray();
        retriedCount += unresolvedRows.length;
        sender.sendAll(IntStream.of(unresolvedRows), requestFactory);
    }
}
