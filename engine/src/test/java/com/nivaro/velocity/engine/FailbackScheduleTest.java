package com.nivaro.velocity.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.FakeShardHost;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailbackScheduleTest {
    @ParameterizedTest
    @CsvSource({"0, 0", "2, 0", "3, 1100", "6, 1200", "27, 1900", "30, 1000"})
    void returnsOnePartitionAtOnceAndTheOthersAfterTheWarmUp(int partition, long expectedMillis) {
        assertThat(FailbackSchedule.computeOffsetNanos(FakeShardHost.createLayout(36), partition))
                .isEqualTo(TimeUnit.MILLISECONDS.toNanos(expectedMillis));
    }
}
