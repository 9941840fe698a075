package com.nivaro.velocity.processor.window;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The current day, ISO week or month in a time zone. A period starts at the first instant of its first date. */
public final class CalendarWindow implements TimeWindow {
    private record Period(long startTime, long endTime) {}

    private final ChronoUnit unit;
    private final TimeZoneRules zone;

    /** The latest period used. Threads may overwrite each other's value, which is safe since it is immutable. */
    private Period cachedPeriod = new Period(0, 0);

    /** {@code unit} is days, weeks or months. */
    public CalendarWindow(ChronoUnit unit, TimeZoneRules zone) {
        this.unit = unit;
        this.zone = zone;
    }

    public ChronoUnit getUnit() {
        return unit;
    }

    public TimeZoneRules getZone() {
        return zone;
    }

    @Override
    public long getBucketStart(long time) {
        return getPeriod(time).startTime();
    }

    @Override
    public long getExpiryTime(long time) {
        return getPeriod(time).endTime();
    }

    @Override
    public boolean hasSameMeaning(TimeWindow other) {
        return other instanceof CalendarWindow window && unit == window.unit && zone.hasSameOffsets(window.zone);
    }

    @Override
    public long getTypicalLengthMillis() {
        return unit.getDuration().toMillis();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof CalendarWindow window && unit == window.unit && zone.equals(window.zone);
    }

    @Override
    public int hashCode() {
        return Objects.hash(unit, zone);
    }

    @Override
    public String toString() {
        return "Calendar[unit=%s, zone=%s]".formatted(unit, zone);
    }

    private Period getPeriod(long time) {
        Period period = cachedPeriod;
        if (time < period.startTime() || time >= period.endTime()) {
            period = findPeriod(time);
            cachedPeriod = period;
        }
        return period;
    }

    private Period findPeriod(long time) {
        LocalDate date = zone.getDate(time);
        LocalDate firstDate = switch (unit) {
            case WEEKS -> date.with(DayOfWeek.MONDAY);
            case MONTHS -> date.withDayOfMonth(1);
            default -> date;
        };
        // Where clocks go back across midnight, the previous date returns after the next period has started.
        while (zone.getStartTime(firstDate.plus(1, unit)) <= time) {
            firstDate = firstDate.plus(1, unit);
        }
        return new Period(zone.getStartTime(firstDate), zone.getStartTime(firstDate.plus(1, unit)));
    }
}
