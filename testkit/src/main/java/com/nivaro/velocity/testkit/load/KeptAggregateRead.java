package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.testkit.history.EventTable;
import com.nivaro.velocity.testkit.history.ViolationKind;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A read after a loss of writes. Its values must be those of the kept events, unless a merchant's are incomplete. */
final class KeptAggregateRead extends AggregateRead {
    private final boolean mayBeIncomplete;
    private final List<Integer> eventRows;

    private KeptAggregateRead(RunContext context, boolean isMerchant, int key, List<Integer> eventRows) {
        super(context, isMerchant, key, /* maxStalenessMillis= */ 0, /* tokenSource= */ null);
        mayBeIncomplete = isMerchant;
        this.eventRows = eventRows;
    }

    /** Reads every verified key of a history in which exactly the kept events are acknowledged. */
    static void checkVerifiedKeys(RunContext context, AuditSender sender) throws InterruptedException {
        EventTable events = context.history().getEvents();
        for (boolean isMerchant : List.of(false, true)) {
            IntUnaryOperator keyOfEvent = isMerchant ? events::getMerchant : events::getCard;
            IntPredicate isVerified = isMerchant ? context.keys()::isVerifiedMerchant : context.keys()::isVerifiedCard;
            Map<Integer, List<Integer>> rowsByKey = events.streamRows()
                    .filter(row -> isVerified.test(keyOfEvent.applyAsInt(row)))
                    .boxed()
                    .collect(Collectors.groupingBy(keyOfEvent::applyAsInt));
            List<KeptAggregateRead> reads = rowsByKey.entrySet().stream()
                    .map(entry -> new KeptAggregateRead(context, isMerchant, entry.getKey(), entry.getValue()))
                    .toList();
            sender.sendAll(IntStream.range(0, reads.size()), reads::get);
        }
    }

    @Override
    void recordAnswer(ReadResult result, long sentNanos, long receivedNanos) {
        EventTable events = context.history().getEvents();
        long lowerEdgeMillis = result.asOf() - context.workload().window().toMillis();
        LongSummaryStatistics amounts = eventRows.stream()
                .filter(row -> events.isAcknowledged(row) && events.getTimeMillis(row) > lowerEdgeMillis)
                .mapToLong(events::getAmount)
                .summaryStatistics();
        checkValue(result, PaymentsSchema.COUNT, amounts.getCount());
        checkValue(result, PaymentsSchema.SPEND, amounts.getSum());
    }

    private void checkValue(ReadResult result, String name, long expectedValue) {
        boolean isExcused =
                mayBeIncomplete && result.aggregates().getIncompleteNames().contains(name);
        if (!isExcused && result.aggregates().getLong(name) != expectedValue) {
            context.history()
                    .getViolations()
                    .add(
                            ViolationKind.WRONG_AGGREGATES,
                            () -> "the %s returned %s, but the kept events have %s=%s"
                                    .formatted(describeRequest(), result, name, expectedValue));
        }
    }
}
