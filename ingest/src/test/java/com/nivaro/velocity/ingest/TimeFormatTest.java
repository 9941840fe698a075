package com.nivaro.velocity.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.ingest.TimeFormat.EpochUnit;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TimeFormatTest {
    @Property(seed = "1")
    void agreesWithTheStandardLibrary(
            @ForAll @LongRange(max = 99_999_999_999L) long epochSecond,
            @ForAll @IntRange(max = 999_999_999) int nanos,
            @ForAll @IntRange(min = -720, max = 840) int offsetMinutes) {
        Instant instant = Instant.ofEpochSecond(epochSecond, nanos);
        String text =
                instant.atOffset(ZoneOffset.ofTotalSeconds(60 * offsetMinutes)).toString();
        assertThat(TimeFormat.DEFAULTS.parseMillis("time", text)).isEqualTo(instant.toEpochMilli());
    }

    @ParameterizedTest
    @CsvSource({
        "1793611800000,,",
        "1793611800, S,",
        "1793611800.000, S,",
        "1793611800000000, US,",
        "1793611800000000999, NS,",
        "2026-11-02T09:30:00Z,,",
        "2026-11-02t09:30z,,",
        "2026-11-02T09:30:00.000000+00:00,,",
        "2026-11-02 10:30:00+01,,",
        "2026-11-02 04:30:00 -0500,, Asia/Tokyo",
        "2026-11-02 09:30:00 UTC,,",
        "2026-11-02 10:30:00,, Europe/Paris",
        "2026-11-02,, -09:30"
    })
    void parsesEveryFormOfOneInstant(String text, EpochUnit unit, ZoneId zone) {
        assertThat(new TimeFormat(unit, zone, List.of()).parseMillis("time", text))
                .isEqualTo(1_793_611_800_000L);
    }

    @ParameterizedTest
    @CsvSource({
        "1793611800,,, --time-unit s",
        "1793611800000000,,, --time-unit",
        "1793611800000, S,, --time-unit",
        "1793611800000, US,, --time-unit",
        "1793611800000, NS,, --time-unit",
        "1793611800, MS,, --time-unit",
        "202611020930,,, --time-format",
        "20261103060000,,, --time-format",
        "20261103000000,,, --time-format",
        "20261102, S,, --time-format",
        "46328,,, spreadsheet",
        "46328.3958,,, spreadsheet",
        "1.79361E+12,,, all its digits",
        "11/02/2026 09:30,,, ISO 8601",
        "2026-11-02T09,,, ISO 8601",
        "2026-11-02T9:30:00Z,,, ISO 8601",
        "2026-11-02 09:30:00 PM,, UTC, ISO 8601",
        "2026-02-30T09:30:00Z,,, ISO 8601",
        "2026-11-02T09:30:00,,, --time-zone",
        "2026-10-25T02:30:00,, Europe/Paris, clock change",
        "2026-09-06T00:00,, America/Santiago, clock change",
        "2011-12-30,, Pacific/Apia, clock change"
    })
    void refusesAnAmbiguousTime(String text, EpochUnit unit, ZoneId zone, String expectedMessage) {
        assertThatThrownBy(() -> new TimeFormat(unit, zone, List.of()).parseMillis("time", text))
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "2026-07-01 12:00 BST, Europe/London, +01:00",
        "2026-07-01 12:00 GMT, Europe/London, Z",
        "2026-07-01 12:00 IST, Asia/Kolkata, +05:30",
        "2026-07-01 12:00 IST, Europe/Dublin, +01:00",
        "2026-07-01 12:00 CST, Asia/Shanghai, +08:00",
        "2026-07-01 12:00 MST, America/Phoenix, -07:00",
        "2026-07-01 12:00 EST, America/Panama, -05:00",
        "2026-01-15 12:00 AEST, Australia/Brisbane, +10:00",
        "2026-11-01 01:30 PDT, America/Los_Angeles, -07:00",
        "2026-11-01 01:30 PST, America/Los_Angeles, -08:00",
        "2026-07-01 12:00 EDT, , -04:00",
        "2026-07-01 12:00 CEST, UTC, +02:00",
        "2026-07-01 12:00 UTC, , Z",
        "2026-07-01 12:00 +05:30, , +05:30",
        "2026-07-01 12:00 GMT+02:00, , +02:00",
        "2026-07-01 12:00 Asia/Tokyo, UTC, +09:00"
    })
    void readsAZoneNameAsTheOffsetThatItHasAtThatTime(String text, ZoneId zone, String expectedOffset) {
        assertThat(parseNamedTime(text, zone))
                .isEqualTo(OffsetDateTime.parse(text.substring(0, 16).replace(' ', 'T') + expectedOffset)
                        .toInstant()
                        .toEpochMilli());
    }

    @ParameterizedTest
    @CsvSource({
        "2026-07-01 12:00 BST,",
        "2026-07-01 12:00 IST, UTC",
        "2026-01-15 12:00 CST,",
        "2026-07-01 12:00 EST, America/New_York",
        "2026-07-01 12:00 CET,"
    })
    void refusesAZoneNameThatIsSharedOrOutOfSeason(String text, ZoneId zone) {
        assertThatThrownBy(() -> parseNamedTime(text, zone)).hasMessageContaining("zone name");
    }

    @ParameterizedTest
    @CsvSource({
        "+999999999-12-31 23:59 UTC,",
        "+999999999-12-31 23:59 EST,",
        "+999999999-12-31 23:59 PST, America/Los_Angeles"
    })
    void refusesAYearBeyondTheRangeOfEpochMilliseconds(String text, ZoneId zone) {
        assertThatThrownBy(() -> parseNamedTime(text, zone))
                .isInstanceOf(VelocityException.class)
                .hasMessageContaining("time is outside the range");
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {
                "zzzz, 2026-07-15, Australian Eastern Standard Time, America/New_York, +10:00",
                "vvvv, 2026-07-15, Australian Central Time, America/Chicago, +09:30",
                "vvvv, 2026-07-15, Central Time, America/Mexico_City, -06:00",
                "vvvv, 2026-07-15, Central Time, America/Chicago, -05:00",
                "vvvv, 2026-07-15, Pacific Time, , -07:00",
                "vvvv, 2026-01-15, Eastern Time, , -05:00",
                "zzzz, 2026-01-15, Mexican Pacific Standard Time, America/Los_Angeles, -07:00",
                "zzzz, 2026-07-15, British Summer Time, , +01:00",
                "zzzz, 2026-07-15, irish standard time, , +01:00",
                "zzzz, 2026-07-15, Myanmar Time, , +06:30",
                "[zzzz][z], 2026-07-15, EDT, , -04:00",
                "'not UTC zone' z, 2026-07-15, not UTC zone EDT, , -04:00"
            })
    void readsOnlyTheWholeZoneNameThatThePatternHasConsumed(
            String zonePattern, String date, String name, ZoneId zone, String expectedOffset) {
        TimeFormat format = new TimeFormat(null, zone, List.of(new TimePattern("yyyy-MM-dd HH:mm " + zonePattern)));
        assertThat(format.parseMillis("time", date + " 10:00 " + name))
                .isEqualTo(OffsetDateTime.parse(date + "T10:00" + expectedOffset)
                        .toInstant()
                        .toEpochMilli());
    }

    @ParameterizedTest
    @CsvSource({"2026-07-15, Central Time", "2026-07-15, Mountain Time", "2026-01-15, Australian Eastern Time"})
    void rejectsAGenericNameOfRegionsWithDifferentOffsets(String date, String name) {
        TimeFormat format = new TimeFormat(null, null, List.of(new TimePattern("yyyy-MM-dd HH:mm vvvv")));
        assertThatThrownBy(() -> format.parseMillis("time", date + " 10:00 " + name))
                .hasMessageContainingAll("several regions share", "--time-zone");
    }

    @ParameterizedTest
    @ValueSource(strings = {"America/New_York", "America/Chicago", "America/Los_Angeles", "Europe/Paris"})
    void readsTheFullNameOfEveryRegionInEachSeason(ZoneId defaultZone) {
        String pattern = "yyyy-MM-dd HH:mm zzzz";
        TimeFormat format = new TimeFormat(null, defaultZone, List.of(new TimePattern(pattern)));
        List<String> rejectedTexts = new ArrayList<>();
        for (String id : ZoneId.getAvailableZoneIds()) {
            for (int month : new int[] {1, 7}) {
                ZonedDateTime time = ZonedDateTime.of(2026, month, 15, 10, 0, 0, 0, ZoneId.of(id));
                String text = DateTimeFormatter.ofPattern(pattern, Locale.US).format(time);
                try {
                    assertThat(format.parseMillis("time", text))
                            .as("%s of %s", text, id)
                            .isEqualTo(time.toInstant().toEpochMilli());
                } catch (VelocityException _) {
                    rejectedTexts.add(text);
                }
            }
        }
        // Windows writes the name of standard time in summer too, so that name is ambiguous then.
        assertThat(rejectedTexts).allMatch(text -> text.endsWith("Standard Time"));
    }

    @ParameterizedTest
    @CsvSource({
        "2026-09-06, America/Santiago, 2026-09-06T04:00:00Z",
        "2026-11-01, America/Havana, 2026-11-01T04:00:00Z",
        "14/10/2001, America/Sao_Paulo, 2001-10-14T03:00:00Z"
    })
    void readsADateAsItsFirstInstantAlsoIfMidnightIsSkippedOrRepeated(String text, ZoneId zone, Instant expected) {
        assertThat(new TimeFormat(null, zone, List.of(new TimePattern("dd/MM/yyyy"))).parseMillis("time", text))
                .isEqualTo(expected.toEpochMilli());
    }

    private static long parseNamedTime(String text, ZoneId zone) {
        return new TimeFormat(null, zone, List.of(new TimePattern("yyyy-MM-dd HH:mm z"))).parseMillis("time", text);
    }
}
