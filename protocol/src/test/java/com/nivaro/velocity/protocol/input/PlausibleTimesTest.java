package com.nivaro.velocity.protocol.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlausibleTimesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "1931-05-06T07:08:09Z",
                "1970-01-01T00:00:00Z",
                "1970-01-21T00:00:00+05:45",
                "1976-06-03T00:00:00Z",
                "2026-11-02T09:30:00.125Z",
                "9999-12-31T23:59:59.999Z"
            })
    void acceptsDatesOfBirthAndExpiryAsTimestamps(String text) {
        assertThat(PlausibleTimes.isTimestamp(Instant.parse(text).toEpochMilli()))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            longs = {
                1_793_611_800L,
                1_793_611_800_000_000L,
                1_793_611_800_000_000_000L,
                202_611_020_930L,
                20_261_103_060_000L
            })
    void refusesOtherUnitsAndCompactDates(long number) {
        assertThat(PlausibleTimes.isTimestamp(number)).isFalse();
        assertThat(PlausibleTimes.isEventTime(number)).isFalse();
    }
}
