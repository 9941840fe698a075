package com.nivaro.velocity.engine.context;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpBudgetTest {
    private static final long ENTRY_NANOS = 100_000;
    private static final int POLL_COUNT = 1000;

    private final CatchUpBudget budget = new CatchUpBudget();
    private long nowNanos;
    private boolean areVoters;

    @ParameterizedTest
    @ValueSource(ints = {1, 6, 48})
    void boundsEachPollAndGivesEveryReplicaTheSameShare(int replicaCount) {
        int[] entryCounts = new int[replicaCount];
        for (int index = 0; index < POLL_COUNT; index++) {
            assertThat(runPoll(entryCounts, 500_000)).isLessThanOrEqualTo(1_000_000);
        }

        var statistics = Arrays.stream(entryCounts).summaryStatistics();
        assertThat(statistics.getSum()).isGreaterThanOrEqualTo(5L * POLL_COUNT);
        assertThat(statistics.getMax() - statistics.getMin()).isLessThanOrEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(longs = {8_000_000, 30_000_000})
    void growsWithTheOtherWorkOfABusyShard(long otherNanos) {
        int[] entryCounts = new int[2];
        runPoll(entryCounts, otherNanos);

        assertThat(runPoll(entryCounts, otherNanos)).isEqualTo(otherNanos / 4);
    }

    @Test
    void givesVotersAsMuchTimeAsTheOtherWork() {
        areVoters = true;
        int[] entryCounts = new int[2];
        runPoll(entryCounts, 8_000_000);

        assertThat(runPoll(entryCounts, 8_000_000)).isEqualTo(8_000_000);
    }

    /** Returns the time that the endless backlogs have taken. */
    private long runPoll(int[] entryCounts, long otherNanos) {
        long startNanos = nowNanos;
        budget.beginPoll(nowNanos);
        for (int partition = 0; partition < entryCounts.length; partition++) {
            while (budget.tryBeginStep(partition, areVoters, nowNanos)) {
                nowNanos += ENTRY_NANOS;
                entryCounts[partition]++;
                budget.endStep(nowNanos);
            }
        }
        long spentNanos = nowNanos - startNanos;
        nowNanos += otherNanos;
        return spentNanos;
    }
}
