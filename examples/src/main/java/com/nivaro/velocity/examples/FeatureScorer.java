package com.nivaro.velocity.examples;

import com.nivaro.velocity.client.Aggregates;
import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.KeyFeatures;
import com.nivaro.velocity.client.VelocityClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Authorizes and scores a charge in one call, on a cluster with the schema {@code examples/scorer.yaml}. */
public final class FeatureScorer {
    private static final String STREAM = "transactions";
    private static final AppendOptions SCORER = AppendOptions.DEFAULTS.withFeatureSet("scorer");
    private static final long MIN_AMOUNT_SAMPLE_COUNT = 5;
    private static final double MAX_AMOUNT_DEVIATIONS = 4;
    private static final long MIN_TRAVEL_MILLIS = Duration.ofHours(1).toMillis();
    private static final long MAX_CARDS_PER_DEVICE = 2;
    private static final long MAX_SMALL_CHARGE_COUNT = 7;

    /** {@code device} is null at a point of sale. */
    public record Charge(
            String id,
            long timeMillis,
            String account,
            String card,
            String merchant,
            long amountCents,
            String country,
            @Nullable String device) {}

    /**
     * The result of a charge.
     *
     * @param declineReason null if the charge is within its limits, and its amount is now held
     * @param missingKeys the keys whose rules could not be checked
     */
    public record Score(@Nullable String declineReason, List<String> riskSignals, List<String> missingKeys) {}

    private final VelocityClient client;

    public FeatureScorer(VelocityClient client) {
        this.client = client;
    }

    /** After a retryable {@code VelocityException}, call it again with the same charge, which counts once. */
    public Score scoreCharge(Charge charge) {
        Event event = Event.withId(charge.id())
                .withTime(charge.timeMillis())
                .with("account", charge.account())
                .with("card", charge.card())
                .with("merchant", charge.merchant())
                .with("amount", charge.amountCents())
                .with("country", charge.country())
                .with("channel", charge.device() == null ? "pos" : "online")
                .withDecision("authorize");
        AppendResult result =
                client.append(STREAM, charge.device() == null ? event : event.with("device", charge.device()), SCORER);

        List<String> signals = new ArrayList<>();
        KeyFeatures card = result.features().get("card");
        if (card != null && isUnusualAmount(card.aggregates(), charge)) {
            signals.add("unusual_amount");
        }
        if (card != null && isImpossibleTravel(card.aggregates(), charge)) {
            signals.add("impossible_travel");
        }
        KeyFeatures device = result.features().get("device");
        if (device != null && device.aggregates().getLong("cards_1d") > MAX_CARDS_PER_DEVICE) {
            signals.add("shared_device");
        }
        KeyFeatures merchant = result.features().get("merchant");
        if (merchant != null && merchant.aggregates().getLong("small_charges_10m") > MAX_SMALL_CHARGE_COUNT) {
            signals.add("card_testing_at_merchant");
        }
        DecisionResult decision = Objects.requireNonNull(result.decision());
        return new Score(decision.approved() ? null : decision.reason(), signals, result.missing());
    }

    /** Releases the whole hold. If the charge has not arrived yet, it is refused when it does. */
    public DecisionResult reverseCharge(Charge charge) {
        return client.decide(
                STREAM,
                DecisionRequest.of("reverse", "reverse-" + charge.id(), charge.account())
                        .withEventId(charge.id())
                        .with("amount", charge.amountCents()));
    }

    private static boolean isUnusualAmount(Aggregates card, Charge charge) {
        Double mean = card.getDouble("avg_amount_30d");
        Double deviation = card.getDouble("stddev_amount_30d");
        return mean != null
                && deviation != null
                && card.getLong("count_30d") >= MIN_AMOUNT_SAMPLE_COUNT
                && charge.amountCents() > mean + MAX_AMOUNT_DEVIATIONS * deviation;
    }

    private static boolean isImpossibleTravel(Aggregates card, Charge charge) {
        String lastCountry = card.getString("last_approved_country");
        return lastCountry != null
                && !lastCountry.equals(charge.country())
                && charge.timeMillis() - card.getLong("last_time") < MIN_TRAVEL_MILLIS;
    }

    /** Scores five ordinary charges, and then a large one abroad and one above the card's limit. */
    public static void main(String[] arguments) {
        if (arguments.length != 1) {
            System.err.println("usage: examples/run FeatureScorer HOST:PORT");
            System.exit(2);
        }
        String account = UUID.randomUUID().toString();
        try (VelocityClient client = VelocityClient.builder()
                .servers(arguments[0])
                .timeout(Duration.ofSeconds(10))
                .connect()) {
            FeatureScorer scorer = new FeatureScorer(client);
            for (long amountCents : new long[] {1200, 900, 1500, 1100, 1300, 60_000, 70_000}) {
                String country = amountCents < 60_000 ? "US" : "NG";
                Charge charge = new Charge(
                        UUID.randomUUID().toString(),
                        System.currentTimeMillis(),
                        account,
                        "4111",
                        "grocer",
                        amountCents,
                        country,
                        null);
                System.out.printf("%6d %s %s%n", amountCents, country, scorer.scoreCharge(charge));
            }
        }
    }
}
