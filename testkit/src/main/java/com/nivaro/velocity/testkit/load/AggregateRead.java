package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.Answer;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.testkit.history.AggregateAnswer;
import com.nivaro.velocity.testkit.scorer.FeatureChecker;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A read of the count and spend of a card or a merchant. */
class AggregateRead extends Request<ReadResult> {
    private final boolean isMerchant;
    private final int key;
    private final long maxStalenessMillis;
    private final @Nullable Answer tokenSource;
    private boolean allowsPartial;

    AggregateRead(
            RunContext context, boolean isMerchant, int key, long maxStalenessMillis, @Nullable Answer tokenSource) {
        super(context);
        this.isMerchant = isMerchant;
        this.key = key;
        this.maxStalenessMillis = maxStalenessMillis;
        this.tokenSource = tokenSource;
    }

    /** Makes this read accept an answer that names missing sources, and returns it. */
    AggregateRead allowPartialAnswer() {
        allowsPartial = !context.workload().clusterIsFirstRelease();
        return this;
    }

    @Override
    CompletableFuture<ReadResult> sendAttempt(VelocityClient client) {
        ReadOptions options = ReadOptions.DEFAULTS.withMaxStalenessMillis(maxStalenessMillis);
        if (tokenSource != null) {
            options = options.withMinPosition(tokenSource.getToken());
        }
        if (isMerchant && isVerified()) {
            options = options.withSources();
            options = allowsPartial ? options.withPartialAllowed() : options;
        }
        return client.readAsync(PaymentsSchema.STREAM, getKeyName(), getKeyValue(), options);
    }

    @Override
    void recordAnswer(ReadResult result, long sentNanos, long receivedNanos) {
        if (!isVerified()) {
            return;
        }
        AggregateCopies.checkCopies(
                result.aggregates(), context.history().getViolations(), () -> describeRequest() + ": " + result);
        AggregateAnswer answer = new AggregateAnswer(
                key,
                sentNanos,
                receivedNanos,
                maxStalenessMillis,
                tokenSource == null ? null : tokenSource.position(),
                result.position(),
                result.asOf(),
                result.stale(),
                result.stalenessMillis(),
                result.aggregates().getLong(PaymentsSchema.COUNT),
                result.aggregates().getLong(PaymentsSchema.SPEND));
        FeatureChecker features = context.features();
        if (features != null) {
            features.recordRead(getKeyName(), key, result);
        }
        context.latestAnswers().setAnswer(isMerchant, key, result);
        if (isMerchant) {
            context.history().addMerchantAnswer(answer, result.sources(), result.missingSources());
        } else {
            context.history().addCardAnswer(answer);
        }
    }

    @Override
    String describeRequest() {
        return "read of %s=%s".formatted(getKeyName(), getKeyValue());
    }

    private boolean isVerified() {
        return isMerchant
                ? context.keys().isVerifiedMerchant(key)
                : context.keys().isVerifiedCard(key);
    }

    private String getKeyName() {
        return isMerchant ? PaymentsSchema.MERCHANT : PaymentsSchema.CARD;
    }

    private String getKeyValue() {
        return isMerchant ? context.keys().getMerchantId(key) : context.formatCardKey(key);
    }
}
