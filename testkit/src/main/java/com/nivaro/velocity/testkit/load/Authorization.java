package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.checker.ExcludingAnswer;
import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.testkit.history.AggregateAnswer;
import com.nivaro.velocity.testkit.history.EventTable;
import com.nivaro.velocity.testkit.scorer.FeatureChecker;
import com.nivaro.velocity.testkit.scorer.ScorerCall;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import com.nivaro.velocity.testkit.workload.Transaction;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The append of one transaction. */
final class Authorization extends Request<AppendResult> {
    private static final AppendOptions EXCLUDE_CURRENT = AppendOptions.DEFAULTS.withExcludeCurrent(true);

    private final Transaction transaction;
    private final long timeMillis;
    private final int row;
    private final boolean excludesCurrent;
    private final @Nullable AcknowledgedCharges charges;

    private Authorization(
            RunContext context,
            Transaction transaction,
            long timeMillis,
            int row,
            boolean excludesCurrent,
            @Nullable AcknowledgedCharges charges) {
        super(context);
        this.transaction = transaction;
        this.timeMillis = timeMillis;
        this.row = row;
        this.excludesCurrent = excludesCurrent;
        this.charges = charges;
    }

    /** Creates a new event, which enters the history if one of its keys is verified. */
    static Authorization createNew(
            RunContext context,
            Transaction transaction,
            long timeMillis,
            long nowNanos,
            @Nullable AcknowledgedCharges charges) {
        int card = transaction.card();
        int merchant = transaction.merchant();
        int row = context.keys().isVerifiedCard(card) || context.keys().isVerifiedMerchant(merchant)
                ? context.history()
                        .getEvents()
                        .addEvent(transaction.index(), card, merchant, transaction.amount(), timeMillis, nowNanos)
                : KeySpace.NO_ROW;
        return new Authorization(
                context, transaction, timeMillis, row, context.transactions().excludesCurrent(transaction), charges);
    }

    /** Recreates the event in {@code row} of the history. */
    static Authorization createRetry(RunContext context, int row) {
        EventTable events = context.history().getEvents();
        Transaction transaction = context.transactions().createTransaction(events.getEventIndex(row));
        return new Authorization(
                context,
                transaction,
                events.getTimeMillis(row),
                row,
                context.transactions().excludesCurrent(transaction),
                null);
    }

    /** Returns a retry of this acknowledged event with the other value of {@code exclude_current}. */
    Authorization toggleExcludeCurrent() {
        return new Authorization(context, transaction, timeMillis, row, !excludesCurrent, null);
    }

    /** Returns the position at which the event of {@code result} took effect. */
    static Position getEventPosition(AppendResult result) {
        Position originalPosition = result.originalPosition();
        return originalPosition == null ? result.position() : originalPosition;
    }

    @Override
    CompletableFuture<AppendResult> sendAttempt(VelocityClient client) {
        return sendWithAmount(client, transaction.amount(), getOptions());
    }

    @Override
    CompletableFuture<AppendResult> sendMeasuredAttempt(VelocityClient client) {
        Duration timeout = context.workload().attemptTimeout();
        return sendWithAmount(
                client,
                transaction.amount(),
                timeout.isZero() ? getOptions() : getOptions().withTimeout(timeout));
    }

    private AppendOptions getOptions() {
        return excludesCurrent ? EXCLUDE_CURRENT : AppendOptions.DEFAULTS;
    }

    CompletableFuture<AppendResult> sendWithOtherAmount(VelocityClient client) {
        return sendWithAmount(client, transaction.amount() + 1L, getOptions());
    }

