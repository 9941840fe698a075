package com.nivaro.velocity.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the checker's indexes with a linear scan, over several windows and several chunks of rows. */
class RandomHistoryTest extends HistoryFixture {
    private static final int STEP_COUNT = 5000;

    private record Event(int card, int merchant, long timeMillis, int amount) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void reportsExactlyTheAnswersThatDifferFromALinearScan(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Event> applied = new ArrayList<>();
        long[] offsets = new long[PARTITION_COUNT];
        long corruptedCount = 0;
        for (int step = 0; step < STEP_COUNT; step++) {
            long nowNanos = toNanos(step);
            long asOfMillis = ORIGIN_MILLIS + step + random.nextInt(-20, 20);
            Event event = new Event(
                    random.nextInt(9),
                    random.nextInt(3),
                    asOfMillis + random.nextInt(-1500, 100),
                    random.nextInt(1000));
            int partition = event.card() % PARTITION_COUNT;
            offsets[partition] += random.nextInt(1, 5);
            int row =
                    events.addEvent(step, event.card(), event.merchant(), event.amount(), event.timeMillis(), nowNanos);
            events.recordAcknowledgement(row, createPosition(partition, offsets[partition]), false, nowNanos + 1);
            applied.add(event);

            boolean isMerchant = random.nextBoolean();
            LongSummaryStatistics amounts = applied.stream()
                    .filter(other -> isMerchant ? other.merchant() == event.merchant() : other.card() == event.card())
                    .filter(other -> other.timeMillis() > asOfMillis - WINDOW_MILLIS)
                    .mapToLong(Event::amount)
                    .summaryStatistics();
            int spendError = random.nextInt(100) == 0 ? 1 : 0;
            corruptedCount += spendError;
            AggregateAnswer answer = new AggregateAnswer(
                    isMerchant ? event.merchant() : event.card(),
                    nowNanos + 2,
                    nowNanos + 3,
                    0,
                    createPosition(partition, offsets[partition]),
                    isMerchant
                            ? createPosition(0, offsets[0] + offsets[1])
                            : createPosition(partition, offsets[partition]),
                    asOfMillis,
                    false,
                    0,
                    amounts.getCount(),
                    amounts.getSum() + spendError);
            if (isMerchant) {
                history.addMerchantAnswer(answer, Map.of(0, offsets[0], 1, offsets[1]));
            } else {
                history.addCardAnswer(answer);
            }
        }
        history.check();
        assertThat(history.getViolations().getCountByKind())
                .isEqualTo(Map.of(ViolationKind.WRONG_AGGREGATES, corruptedCount));
    }

    @Test
    void sortsKeysThatAreTooFarApartToPack() {
        long[] keys = {Long.MAX_VALUE, 0, Long.MIN_VALUE, 0};
        assertThat(Rows.sortRows(new int[] {0, 1, 2, 3}, row -> keys[row])).containsExactly(2, 1, 3, 0);
    }
}
