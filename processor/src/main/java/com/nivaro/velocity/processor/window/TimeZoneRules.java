package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of a time zone, as they were known when a schema was compiled. The JDK then contributes only calendar
 * arithmetic, and none of its time zone data. Immutable.
 *
 * <p>The rules are a list of numbers, with times and offsets in seconds: the initial offset; the number of transitions;
 * for each the time since the previous one and the new offset; and for each yearly rule that applies after the last
 * transition its month, its day of the month, its day of the week or 0, its time of day, the clock of that time (0 UTC,
 * 1 wall, 2 standard), and the standard, previous and new offsets.
 */
public final class TimeZoneRules {
    private static final int SECONDS_PER_DAY = 86_400;
    private static final List<TimeDefinition> CLOCKS =
            List.of(TimeDefinition.UTC, TimeDefinition.WALL, TimeDefinition.STANDARD);

    /** No cluster has an earlier log time, so corrections to earlier history change no window. */
    private static final Instant COMPARISON_START = Instant.parse("2025-01-01T00:00:00Z");

    /** After the last listed transition of any zone, by more than the 28 years in which yearly rules repeat. */
    private static final Instant COMPARISON_END = Instant.parse("2150-01-01T00:00:00Z");

    private final String name;
    private final List<Long> numbers;
    private final ZoneRules rules;

    /** Throws {@link MalformedDataException} if {@code numbers} are not valid rules. */
    public TimeZoneRules(String name, List<Long> numbers) {
        this.name = name;
        this.numbers = List.copyOf(numbers);
        try {
            rules = decodeRules(numbers.iterator());
        } catch (DateTimeException
                | ArithmeticException
                | IllegalArgumentException
                | IndexOutOfBoundsException
                | NoSuchElementException exception) {
            throw new MalformedDataException("invalid rules of time zone %s: %s".formatted(name, exception));
        }
    }

    /** Copies this JDK's rules from 1970 on. Event times are never negative. */
    public static TimeZoneRules copyFromJdk(ZoneId zone) {
        ZoneRules rules = zone.getRules();
        List<ZoneOffsetTransition> transitions = rules.getTransitions().stream()
                .filter(transition -> transition.toEpochSecond() > 0)
                .toList();
        List<Long> numbers =
                new ArrayList<>(List.of(getSeconds(rules.getOffset(Instant.EPOCH)), (long) transitions.size()));
        long previousSeconds = 0;
        for (ZoneOffsetTransition transition : transitions) {
            numbers.add(transition.toEpochSecond() - previousSeconds);
            numbers.add(getSeconds(transition.getOffsetAfter()));
            previousSeconds = transition.toEpochSecond();
        }
        rules.getTransitionRules().forEach(rule -> numbers.addAll(encodeYearlyRule(rule)));
        return new TimeZoneRules(zone.getId(), numbers);
    }

    public static TimeZoneRules read(ByteReader reader) {
        return new TimeZoneRules(reader.readString(), reader.readList(ByteReader::readSignedVarLong));
    }

    public void write(ByteWriter writer) {
        writer.writeString(name).writeList(numbers, (number, out) -> out.writeSignedVarLong(number));
    }

    public String getName() {
        return name;
    }

    /** Returns whether the two zones have the same offset at every log time. */
    public boolean hasSameOffsets(TimeZoneRules other) {
        return numbers.equals(other.numbers)
                || (rules.getOffset(COMPARISON_START).equals(other.rules.getOffset(COMPARISON_START))
                        && listComparedTransitions().equals(other.listComparedTransitions()));
    }

    LocalDate getDate(long time) {
        Instant instant = Instant.ofEpochMilli(time);
        return LocalDate.ofInstant(instant, rules.getOffset(instant));
    }

