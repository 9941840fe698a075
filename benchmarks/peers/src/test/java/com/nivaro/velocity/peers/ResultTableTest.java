package com.nivaro.velocity.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ResultTableTest {
    private static StepResult createResult(int round, double rate, boolean limitHeld, long wrongAnswerCount) {
        return new StepResult(
                SystemName.VALKEY,
                round,
                rate,
                new StepResult.Traffic(rate - 1, 5.25, 9.5, 18.75, 1000, wrongAnswerCount, limitHeld, false),
                new ResourceMeter.Usage(4.5, 1.25, 0.5, 12_000));
    }

    @Test
    void csvRowHasEveryColumnAndParsesToTheSameResult() {
        StepResult result = createResult(2, 50_000, true, 3);

        assertThat(StepResult.parseCsvRow(result.formatCsvRow())).isEqualTo(result);
        assertThat(result.formatCsvRow().split(",")).hasSameSizeAs(StepResult.CSV_HEADER.split(","));
    }

    @Test
    void sustainedRateIsTheHighestOfItsRoundWithinTheLimitAndWithoutWrongAnswers() {
        List<StepResult> results = List.of(
                createResult(1, 10_000, false, 0),
                createResult(1, 20_000, true, 0),
                createResult(1, 30_000, true, 1),
                createResult(1, 40_000, false, 0),
                createResult(2, 10_000, false, 0));

        assertThat(ResultTable.formatResults(results, List.of(SystemName.VALKEY), 2))
                .endsWith("sustained rate of valkey: 20000, 0\n");
    }
}
