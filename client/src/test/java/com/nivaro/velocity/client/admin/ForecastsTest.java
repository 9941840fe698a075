package com.nivaro.velocity.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ForecastsTest {
    @Test
    void describesEachForecastAndReportsNoProblem() {
        NodeConditions conditions = new NodeConditions(
                2,
                Map.of(
                        NodeConditions.MEMORY_EXHAUSTION_SECONDS,
                        600L,
                        NodeConditions.DISK_EXHAUSTION_SECONDS,
                        36_000L));

        assertThat(conditions.listForecasts())
                .containsExactly(
                        "node 2 will reach its disk reserve in about 10 h, at the last hour's rate",
                        "node 2 will reach its memory_budget in about 10 min, at the last hour's rate");
        assertThat(conditions.listOwnProblems()).isEmpty();
        assertThat(new NodeConditions(2, Map.of()).listForecasts()).isEmpty();
    }
}
