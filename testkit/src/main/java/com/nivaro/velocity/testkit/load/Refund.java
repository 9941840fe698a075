package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.testkit.history.RefundOutcome;
import com.nivaro.velocity.testkit.history.RefundTable;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import com.nivaro.velocity.testkit.workload.Transaction;
import java.util.concurrent.CompletableFuture;

/** The refund in one row of the history. */
final class Refund extends Request<DecisionResult> {
    private final RefundTable refunds;
    private final int row;

    Refund(RunContext context, int row) {
        super(context);
        this.refunds = context.history().getRefunds();
        this.row = row;
    }

    /** An outage can delay a refund until its charge has expired. */
    static RefundOutcome toOutcome(RunContext context, int row, DecisionResult result) {
        RefundTable refunds = context.history().getRefunds();
        return PaymentsSchema.toRefundOutcome(
                result, timeMillis -> context.retention().isRetained(refunds.getEventIndex(row), timeMillis));
    }

    @Override
    CompletableFuture<DecisionResult> sendAttempt(VelocityClient client) {
        return sendDecision(client, refunds.getEventIndex(row), refunds.getAmount(row));
    }

    CompletableFuture<DecisionResult> sendWithOtherAmount(VelocityClient client) {
        return sendDecision(client, refunds.getEventIndex(row), refunds.getAmount(row) + 1L);
    }

    CompletableFuture<DecisionResult> sendWithOtherCharge(VelocityClient client) {
        return sendDecision(client, refunds.getEventIndex(row) + 1, refunds.getAmount(row));
    }

    private CompletableFuture<DecisionResult> sendDecision(VelocityClient client, long chargeIndex, long amount) {
        KeySpace keys = context.keys();
        String cardNumber = keys.getCardNumber(
                context.transactions().createTransaction(chargeIndex).card());
        DecisionRequest request = DecisionRequest.of(PaymentsSchema.REFUND, keys.getIdempotencyKey(row), cardNumber)
                .withEventId(keys.getEventId(chargeIndex))
                .with(PaymentsSchema.AMOUNT, amount);
        return client.decideAsync(PaymentsSchema.STREAM, request);
    }

    @Override
    void recordAnswer(DecisionResult result, long sentNanos, long receivedNanos) {
        refunds.recordOutcome(row, toOutcome(context, row, result), result.replayed(), receivedNanos);
        Transaction charge = context.transactions().createTransaction(refunds.getEventIndex(row));
        if (context.keys().isVerifiedCard(charge.card())) {
            context.latestAnswers().setAnswer(false, charge.card(), result);
        }
        if (context.keys().isVerifiedMerchant(charge.merchant())) {
            context.latestAnswers().setAnswer(true, charge.merchant(), result);
        }
    }

    @Override
    void recordFailure(ErrorCode code) {
        refunds.recordFailure(row, code);
    }

    @Override
    String describeRequest() {
        return refunds.describeWrite(row);
    }
}
