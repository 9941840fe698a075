package com.nivaro.velocity.examples;

import com.nivaro.velocity.client.Aggregates;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Records each authorization and scores it on the last five minutes of its card and its merchant. */
public final class FraudScorer {
    private static final String STREAM = "transactions";
    private static final long MAX_CARD_COUNT = 5;
    private static final long MAX_CARD_SPEND_CENTS = 200_000;
    private static final long MIN_CARD_TESTING_COUNT = 8;
    private static final long MAX_CARD_TESTING_MEAN_CENTS = 200;

    private final VelocityClient client;
    private final Duration merchantTimeout;

    public FraudScorer(VelocityClient client) {
        this(client, Duration.ofSeconds(1));
    }

    /** After {@code merchantTimeout} without the merchant's totals, an authorization is scored on its card alone. */
    public FraudScorer(VelocityClient client, Duration merchantTimeout) {
        this.client = client;
        this.merchantTimeout = merchantTimeout;
    }

    /**
     * Returns the rules that an authorization violates. After a {@code VelocityException}, call it again with the same
     * arguments: {@code authorizationId} makes the event count once.
     */
    public List<String> scoreAuthorization(String authorizationId, String card, String merchant, long amountCents) {
        AppendResult append = appendAuthorization(authorizationId, card, merchant, amountCents);
        Aggregates cardTotals = append.aggregates();

        Aggregates merchantTotals = findMerchantTotals(merchant, append);

        List<String> violatedRules = new ArrayList<>();
        if (cardTotals.getLong("count_5m") > MAX_CARD_COUNT) {
            violatedRules.add("card_count");
        }
        if (cardTotals.getLong("spend_5m") > MAX_CARD_SPEND_CENTS) {
            violatedRules.add("card_spend");
        }
        if (merchantTotals != null && indicatesCardTesting(merchantTotals)) {
            violatedRules.add("card_testing_at_merchant");
        }
        return violatedRules;
    }

    /**
     * Releases an authorization, also one whose {@link #scoreAuthorization} has failed. After a retryable
     * {@code VelocityException}, call it again with the same arguments.
     */
    public DecisionResult reverseAuthorization(String authorizationId, String card, String merchant, long amountCents) {
        // An append with an unknown outcome may still be in flight. A reversal that overtook it would be declined for
        // good, and the charge would stay. After this repetition, the event is stored once.
        appendAuthorization(authorizationId, card, merchant, amountCents);
        return client.decide(
                STREAM,
                DecisionRequest.of("reverse", "reverse-" + authorizationId, card)
                        .withEventId(authorizationId));
    }

    private AppendResult appendAuthorization(String authorizationId, String card, String merchant, long amountCents) {
        return client.append(
                STREAM,
                Event.withId(authorizationId)
                        .with("card", card)
                        .with("merchant", merchant)
                        .with("amount", amountCents));
    }

    /** Returns null if the merchant's partition is unavailable. */
    private @Nullable Aggregates findMerchantTotals(String merchant, AppendResult append) {
        // The token makes the answer include this event. The staleness bound lets this zone's replica answer alone, and
        // a partial answer does not wait for the partitions of other cards while they are unavailable.
        ReadOptions options = ReadOptions.DEFAULTS
                .withMinPosition(append.getToken())
                .withMaxStaleness(Duration.ofSeconds(1))
                .withPartialAllowed()
                .withTimeout(merchantTimeout);
        try {
            return client.read(STREAM, "merchant", merchant, options).aggregates();
        } catch (VelocityException exception) {
            if (!exception.getCode().isRetryable()) {
                throw exception;
            }
            System.err.println("scoring on the card's totals alone: " + exception.getMessage());
            return null;
        }
    }

    private static boolean indicatesCardTesting(Aggregates merchantTotals) {
        long count = merchantTotals.getLong("count_5m");
        return count >= MIN_CARD_TESTING_COUNT
                && merchantTotals.getLong("spend_5m") <= count * MAX_CARD_TESTING_MEAN_CENTS;
    }

    /** Scores a burst on one card, and then many small charges at one merchant. */
    public static void main(String[] arguments) {
        if (arguments.length != 1) {
            System.err.println("usage: examples/run FraudScorer HOST:PORT");
            System.exit(2);
        }
        String runId = UUID.randomUUID().toString().substring(0, 4);
        try (VelocityClient client = VelocityClient.builder()
                .servers(arguments[0])
                .timeout(Duration.ofSeconds(10))
                .connect()) {
            FraudScorer scorer = new FraudScorer(client);
            for (int index = 1; index <= 7; index++) {
                scorer.printScore("card-" + runId, "electronics-" + runId, 30_000);
            }
            for (int index = 1; index <= 9; index++) {
                scorer.printScore("card-" + runId + "-" + index, "donations-" + runId, 100);
            }
        }
    }

    private void printScore(String card, String merchant, long amountCents) {
        List<String> violatedRules = scoreAuthorization(UUID.randomUUID().toString(), card, merchant, amountCents);
        String verdict = violatedRules.isEmpty() ? "approve" : "decline " + violatedRules;
        System.out.printf("%-12s %-17s %6d  %s%n", card, merchant, amountCents, verdict);
    }
}
