package com.nivaro.velocity.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cut is at 150 ms. Events 0 to 2 are acknowledged at 105, 205 and 305 ms, and event 3 has no answer. */
class HistoryPrefixTest extends HistoryFixture {
    @BeforeEach
    void appendEvents() {
        for (int row = 0; row < 3; row++) {
            appendEvent(0, 10, 100L * (row + 1), createPosition(0, row));
        }
        sendEvent(0, 10, 400);
    }

    @Test
    void acceptsEveryPrefixThatReachesTheCut() {
        assertThat(findViolations(0, null, null, null)).isEmpty();
        assertThat(findViolations(0, 1, null, null)).isEmpty();
        assertThat(findViolations(0, 1, 2, 3)).isEmpty();
    }

    @Test
    void reportsLossBeforeTheCut() {
        assertThat(findViolations(null, null, null, null)).containsExactly(ViolationKind.LOST_EVENT);
    }

    @Test
    void reportsGapInAPartition() {
        assertThat(findViolations(0, null, 2, null)).containsExactly(ViolationKind.LOST_EVENT);
    }

    @Test
    void reportsEventAtAnotherPosition() {
        assertThat(findViolations(0, 7, null, null)).containsExactly(ViolationKind.POSITION_CONFLICT);
    }

    @Test
    void reportsKeptEventThatWasRefused() {
        events.recordFailure(3, ErrorCode.NO_QUORUM);
        assertThat(findViolations(0, 1, 2, 3)).containsExactly(ViolationKind.REFUSED_WRITE_APPLIED);
    }

    @Test
    void acceptsAnAttemptOfAnEarlierEpochOnlyAfterAcceptedDataLoss() {
        events.recordAcknowledgement(3, new Position(0, 2, 100), /* repeated= */ false, toNanos(405));
        assertThat(findViolations(true, 0, 1, null, 5)).isEmpty();
        assertThat(findViolations(false, 0, 1, null, 5))
                .containsExactly(ViolationKind.POSITION_CONFLICT, ViolationKind.LOST_EVENT);
    }

    @Test
    void reportsAnAttemptOfAnEarlierEpochThatPrecedesAKeptWrite() {
        events.recordAcknowledgement(3, new Position(0, 2, 100), /* repeated= */ false, toNanos(405));
        assertThat(findViolations(true, 0, 1, 2, 1)).containsExactly(ViolationKind.POSITION_CONFLICT);
    }

    @Test
    void reportsAnAttemptOfAnEarlierEpochIfTheWriteWasAcknowledgedBeforeTheCut() {
        events.recordAcknowledgement(3, new Position(0, 2, 100), /* repeated= */ false, toNanos(140));
        assertThat(findViolations(true, 0, 1, 2, 5)).containsExactly(ViolationKind.LOST_EVENT);
    }

    @Test
    void reportsAnotherPositionOfTheSameEpochAfterAcceptedDataLoss() {
        assertThat(findViolations(true, 0, 7, null, null)).containsExactly(ViolationKind.POSITION_CONFLICT);
    }

    private List<ViolationKind> findViolations(@Nullable Integer... keptOffsets) {
        return findViolations(false, keptOffsets);
    }

    /** Takes the offset of epoch 1 at which each event is kept, or null if it is lost. */
    private List<ViolationKind> findViolations(boolean mayKeepUncommittedAttempts, @Nullable Integer... keptOffsets) {
        try (History copy = history.createEmptyCopy()) {
            HistoryPrefix prefix =
                    new HistoryPrefix(history, copy, keptOffsets.length, 0, toNanos(150), mayKeepUncommittedAttempts);
            for (int row = 0; row < keptOffsets.length; row++) {
                Integer offset = keptOffsets[row];
                StoredEvent stored = offset == null
                        ? null
                        : new StoredEvent(createPosition(0, offset), events.getTimeMillis(row), 10, "merchant-0", 0);
                prefix.recordEvent(row, stored, toNanos(1000));
            }
            prefix.checkPrefix();
            return copy.getViolations().getExamples().stream()
                    .map(Violation::kind)
                    .toList();
        }
    }
}
