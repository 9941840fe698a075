package com.nivaro.velocity.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FilterLoaderTest {
    /** The memory budget is 6,400, of which filters leave 800 free, in steps of 100. */
    @ParameterizedTest
    @CsvSource({
        "3200, 0, 3200",
        "3200, 2400, 3200",
        "3200, 2401, 3100",
        "3200, 5600, 0",
        "3200, 9000, 0",
        "9000, 0, 5600"
    })
    void givesWayToTheRestOfTheMemoryBudget(long filterBudgetBytes, long otherBytes, long expectedBytes) {
        assertThat(FilterLoader.computeBudget(filterBudgetBytes, 6_400, otherBytes))
                .isEqualTo(expectedBytes);
    }
}
