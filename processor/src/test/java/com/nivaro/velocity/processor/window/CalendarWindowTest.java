package com.nivaro.velocity.processor.window;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CalendarWindowTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            day of 23 hours,          DAYS,   America/New_York,    2026-03-08T05:00:00Z, 2026-03-09T04:00:00Z
            day of 25 hours,          DAYS,   America/New_York,    2026-11-01T04:00:00Z, 2026-11-02T05:00:00Z
            day without a midnight,   DAYS,   America/Sao_Paulo,   2018-11-04T03:00:00Z, 2018-11-05T02:00:00Z
            day with two midnights,   DAYS,   America/Havana,      2025-11-02T04:00:00Z, 2025-11-03T05:00:00Z
            previous date returns,    DAYS,   America/St_Johns,    2010-11-07T02:30:00Z, 2010-11-08T03:30:00Z
            day after a skipped date, DAYS,   Pacific/Apia,        2011-12-30T10:00:00Z, 2011-12-31T10:00:00Z
            shift of 30 minutes,      DAYS,   Australia/Lord_Howe, 2026-10-03T13:30:00Z, 2026-10-04T13:00:00Z
            week from Monday,         WEEKS,  Europe/Berlin,       2026-03-22T23:00:00Z, 2026-03-29T22:00:00Z
            month with a change,      MONTHS, Europe/Berlin,       2026-09-30T22:00:00Z, 2026-10-31T23:00:00Z
            leap February,            MONTHS, UTC,                 2028-02-01T00:00:00Z, 2028-03-01T00:00:00Z
            """)
    void coversExactlyThePeriod(String description, ChronoUnit unit, ZoneId zone, Instant start, Instant end) {
        long startTime = start.toEpochMilli();
        long endTime = end.toEpochMilli();
        for (long time = endTime - 1; time >= startTime; time -= 20 * 60_000) {
            assertThat(new CalendarWindow(unit, TimeZoneRules.copyFromJdk(zone)).getCutoff(time))
                    .as("%s at time=%s", description, time)
                    .isEqualTo(startTime - 1);
        }
        CalendarWindow window = new CalendarWindow(unit, TimeZoneRules.copyFromJdk(zone));
        assertThat(window.getBucketStart(startTime)).isEqualTo(startTime);
        assertThat(window.getExpiryTime(startTime)).isEqualTo(endTime);
        assertThat(window.getBucketStart(endTime)).isEqualTo(endTime);
        assertThat(window.getBucketStart(startTime - 1)).isLessThan(startTime);
    }
}
