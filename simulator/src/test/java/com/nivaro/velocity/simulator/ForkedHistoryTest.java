package com.nivaro.velocity.simulator;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ForkedHistoryTest {
    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("velocity.forkSeedCount", 20));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void refusesExactlyTheLostTokensAndDeliversEachOutcomeOnce(long seed) {
        try (ForkedHistoryRun run = new ForkedHistoryRun(seed)) {
            run.runForks();
        }
    }
}