    private CompletableFuture<AppendResult> sendWithAmount(VelocityClient client, long amount, AppendOptions options) {
        KeySpace keys = context.keys();
        Event event = Event.withId(keys.getEventId(transaction.index()))
                .withTime(timeMillis)
                .with(PaymentsSchema.CARD, keys.getCardNumber(transaction.card()))
                .with(PaymentsSchema.MERCHANT, keys.getMerchantId(transaction.merchant()))
                .with(PaymentsSchema.AMOUNT, amount);
        event = context.transactions().getExtraFields().addFields(event, transaction);
        ScorerCall scorerCall = context.scorerCall();
        if (scorerCall != null) {
            event = scorerCall.addFields(event, transaction, timeMillis);
        }
        return client.appendAsync(
                PaymentsSchema.STREAM,
                isGuarded() ? event.withDecision(context.workload().guardDecision()) : event,
                scorerCall == null || context.isPreload() ? options : scorerCall.requestFeatures(options));
    }

    /** A hard limit refuses an event of an earlier day. */
    private boolean isGuarded() {
        return !context.workload().guardDecision().isEmpty()
                && !context.transactions().isHistorical(transaction.index());
    }

    @Override
    void recordAnswer(AppendResult result, long sentNanos, long receivedNanos) {
        if (row != KeySpace.NO_ROW) {
            recordVerifiedAnswer(result, sentNanos, receivedNanos);
        }
        FeatureChecker features = context.features();
        if (features != null && !context.isPreload()) {
            features.recordFreshness(transaction, result, sentNanos);
        }
        if (charges != null && !result.isDeclined()) {
            charges.addCharge(transaction, result);
        }
    }

    private void recordVerifiedAnswer(AppendResult result, long sentNanos, long receivedNanos) {
        Position eventPosition = getEventPosition(result);
        context.history().getEvents().recordAcknowledgement(row, eventPosition, result.isDuplicate(), receivedNanos);
        if (isGuarded()) {
            context.history()
                    .getEvents()
                    .recordVerdict(
                            row,
                            Objects.requireNonNull(result.decision(), "the guarded append has no decision")
                                    .approved());
        }
        if (!excludesCurrent) {
            addCardAnswer(result, sentNanos, receivedNanos, eventPosition, result.position());
            FeatureChecker features = context.features();
            if (features != null && !context.isPreload()) {
                features.recordAppend(row, result, sentNanos, receivedNanos);
            }
            return;
        }
        EventTable events = context.history().getEvents();
        boolean hasValues = !result.aggregates().getNames().isEmpty();
        ExcludingAnswer answer =
                new ExcludingAnswer(result.position(), eventPosition, result.asOf(), result.isDuplicate(), hasValues);
        events.checkExcludingAnswer(row, answer, !context.transactions().excludesCurrent(transaction));
        if (hasValues) {
            addCardAnswer(result, events.getSentNanos(row), receivedNanos, null, answer.getReflectedPosition());
        }
    }

    private void addCardAnswer(
            AppendResult result, long sentNanos, long receivedNanos, @Nullable Position minimum, Position position) {
        if (context.keys().isVerifiedCard(transaction.card())
                && !context.isPreload()
                && context.hasCardAsPrimaryKey()) {
            AggregateCopies.checkCopies(
                    result.aggregates(), context.history().getViolations(), () -> describeRequest() + ": " + result);
            context.history()
                    .addCardAnswer(new AggregateAnswer(
                            transaction.card(),
                            sentNanos,
                            receivedNanos,
                            /* maxStalenessMillis= */ 0,
                            minimum,
                            position,
                            result.asOf(),
                            /* stale= */ false,
                            /* stalenessMillis= */ 0,
                            result.aggregates().getLong(PaymentsSchema.COUNT),
                            result.aggregates().getLong(PaymentsSchema.SPEND)));
        }
    }

    @Override
    void recordFailure(ErrorCode code) {
        if (row != KeySpace.NO_ROW) {
            context.history().getEvents().recordFailure(row, code);
        }
    }

    @Override
    String describeRequest() {
        return "append of event id=%s card=%s"
                .formatted(
                        context.keys().getEventId(transaction.index()),
                        context.keys().getCardNumber(transaction.card()));
    }
}
