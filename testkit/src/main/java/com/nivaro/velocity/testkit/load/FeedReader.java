package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.OutcomePage;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.testkit.history.RefundTable;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the next page of the outcome feed with each attempt, and records the outcomes of this run. */
final class FeedReader extends Request<OutcomePage> {
    private volatile @Nullable String cursor;
    private volatile boolean isAtEnd;

    FeedReader(RunContext context) {
        super(context);
    }

    boolean isAtEnd() {
        return isAtEnd;
    }

    @Override
    CompletableFuture<OutcomePage> sendAttempt(VelocityClient client) {
        return client.readOutcomesAsync(
                PaymentsSchema.STREAM, cursor, VelocityClient.MAX_OUTCOME_PAGE_SIZE, ReadOptions.DEFAULTS);
    }

    @Override
    void recordAnswer(OutcomePage page, long sentNanos, long receivedNanos) {
        RefundTable refunds = context.history().getRefunds();
        for (DecisionResult result : page.outcomes()) {
            int row = context.keys().findRefundRow(result.idempotencyKey());
            if (row != KeySpace.NO_ROW) {
                refunds.recordFeedEntry(row, PaymentsSchema.toRefundOutcome(result));
            }
        }
        cursor = page.cursor();
        if (page.outcomes().isEmpty()) {
            refunds.recordFeedEnd();
            isAtEnd = true;
        }
    }

    @Override
    String describeRequest() {
        return "read of the outcome feed after cursor=" + cursor;
    }
}
