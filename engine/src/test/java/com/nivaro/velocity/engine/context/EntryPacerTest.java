package com.nivaro.velocity.engine.context;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EntryPacerTest {
    private static final long STEP_NANOS = 500_000;
    private static final int STEPS_PER_SECOND = 2000;

    private final EntryPacer pacer = new EntryPacer();

    @Test
    void delaysNoEntryBelowTheLimit() {
        assertThat(countEntries(2)).containsOnly(STEPS_PER_SECOND);
    }

    @Test
    void dividesTheLimitEquallyAmongBusyOwners() {
        for (int count : countEntries(16)) {
            // Within 10% of a sixteenth of the limit.
            assertThat(count).isBetween(281, 344);
        }
    }

    @Test
    void delaysNoEntryByMoreThanFourMilliseconds() {
        for (int count : countEntries(200)) {
            assertThat(count).isBetween(250, 255);
        }
    }

    /** Returns each owner's entries in one second, if all of them always have a command. */
    private int[] countEntries(int ownerCount) {
        int[] counts = new int[ownerCount];
        long[] nextNanos = new long[ownerCount];
        for (long nowNanos = 0; nowNanos < STEPS_PER_SECOND * STEP_NANOS; nowNanos += STEP_NANOS) {
            for (int owner = 0; owner < ownerCount; owner++) {
                if (nowNanos >= nextNanos[owner]) {
                    nextNanos[owner] = pacer.recordEntry(nowNanos);
                    counts[owner]++;
                }
            }
        }
        return counts;
    }
}
