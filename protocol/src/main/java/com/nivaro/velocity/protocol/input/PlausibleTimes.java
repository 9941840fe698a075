package com.nivaro.velocity.protocol.input;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;

/**
 * Refuses the epoch milliseconds that result from another unit, or from a date without separators. No message contains
 * the value, because a shifted column can put a card number in its place.
 */
public final class PlausibleTimes {
    /** 1980-01-01. Read as milliseconds, epoch seconds are in 1970, and yyyyMMddHHmm and yyMMddHHmmss are in the 1970s. */
    private static final long MIN_EVENT_MILLIS = 315_532_800_000L;

    /** 2200-01-01. */
    private static final long MAX_EVENT_MILLIS = 7_258_118_400_000L;

    /** Two days after 9999-12-31, which stands for "never" in SQL, as does {@link Long#MAX_VALUE} in programs. */
    private static final long MAX_TIMESTAMP_MILLIS = 253_402_387_200_000L;

    /** The years 2001 to 2128 in epoch seconds. */
    private static final long MIN_SECONDS = 1_000_000_000L;

    private static final long MAX_SECONDS = 5_000_000_000L;

    /** Every time zone's midnight is a multiple of 15 minutes. */
    private static final long OFFSET_STEP_MILLIS = 900_000;

    private static final DateTimeFormatter COMPACT_FORMAT = DateTimeFormatter.ofPattern("uuuuMMddHHmmss", Locale.ROOT);

    private PlausibleTimes() {}

    /** Returns whether {@code millis} can be the time of an event. */
    public static boolean isEventTime(long millis) {
        return millis >= MIN_EVENT_MILLIS && millis < MAX_EVENT_MILLIS;
    }

    /** Returns whether {@code millis} can be a {@code timestamp}, which may be a date of birth or of expiry. */
    public static boolean isTimestamp(long millis) {
        if (millis > MAX_TIMESTAMP_MILLIS) {
            return millis == Long.MAX_VALUE;
        }
        return isEventTime(millis)
                || isLocalMidnight(millis)
                || !((millis >= MIN_SECONDS && millis < MAX_SECONDS) || isCompactTime(millis));
    }

    /** Returns whether a day can start at {@code millis} in some time zone. */
    public static boolean isLocalMidnight(long millis) {
        return millis % OFFSET_STEP_MILLIS == 0;
    }

    public static void requireEventTime(long millis) {
        if (!isEventTime(millis)) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "time is %s; it must be in epoch milliseconds, not in seconds or another unit"
                            .formatted(millis < MIN_EVENT_MILLIS ? "before 1980" : "after 2199"));
        }
    }

    public static void requireTimestamp(String label, long millis) {
        if (!isTimestamp(millis)) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    label + " must be in epoch milliseconds, but looks like another unit or like yyyyMMddHHmmss");
        }
    }

    /** Returns whether the digits of {@code number} are a valid yyyyMMddHHmm or yyyyMMddHHmmss. */
    public static boolean isCompactTime(long number) {
        String digits = Long.toString(number);
        try {
            return digits.matches("(19|20)[0-9]{10}([0-9]{2})?")
                    && COMPACT_FORMAT.parse((digits + "00").substring(0, 14)) != null;
        } catch (DateTimeParseException exception) {
            return false;
        }
    }
}
