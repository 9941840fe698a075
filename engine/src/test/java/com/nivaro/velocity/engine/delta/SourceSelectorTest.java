package com.nivaro.velocity.engine.delta;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceSelectorTest {
    private static final long MILLISECOND = 1_000_000;

    private final SourceSelector selector = new SourceSelector();

    @Test
    void needsAFallbackOnlyWhileTheZonesReplicaIsOverdueOrUnwritable() {
        assertThat(selector.startRound(0, true)).isFalse();
        assertThat(selector.startRound(50 * MILLISECOND, true)).isFalse();
        assertThat(selector.startRound(51 * MILLISECOND, true)).isTrue();

        selector.recordAnswer(1, true, 51 * MILLISECOND, 52 * MILLISECOND);
        assertThat(selector.startRound(150 * MILLISECOND, true)).isFalse();
        assertThat(selector.startRound(151 * MILLISECOND, false)).isTrue();
    }

    @Test
    void keepsTheFirstFallbackThatAnswersUntilItIsOverdue() {
        selector.startRound(0, false);
        assertThat(listCandidates()).containsExactly(2, 3);

        selector.recordAnswer(3, false, 0, MILLISECOND);
        selector.recordAnswer(2, false, 0, 2 * MILLISECOND);
        selector.startRound(100 * MILLISECOND, false);
        assertThat(listCandidates()).containsExactly(3);

        selector.startRound(200 * MILLISECOND, false);
        assertThat(listCandidates()).containsExactly(2, 3);
    }

    @Test
    void countsALateAnswerAsReachableButKeepsTheFallback() {
        selector.startRound(0, true);
        assertThat(selector.isUnansweredSince(MILLISECOND)).isTrue();

        selector.recordAnswer(1, true, 0, 101 * MILLISECOND);
        assertThat(selector.isUnansweredSince(MILLISECOND)).isFalse();
        assertThat(selector.startRound(102 * MILLISECOND, true)).isTrue();
    }

    private int[] listCandidates() {
        return IntStream.of(2, 3).filter(selector::isFallbackCandidate).toArray();
    }
}
