package com.nivaro.velocity.testkit.scorer;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.TransactionSource;
import com.nivaro.velocity.testkit.workload.Workload;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ScorerModelTest {
    private static final long HOUR = 3_600_000;
    /** 12:20 UTC. */
    private static final long NOW = 20_000 * 24 * HOUR + 12 * HOUR + HOUR / 3;

    private static final String SCHEMA = """
            streams:
              transactions:
                primary_key: card
                state: {limit: {type: int, default: 100}}
                aggregates:
                  card:
                    count_1h: {function: count, window: 1h}
                    count_1d: {function: count, window: 1d, resolution: 1h}
                    spend_today: &today {function: sum, field: amount, window: day, time_zone: UTC, where: "!event.declined"}
                    avg_small: {function: avg, field: amount, window: lifetime, where: "event.amount < 30"}
                    amounts: {function: count_distinct, field: amount, window: 7d, cap: 2}
                    first_amount: {function: first, field: amount, window: lifetime}
                    last_amount: {function: last, field: amount, window: 1h}
                  merchant:
                    spend_today: *today
                    last_amount: {function: last, field: amount, window: 1h}
                decisions:
                  authorize:
                    require: [{condition: "aggregates.spend_today + event.amount <= state.limit"}]
            """;

    private final ScorerModel model = new ScorerModel(SCHEMA, "authorize");

    /** It is sent at the instant {@code offset}, and acknowledged 10 ns later. */
    private static ModelEvent createEvent(int partition, long offset, long timeMillis, int amount, boolean declined) {
        return new ModelEvent(
                new ScorerFields(0, 0, 0, amount, 0, "US", timeMillis),
                declined,
                partition,
                offset,
                offset,
                offset + 10);
    }

    private AnswerComparison compareMerchant(
            List<ModelEvent> events, KeyAnswer.@Nullable Interval interval, long spend, long lastAmount) {
        KeyAnswer answer = new KeyAnswer(
                "merchant", Map.of("spend_today", spend, "last_amount", lastAmount), NOW, Map.of(0, 1L), interval);
        return new AnswerComparison(
                Objects.requireNonNull(model.getKeys().get("merchant")).features(), answer, events);
    }

    @Test
    void computesEachFunctionAtTheEdgesOfItsWindow() {
        long bucketStart = NOW - 24 * HOUR - HOUR / 3;
        List<ModelEvent> events = List.of(
                createEvent(0, 1, bucketStart - 1, 10, false),
                createEvent(0, 2, bucketStart, 25, false),
                createEvent(0, 3, NOW - HOUR, 30, false),
                createEvent(0, 4, NOW - HOUR + 1, 40, true),
                createEvent(0, 5, NOW - HOUR + 1, 50, false));
        Map<String, @Nullable Object> values = new HashMap<>();
        Objects.requireNonNull(model.getKeys().get("card"))
                .features()
                .forEach((name, feature) -> values.put(name, feature.computeValue(events, NOW)));

        assertThat(values)
                .isEqualTo(Map.of(
                        "count_1h",
                        2L,
                        "count_1d",
                        4L,
                        "spend_today",
                        80L,
                        "avg_small",
                        17.5,
                        "amounts",
                        3L,
                        "first_amount",
                        10L,
                        "last_amount",
                        50L));
    }

    @Test
    void approvesUpToTheLimitWithoutCountingDeclinedEvents() {
        List<ModelEvent> earlier = List.of(createEvent(0, 1, NOW, 60, false), createEvent(0, 2, NOW, 70, true));

        assertThat(model.isApproved(new ScorerModel.GuardInput(createEvent(0, 3, NOW, 40, false), earlier, NOW)))
                .isTrue();
        assertThat(model.isApproved(new ScorerModel.GuardInput(createEvent(0, 3, NOW, 41, false), earlier, NOW)))
                .isFalse();
    }

    @Test
    void acceptsOnlyTheValuesOfOnePrefixOfTheEventsInFlight() {
        List<ModelEvent> events = List.of(
                createEvent(0, 1, NOW, 1, false),
                createEvent(1, 2, NOW, 2, false),
                createEvent(1, 3, NOW, 4, false),
                createEvent(1, 99, NOW, 8, false));
        KeyAnswer.Interval interval = new KeyAnswer.Interval(5, 20, null);

        assertThat(compareMerchant(events, interval, 1, 1).findViolation()).isEmpty();
        assertThat(compareMerchant(events, interval, 7, 4).findViolation()).isEmpty();
        assertThat(compareMerchant(events, interval, 5, 4).findViolation())
                .as("no prefix")
                .isPresent();
        assertThat(compareMerchant(events, interval, 3, 4).findViolation())
                .as("two prefixes")
                .isPresent();
        assertThat(compareMerchant(events, interval, 15, 8).findViolation())
                .as("sent later")
                .isPresent();
        assertThat(compareMerchant(events, new KeyAnswer.Interval(13, 20, null), 1, 1)
                        .findViolation())
                .as("too stale")
                .isPresent();
        assertThat(compareMerchant(events, null, 3, 2).findViolation())
                .as("beyond the offset")
                .isPresent();
    }

    @Test
    void refusesASecondaryKeyThatHasItsOwnEvent() {
        List<ModelEvent> events = List.of(
                createEvent(0, 1, NOW, 1, false), createEvent(1, 2, NOW, 2, false), createEvent(1, 3, NOW, 4, false));
        Position ownEvent = new Position(1, 1, 3);
        KeyAnswer.Interval interval = new KeyAnswer.Interval(5, 20, ownEvent);

        assertThat(compareMerchant(events, interval, 3, 2).findViolation()).isEmpty();
        assertThat(compareMerchant(events, interval, 7, 4).findViolation()).isPresent();
        assertThat(compareMerchant(events, new KeyAnswer.Interval(14, 20, ownEvent), 3, 2)
                        .findViolation())
                .as("a retry whose staleness would include the event")
                .isPresent();
    }

    @Test
    void computesValuesOutcomesAndLocalKeys() {
        ScorerModel local = new ScorerModel("""
                streams:
                  transactions:
                    primary_key: account
                    local_keys: {card: [account, card]}
                    aggregates:
                      card:
                        spread: {function: stddev, field: amount, window: 1h}
                        open: {function: sum, value: "event.amount - 1", window: 1h, where: "outcome.approved"}
                        last_time: {function: last, field: time, window: 1h, where: "!outcome.approved"}
                    decisions: {authorize: {require: [{condition: "aggregates.card.open < 5"}]}}
                """, "authorize");
        List<ModelEvent> events = List.of(createEvent(0, 1, NOW - 1, 2, true), createEvent(0, 2, NOW, 8, false));
        ModelEvent ofOtherCard = new ModelEvent(new ScorerFields(0, 1, 0, 1, 0, "US", NOW), false, 0, 3, 3, 13);

        assertThat(Objects.requireNonNull(local.getKeys().get("card"))
                        .features()
                        .values())
                .extracting(feature -> feature.computeValue(events, NOW))
                .containsExactly(3.0, 7L, NOW - 1);
        assertThat(local.isApproved(new ScorerModel.GuardInput(createEvent(0, 3, NOW, 1, false), events, NOW)))
                .isFalse();
        assertThat(local.isApproved(new ScorerModel.GuardInput(ofOtherCard, events, NOW)))
                .isTrue();
    }

    @Test
    void checksBoundsWhenTooManyEventsAreInFlight() {
        List<ModelEvent> events = IntStream.range(0, 10)
                .mapToObj(partition -> createEvent(partition, 1, NOW, 1, false))
                .toList();
        KeyAnswer.Interval interval = new KeyAnswer.Interval(5, 20, null);

        assertThat(compareMerchant(events, interval, 10, 1).isExact()).isFalse();
        assertThat(compareMerchant(events, interval, 10, 1).findViolation()).isEmpty();
        assertThat(compareMerchant(events, interval, 11, 1).findViolation()).isPresent();
        assertThat(compareMerchant(events, interval, 0, 1).findViolation()).isPresent();
    }

    @Test
    void givesCardsTheirOwnMerchantsAndVerifiesAccountsAndDevicesWithTheirCards() {
        Workload workload = Workload.load(
                Path.of("../workloads/scorer/workload.yaml"), Map.of("card_count", "1000", "rate", "700"));
        KeySpace keys = new KeySpace(workload, 0, 1);
        TransactionSource source = new TransactionSource(workload);
        List<ScorerFields> history = LongStream.range(0, workload.getHistoryCount())
                .mapToObj(index -> ScorerFields.createFields(workload, keys, source.createTransaction(index), 0))
                .toList();

        assertThat(history)
                .hasSize(180_000)
                .noneMatch(fields -> keys.isBurstCard(fields.card()))
                .allMatch(fields -> keys.isVerifiedCard(fields.account()) == keys.isVerifiedCard(fields.card()))
                .allMatch(fields -> fields.device() == ScorerFields.NO_DEVICE
                        || keys.isVerifiedCard(fields.device()) == keys.isVerifiedCard(fields.card()));
        assertThat(history.stream()
                        .filter(fields -> fields.card() == 0)
                        .map(ScorerFields::merchant)
                        .distinct()
                        .count())
                .isBetween(28L, 31L);
        assertThat(history.stream().filter(fields -> fields.merchant() == 0).count())
                .isBetween(8500L, 9500L);
    }
}
