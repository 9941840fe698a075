package com.nivaro.velocity.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class InputDelayTrackerTest {
    private static final long SECOND = 1_000_000_000;

    private long nowNanos;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final InputDelayTracker tracker = new InputDelayTracker(() -> nowNanos, tasks::add);

    @Test
    void chargesABacklogUntilAReadDrainsTheSocket() {
        assertThat(readAfterOneSecond(false)).isEqualTo(SECOND);
        assertThat(readAfterOneSecond(true)).isEqualTo(2 * SECOND);
        assertThat(readAfterOneSecond(true)).isZero();
    }

    @Test
    void forgetsAFullReadIfTheNextPollFindsNoInput() {
        readAfterOneSecond(false);
        runTasks();
        assertThat(readAfterOneSecond(true)).isZero();
    }

    @Test
    void chargesAFullReadOfASuspendedConnection() {
        tracker.recordReadEnd(false, true);
        runTasks();
        assertThat(readAfterOneSecond(true)).isEqualTo(SECOND);
    }

    @Test
    void chargesASuspensionIfTheNextPollFindsInput() {
        suspendForOneSecond();
        assertThat(readAfterOneSecond(false)).isEqualTo(2 * SECOND);
        tasks.remove().run();
        assertThat(readAfterOneSecond(true)).isEqualTo(3 * SECOND);
    }

    @Test
    void forgetsASuspensionIfTheNextPollFindsNoInput() {
        suspendForOneSecond();
        tasks.remove().run();
        assertThat(readAfterOneSecond(true)).isZero();
    }

    @Test
    void chargesAClosedWindowToInputThatFollowsAnEmptySocket() {
        suspendForOneSecond();
        tracker.recordClosedWindow();
        runTasks();
        nowNanos += SECOND / 10;
        tracker.recordInput();
        assertThat(tracker.getMaxDelayNanos(nowNanos)).isEqualTo(SECOND + SECOND / 10);
        tracker.recordReadEnd(true, false);
        assertThat(readAfterOneSecond(true)).isZero();
    }

    @Test
    void chargesNoBacklogToAWriteWithALaterSendTime() {
        readAfterOneSecond(false);
        tracker.setSendTime(2 * SECOND);
        assertThat(readAfterOneSecond(false)).isZero();
        assertThat(readAfterOneSecond(true)).isEqualTo(SECOND);
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private void suspendForOneSecond() {
        readAfterOneSecond(true);
        tracker.recordSuspension();
        nowNanos += SECOND;
        tracker.recordResumption();
        tasks.remove().run();
    }

    /** Returns the delay of the requests that are read. */
    private long readAfterOneSecond(boolean isSocketDrained) {
        nowNanos += SECOND;
        tracker.recordInput();
        tracker.recordReadEnd(isSocketDrained, false);
        return tracker.getMaxDelayNanos(nowNanos);
    }
}
