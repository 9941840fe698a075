package com.nivaro.velocity.engine.context;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.Timelines;
import org.junit.jupiter.api.Test;

class AcceptedLossTrackerTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final AcceptedLossTracker tracker = new AcceptedLossTracker();

    @Test
    void suspectsBindingsAfterALossOrALongDelay() {
        tracker.recordReachedEpoch(0, 0);
        assertThat(tracker.hasRecordedLossSince(-SECOND_NANOS)).isFalse();
        assertThat(tracker.mayHaveLostBindings(SECOND_NANOS / 2)).isFalse();
        assertThat(tracker.mayHaveLostBindings(SECOND_NANOS)).isTrue();

        tracker.recordReachedEpoch(Timelines.EPOCHS_PER_TIMELINE, 0);
        assertThat(tracker.mayHaveLostBindings(0)).isTrue();
    }

    @Test
    void recordsTheTimeOfEachLossOnce() {
        for (long timeline = 1; timeline <= 2; timeline++) {
            long lossNanos = 10 * timeline * SECOND_NANOS;
            tracker.recordReachedEpoch(timeline * Timelines.EPOCHS_PER_TIMELINE, lossNanos);
            tracker.recordReachedEpoch(timeline * Timelines.EPOCHS_PER_TIMELINE, lossNanos + SECOND_NANOS);

            assertThat(tracker.hasRecordedLossSince(lossNanos)).isTrue();
            assertThat(tracker.hasRecordedLossSince(lossNanos + 1)).isFalse();
        }
    }
}
