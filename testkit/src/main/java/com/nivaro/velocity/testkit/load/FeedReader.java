package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.OutcomePage;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.testkit.history.RefundOutcome;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the next page of the outcome feed with each attempt, and passes on the outcomes of this run with their rows. */
final class FeedReader extends Request<OutcomePage> {
    private final ObjIntConsumer<RefundOutcome> recorder;
    private final AtomicInteger outcomeCount = new AtomicInteger();
    private volatile @Nullable String cursor;
    private volatile boolean isAtEnd;

    FeedReader(RunContext context, ObjIntConsumer<RefundOutcome> recorder) {
        super(context);
        this.recorder = recorder;
    }

    /** Returns whether it has reached the end of the feed. */
    boolean readFeed(AuditSender sender) throws InterruptedException {
        return readFeed(sender, _ -> true);
    }

    /** Stops early once {@code canContinue} is false for the number of this run's outcomes that it has read. */
    boolean readFeed(AuditSender sender, LongPredicate canContinue) throws InterruptedException {
        while (!isAtEnd && !sender.isAbandoned() && canContinue.test(outcomeCount.get())) {
            sender.sendAll(IntStream.of(0), _ -> this);
        }
        return isAtEnd;
    }

    @Override
    CompletableFuture<OutcomePage> sendAttempt(VelocityClient client) {
        // Only refunds are audited, and their outcomes never expire.
        return client.readOutcomesAsync(
                PaymentsSchema.STREAM,
                cursor,
                VelocityClient.MAX_OUTCOME_PAGE_SIZE,
                ReadOptions.DEFAULTS.withExpiredSkipped());
    }

    @Override
    void recordAnswer(OutcomePage page, long sentNanos, long receivedNanos) {
        for (DecisionResult result : page.outcomes()) {
            int row = context.keys().findRefundRow(result.idempotencyKey());
            if (row != KeySpace.NO_ROW) {
                recorder.accept(Refund.toOutcome(context, row, result), row);
                outcomeCount.incrementAndGet();
            }
        }
        cursor = page.cursor();
        isAtEnd = page.outcomes().isEmpty();
    }

    @Override
    String describeRequest() {
        return "read of the outcome feed after cursor=" + cursor;
    }
}