    /** Returns the first instant of {@code date}, which follows the gap if the clocks skip midnight. */
    long getStartTime(LocalDate date) {
        LocalDateTime midnight = date.atStartOfDay();
        ZoneOffsetTransition transition = rules.getTransition(midnight);
        return transition != null && transition.isGap()
                ? transition.getInstant().toEpochMilli()
                : midnight.toInstant(rules.getOffset(midnight)).toEpochMilli();
    }

    /** Zones with different names have separate columns in stored window inputs, so they are not equal. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TimeZoneRules zone && name.equals(zone.name) && hasSameOffsets(zone);
    }

    @Override
    public int hashCode() {
        return name.hashCode();
    }

    @Override
    public String toString() {
        return name;
    }

    private List<ZoneOffsetTransition> listComparedTransitions() {
        return Stream.iterate(
                        rules.nextTransition(COMPARISON_START),
                        transition ->
                                transition != null && transition.getInstant().isBefore(COMPARISON_END),
                        transition -> rules.nextTransition(transition.getInstant()))
                .toList();
    }

    private static List<Long> encodeYearlyRule(ZoneOffsetTransitionRule rule) {
        return List.of(
                (long) rule.getMonth().getValue(),
                (long) rule.getDayOfMonthIndicator(),
                rule.getDayOfWeek() == null ? 0L : rule.getDayOfWeek().getValue(),
                (long)
                        (rule.isMidnightEndOfDay()
                                ? SECONDS_PER_DAY
                                : rule.getLocalTime().toSecondOfDay()),
                (long) CLOCKS.indexOf(rule.getTimeDefinition()),
                getSeconds(rule.getStandardOffset()),
                getSeconds(rule.getOffsetBefore()),
                getSeconds(rule.getOffsetAfter()));
    }

    private static ZoneRules decodeRules(Iterator<Long> numbers) {
        ZoneOffset initialOffset = readOffset(numbers);
        ZoneOffset offset = initialOffset;
        List<ZoneOffsetTransition> transitions = new ArrayList<>();
        long seconds = 0;
        for (long remainingCount = numbers.next(); remainingCount > 0; remainingCount--) {
            seconds += numbers.next();
            ZoneOffsetTransition transition = ZoneOffsetTransition.of(
                    LocalDateTime.ofEpochSecond(seconds, 0, offset), offset, readOffset(numbers));
            transitions.add(transition);
            offset = transition.getOffsetAfter();
        }
        List<ZoneOffsetTransitionRule> yearlyRules = new ArrayList<>();
        while (numbers.hasNext()) {
            yearlyRules.add(decodeYearlyRule(numbers));
        }
        return ZoneRules.of(initialOffset, initialOffset, List.of(), transitions, yearlyRules);
    }

    private static ZoneOffsetTransitionRule decodeYearlyRule(Iterator<Long> numbers) {
        Month month = Month.of(readNumber(numbers));
        int dayOfMonth = readNumber(numbers);
        int dayOfWeek = readNumber(numbers);
        int secondOfDay = readNumber(numbers);
        if (dayOfMonth > month.minLength()) {
            throw new IllegalArgumentException("%s has no day %s".formatted(month, dayOfMonth));
        }
        return ZoneOffsetTransitionRule.of(
                month,
                dayOfMonth,
                dayOfWeek == 0 ? null : DayOfWeek.of(dayOfWeek),
                LocalTime.ofSecondOfDay(secondOfDay % SECONDS_PER_DAY),
                secondOfDay == SECONDS_PER_DAY,
                CLOCKS.get(readNumber(numbers)),
                readOffset(numbers),
                readOffset(numbers),
                readOffset(numbers));
    }

    private static ZoneOffset readOffset(Iterator<Long> numbers) {
        return ZoneOffset.ofTotalSeconds(readNumber(numbers));
    }

    private static int readNumber(Iterator<Long> numbers) {
        return Math.toIntExact(numbers.next());
    }

    private static long getSeconds(ZoneOffset offset) {
        return offset.getTotalSeconds();
    }
}
