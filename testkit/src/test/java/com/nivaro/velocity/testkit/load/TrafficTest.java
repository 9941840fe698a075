package com.nivaro.velocity.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.Transaction;
import com.nivaro.velocity.testkit.workload.TransactionSource;
import com.nivaro.velocity.testkit.workload.Workload;
import com.nivaro.velocity.testkit.workload.ZipfDistribution;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficTest {
    private static final Workload PEAK = Workload.load(null, Map.of());

    private final KeySpace keys = new KeySpace(PEAK, 0, 1);
    private final KeySpace otherRunKeys = new KeySpace(PEAK, 0, 2);

    private static List<Transaction> createTransactions(Workload workload, int count) {
        return LongStream.range(0, count)
                .mapToObj(new TransactionSource(workload)::createTransaction)
                .toList();
    }

    private static long countMatches(List<Transaction> transactions, Predicate<Transaction> condition) {
        return transactions.stream().filter(condition).count();
    }

    @Test
    void generatesOneSecondOfPeakTraffic() {
        List<Transaction> second = createTransactions(PEAK, 250_000);
        assertThat(countMatches(second, item -> item.merchant() == 0)).isCloseTo(12_500, withinPercentage(3));
        assertThat(countMatches(second, item -> item.card() == 40_000_001)).isCloseTo(500, withinPercentage(15));
        assertThat(countMatches(second, item -> item.card() < 400_000)).isCloseTo(62_000, withinPercentage(3));
        assertThat(countMatches(second, item -> item.amount() < 2500)).isCloseTo(125_000, withinPercentage(1));
    }

    @Test
    void limitsBurstsAtALowRateAndMovesThemToAnotherCard() {
        List<Transaction> transactions = createTransactions(Workload.load(null, Map.of("rate", "1000")), 20_000);
        assertThat(countMatches(transactions, item -> item.card() == 40_000_000))
                .isCloseTo(2500, withinPercentage(6));
        assertThat(countMatches(transactions, item -> item.card() == 40_000_001 && item.index() >= 10_000))
                .isCloseTo(2500, withinPercentage(6));
    }

    @Test
    void repeatsTheTrafficOfASeed() {
        assertThat(createTransactions(PEAK, 100))
                .isEqualTo(createTransactions(PEAK, 100))
                .isNotEqualTo(createTransactions(Workload.load(null, Map.of("seed", "2")), 100));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.7, 1, 1.5})
    void drawsRanksInZipfProportion(double exponent) {
        ZipfDistribution distribution = new ZipfDistribution(100, exponent);
        int[] countByRank = new int[100];
        IntStream.rangeClosed(0, 200_000).forEach(step -> countByRank[distribution.findRank(step / 200_000.0)]++);
        assertThat((double) countByRank[4] / countByRank[99]).isCloseTo(Math.pow(20, exponent), withinPercentage(2));
    }

    @Test
    void givesEachRunItsOwnIdsAndVerifiedKeys() {
        assertThat(keys.getEventId(5)).isEqualTo(keys.getEventId(5)).isNotEqualTo(otherRunKeys.getEventId(5));
        assertThat(keys.getMerchantId(0)).isNotEqualTo(otherRunKeys.getMerchantId(0));
        assertThat(keys.getCardNumber(0)).matches("[0-9]{16}").isNotEqualTo(otherRunKeys.getCardNumber(0));
        assertThat(keys.getCardNumber(40_000_001)).isNotEqualTo(otherRunKeys.getCardNumber(40_000_001));
        assertThat(keys.getCardNumber(1)).matches("[0-9]{16}").isEqualTo(otherRunKeys.getCardNumber(1));
    }

    @Test
    void recognizesOnlyTheIdempotencyKeysOfItsOwnRun() {
        for (int row : List.of(0, 1, 123_456, Integer.MAX_VALUE)) {
            assertThat(keys.findRefundRow(keys.getIdempotencyKey(row))).isEqualTo(row);
            assertThat(keys.findRefundRow(otherRunKeys.getIdempotencyKey(row))).isEqualTo(KeySpace.NO_ROW);
        }
        assertThat(keys.findRefundRow("refund-1")).isEqualTo(KeySpace.NO_ROW);
    }

    @Test
    void ordersIdsByTimeOnRequest() {
        Workload workload = Workload.load(null, Map.of("time_ordered_ids", "true", "rate", "500"));
        KeySpace orderedKeys = new KeySpace(workload, 1_800_000_000_000L, 1);
        assertThat(LongStream.range(0, 1000).mapToObj(orderedKeys::getEventId)).isSorted();
        assertThat(UUID.fromString(orderedKeys.getEventId(0)).version()).isEqualTo(7);
        assertThat(UUID.fromString(keys.getEventId(0)).version()).isEqualTo(4);
    }
}
