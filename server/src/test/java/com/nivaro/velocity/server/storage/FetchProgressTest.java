package com.nivaro.velocity.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FetchProgressTest {
    private static final long SECOND = 1_000_000_000;
    private static final long BYTES = FetchProgress.MIN_PROGRESS_BYTES;

    private final FetchProgress progress = new FetchProgress();

    @Test
    void waitsForTheSourceForAsLongAsTheCopyHasRun() {
        progress.recordFailure(1, BYTES, 0, 40 * SECOND);
        progress.recordFailure(1, BYTES, 50 * SECOND, 70 * SECOND);
        progress.recordFailure(1, 0, 80 * SECOND, 120 * SECOND);

        assertThat(progress.selectSource(2, false, 129 * SECOND)).isEqualTo(1);
        assertThat(progress.selectSource(2, false, 131 * SECOND)).isEqualTo(2);
    }

    @Test
    void leavesAShortCopySoonerIfWritesWaitForIt() {
        progress.recordFailure(1, BYTES, 0, 2 * SECOND);

        assertThat(progress.selectSource(2, false, 20 * SECOND)).isEqualTo(1);
        assertThat(progress.selectSource(2, true, 3 * SECOND)).isEqualTo(1);
        assertThat(progress.selectSource(2, true, 5 * SECOND)).isEqualTo(2);
    }

    @Test
    void keepsNoSourceThatHasSentLittleOrIsDamaged() {
        progress.recordFailure(1, BYTES - 1, 0, SECOND);
        assertThat(progress.selectSource(2, false, SECOND)).isEqualTo(2);

        progress.recordFailure(1, BYTES, 0, SECOND);
        progress.forgetSource();
        assertThat(progress.selectSource(2, false, SECOND)).isEqualTo(2);
    }
}
