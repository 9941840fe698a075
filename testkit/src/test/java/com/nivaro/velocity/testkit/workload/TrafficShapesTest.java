package com.nivaro.velocity.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The files in {@code workloads/}. Those that need answers are run by {@code WorkloadShapesTest} in the module cli. */
class TrafficShapesTest {
    private static final long SECOND = 1_000_000_000;

    private static Workload loadShape(String name) {
        return Workload.load(
                Path.of("../workloads", name + ".yaml"),
                Map.of("rate", "20000", "ramp_up", "0s", "warmup", "0s", "duration", "10s", "timeout", "10m"));
    }

    /** The clock is past the end of the run, so nothing waits. */
    private static ArrivalProcess createArrivals(Workload workload) {
        return new ArrivalProcess(workload, new RunClock(System.nanoTime() - 20 * SECOND, 0), new SplittableRandom(1));
    }

    private static List<Long> listDueTimes(Workload workload) {
        List<Long> dueTimes = new ArrayList<>();
        createArrivals(workload).generateArrivals(workload.rate(), (dueNanos, _) -> dueTimes.add(dueNanos));
        return dueTimes;
    }

    private static Stream<Transaction> streamTransactions(Workload workload) {
        return LongStream.range(0, 100_000).mapToObj(new TransactionSource(workload)::createTransaction);
    }

    private static <T, K> Map<K, Long> countByKey(Stream<T> items, Function<T, K> key) {
        return items.collect(Collectors.groupingBy(key, Collectors.counting()));
    }

    @Test
    void rampsUpAndDown() {
        Workload workload = loadShape("ramps");
        List<Long> dueTimes = listDueTimes(workload);
        Map<Long, Long> countBySecond = countByKey(dueTimes.stream(), dueNanos -> dueNanos / SECOND);

        assertThat(countBySecond.get(0L)).isCloseTo(3_800, withinPercentage(5));
        assertThat(countBySecond.get(4L)).isCloseTo(18_200, withinPercentage(3));
        assertThat(countBySecond.get(9L)).isCloseTo(3_800, withinPercentage(5));
        assertThat(dueTimes.size() / 10.0).isCloseTo(workload.getMeanRate(), withinPercentage(1));
    }

    @Test
    void keepsTheRateInBatches() {
        List<Long> dueTimes = listDueTimes(loadShape("batches"));

        assertThat(countByKey(dueTimes.stream(), Function.identity()).values()).containsOnly(200L);
        assertThat(dueTimes.size()).isCloseTo(200_000, withinPercentage(10));
    }

    @Test
    void dividesRequestsByTheWeightsOfTheZones() {
        ZoneWeights weights = loadShape("uneven-zones").parseZoneWeights();

        assertThat(countByKey(IntStream.range(0, 1000).boxed(), step -> weights.findZone((step + 0.5) / 1000, 3)))
                .isEqualTo(Map.of(0, 700L, 1, 200L, 2, 100L));
        assertThat(weights.findZone(0.99, 1)).isZero();
    }

    @Test
    void verifiesEachOfSeveralHotMerchants() {
        Workload workload = loadShape("hot-merchants");
        Map<Integer, Long> countByMerchant = countByKey(streamTransactions(workload), Transaction::merchant);

        for (int merchant = 0; merchant < 8; merchant++) {
            assertThat(countByMerchant.get(merchant)).isCloseTo(5000, withinPercentage(5));
            assertThat(new KeySpace(workload, 0, 1).isVerifiedMerchant(merchant))
                    .isTrue();
        }
        assertThat(countByMerchant.get(8)).isLessThan(500);
    }

    @Test
    void usesEachNewCardOnceAndInOneRun() {
        Workload workload = loadShape("new-cards");
        KeySpace keys = new KeySpace(workload, 0, 1);
        List<Integer> newCards = streamTransactions(workload)
                .map(Transaction::card)
                .filter(card -> card >= workload.cardCount() && !keys.isBurstCard(card))
                .toList();

        assertThat(newCards.size()).isCloseTo(50_000, withinPercentage(2));
        assertThat(Stream.of(keys, new KeySpace(workload, 0, 2))
                        .flatMap(run -> newCards.stream().map(run::getCardNumber))
                        .distinct()
                        .count())
                .isEqualTo(2L * newCards.size());
        assertThat(newCards.stream().filter(keys::isVerifiedCard).count()).isCloseTo(5000, withinPercentage(5));
    }

    @Test
    void sendsSomeEventsAfterTheyHaveLeftTheWindow() {
        Workload workload = loadShape("late-events");
        ArrivalProcess arrivals = createArrivals(workload);

        assertThat(LongStream.generate(() -> -arrivals.drawEventTimeMillis(0))
                        .limit(120_000)
                        .filter(ageMillis -> ageMillis > workload.window().toMillis())
                        .count())
                .isCloseTo(2000, withinPercentage(8));
    }

    @Test
    void formatsLongAndSequentialIds() {
        KeySpace longIds = new KeySpace(loadShape("long-ids"), 0, 1);
        assertThat(longIds.getEventId(5))
                .matches("[0-9a-f]{64}")
                .isEqualTo(longIds.getEventId(5))
                .isNotEqualTo(longIds.getEventId(6));

        KeySpace sequentialIds = new KeySpace(loadShape("sequential-ids"), 0, 1);
        assertThat(Long.parseLong(sequentialIds.getEventId(6)))
                .isEqualTo(Long.parseLong(sequentialIds.getEventId(5)) + 1);
        assertThat(sequentialIds.getEventId(5))
                .isNotEqualTo(new KeySpace(loadShape("sequential-ids"), 0, 2).getEventId(5));
    }

    @Test
    void addsARetentionToASchemaThatHasNone() throws IOException {
        String schema = PaymentsSchema.addRetention(
                Files.readString(Path.of("../examples/payments.yaml")), Duration.ofMinutes(6));

        assertThat(schema).contains("  transactions:\n    retention: 360s\n    fields:\n");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> PaymentsSchema.addRetention(schema, Duration.ofMinutes(1)));
    }
}
