package com.nivaro.velocity.processor.window;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeZoneRulesTest {
    private static final Instant END = Instant.parse("2100-01-01T00:00:00Z");

    @Test
    void storedRulesAgreeWithTheJdkAroundEveryTransitionOfEveryZone() {
        for (String name : ZoneId.getAvailableZoneIds()) {
            ZoneId zone = ZoneId.of(name);
            ByteWriter stored = new ByteWriter();
            TimeZoneRules.copyFromJdk(zone).write(stored);
            TimeZoneRules rules = TimeZoneRules.read(new ByteReader(stored.toByteArray()));
            Instant time = Instant.parse("1970-01-05T00:00:00Z");
            while (time.isBefore(END)) {
                LocalDate date = LocalDate.ofInstant(time, zone);
                assertThat(List.of(
                                rules.getDate(time.toEpochMilli()),
                                rules.getStartTime(date),
                                rules.getStartTime(date.plusDays(1))))
                        .as("%s at %s", name, time)
                        .isEqualTo(List.of(date, getStartTime(date, zone), getStartTime(date.plusDays(1), zone)));
                ZoneOffsetTransition next = zone.getRules().nextTransition(time);
                time = next == null ? END : next.getInstant();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "UTC, Etc/UTC, true",
        "UTC, +00:00, true",
        "UTC, Europe/London, false",
        "America/New_York, US/Eastern, true",
        "Asia/Kolkata, +05:30, true",
        "America/Phoenix, America/Denver, false"
    })
    void comparesZonesByTheirOffsets(ZoneId first, ZoneId second, boolean expected) {
        assertThat(TimeZoneRules.copyFromJdk(first).hasSameOffsets(TimeZoneRules.copyFromJdk(second)))
                .isEqualTo(expected);
    }

    private static long getStartTime(LocalDate date, ZoneId zone) {
        return date.atStartOfDay(zone).toInstant().toEpochMilli();
    }
}
