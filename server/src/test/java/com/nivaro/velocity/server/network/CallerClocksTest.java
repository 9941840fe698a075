package com.nivaro.velocity.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ClockDifferences;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CallerClocksTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    private long wallMillis = START_MILLIS;
    private final CallerClocks clocks = new CallerClocks(5_000, () -> Instant.ofEpochMilli(wallMillis));

    /** All values are seconds since the node last knew cluster time. The caller has read its clock at {@code earliest} or later. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "within the tolerance,                     5,  0,     0,     0,  0",
        "the caller is ahead,                      6,  0,     0,     0,  6",
        "the caller is behind,                    -6,  0,     0,     0, -6",
        "the frame has waited,                   -60, -60,    0,     0,  0",
        "the frame has waited and is behind,     -70, -60,    0,     0, -10",
        "the client was paused at its sample,      0, -60,    0,     0,  0",
        "the node was paused or is cut off,       60,  60,   60,    60,  0",
        "the monotonic clock has stopped,  60,  60,    0,    60,  0",
        "the wall clock has stopped,       60,  60,   60,     0,  0",
        "both clocks have stepped ahead,     0, 900,  900,   900,  0",
        "the node was suspended,                  60,  60,    0,     0, 60"
    })
    void findsOnlyADifferenceThatNoDelayExplains(
            String description, long caller, long earliest, long monotonic, long wall, long expected) {
        clocks.updateClusterTime(START_MILLIS, 0);
        wallMillis += wall * 1000;

        long differenceMillis = clocks.measureDifference(
                START_MILLIS + caller * 1000, earliest * NANOS_PER_SECOND, monotonic * NANOS_PER_SECOND);

        assertThat(differenceMillis).as(description).isEqualTo(expected * 1000);
    }

    @Test
    void reportsADifferenceForTenSeconds() {
        clocks.updateClusterTime(START_MILLIS, 0);
        clocks.measureDifference(START_MILLIS + 60_000, 0, 0);
        clocks.measureDifference(START_MILLIS, 0, 0);

        assertThat(listCounters(9)).containsEntry(ClockDifferences.COUNTER_NAME, 60_000L);
        assertThat(listCounters(10)).isEmpty();
    }

    private Map<String, Long> listCounters(long seconds) {
        Map<String, Long> counters = new HashMap<>();
        clocks.addCounters(counters, seconds * NANOS_PER_SECOND);
        return counters;
    }
}
