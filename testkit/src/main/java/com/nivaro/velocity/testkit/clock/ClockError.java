package com.nivaro.velocity.testkit.clock;

import java.time.Duration;

/** How one clock is wrong: it steps by {@code step}, and then runs at {@code rate}. A rate of 0 freezes it. */
public record ClockError(Duration step, double rate) {
    public static final ClockError NONE = new ClockError(Duration.ZERO, 1);

    static ClockError parseText(String text) {
        int separatorIndex = text.indexOf(' ');
        return new ClockError(
                Duration.parse(text.substring(0, separatorIndex)),
                Double.parseDouble(text.substring(separatorIndex + 1)));
    }

    @Override
    public String toString() {
        return step + " " + rate;
    }
}
