package com.nivaro.velocity.testkit.history;

import static com.nivaro.velocity.testkit.history.ViolationKind.MINIMUM_POSITION;
import static com.nivaro.velocity.testkit.history.ViolationKind.POSITION_CONFLICT;
import static com.nivaro.velocity.testkit.history.ViolationKind.REAL_TIME_ORDER;
import static com.nivaro.velocity.testkit.history.ViolationKind.STALE_ANSWER;
import static com.nivaro.velocity.testkit.history.ViolationKind.UNVERIFIED;
import static com.nivaro.velocity.testkit.history.ViolationKind.WRONG_AGGREGATES;
import static com.nivaro.velocity.testkit.history.ViolationKind.WRONG_AS_OF;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AggregateCheckTest extends HistoryFixture {
    private static final int CARD = 0;
    private static final int OTHER_CARD = 1;

    /** A default-mode read of key 0, answered after 1 ms, which tests then modify. */
    private static final class Read {
        private final long sentMillis;
        private final long count;
        private final long spend;
        private Position position;
        private long asOfMillis;
        private long maxStalenessMillis;
        private long stalenessMillis;
        private boolean stale;
        private Position minimumPosition;

        Read(long sentMillis, long offset, long count, long spend) {
            this.sentMillis = sentMillis;
            this.position = createPosition(0, offset);
            this.asOfMillis = sentMillis;
            this.count = count;
            this.spend = spend;
        }

        Read withStaleness(long reportedMillis, long boundMillis) {
            stale = true;
            stalenessMillis = reportedMillis;
            maxStalenessMillis = boundMillis;
            return this;
        }

        Read withToken(int partition, long offset) {
            minimumPosition = createPosition(partition, offset);
            return this;
        }

        AggregateAnswer toAnswer() {
            return new AggregateAnswer(
                    CARD,
                    toNanos(sentMillis),
                    toNanos(sentMillis + 1),
                    maxStalenessMillis,
                    minimumPosition,
                    position,
                    ORIGIN_MILLIS + asOfMillis,
                    stale,
                    stalenessMillis,
                    count,
                    spend);
        }
    }

    @BeforeEach
    void appendEvents() {
        appendEvent(CARD, 10, 100, createPosition(0, 10));
        appendEvent(CARD, 20, 200, createPosition(0, 20));
        appendEvent(OTHER_CARD, 40, 300, createPosition(1, 7));
    }

    private void readCard(Read read) {
        history.addCardAnswer(read.toAnswer());
    }

    private void readMerchant(Read read, long firstSourceOffset, long secondSourceOffset) {
        history.addMerchantAnswer(read.toAnswer(), Map.of(0, firstSourceOffset, 1, secondSourceOffset));
    }

    @Test
    void acceptsEitherStateWhileAnAppendIsInFlight() {
        readCard(new Read(202, 19, 1, 10));
        readCard(new Read(202, 20, 2, 30));
        readMerchant(new Read(302, 5, 2, 30), 20, 0);
        readMerchant(new Read(302, 6, 3, 70), 20, 7);
        assertViolations();
    }

    @Test
    void acceptsExpiryExactlyAtTheLowerEdge() {
        readCard(new Read(1099, 20, 2, 30));
        readCard(new Read(1100, 20, 1, 20));
        readCard(new Read(1200, 20, 0, 0));
        assertViolations();
    }

    @ParameterizedTest
    @CsvSource({"400, 1, 20", "400, 3, 50", "400, 2, 31", "1099, 1, 20", "1100, 2, 30"})
    void reportsMissingDoubledAndWronglyExpiredEvents(long sentMillis, long count, long spend) {
        readCard(new Read(sentMillis, 20, count, spend));
        assertViolations(WRONG_AGGREGATES);
    }

    @Test
    void describesTheKeyThePositionAndBothValues() {
        readCard(new Read(400, 20, 3, 50));
        history.check();
        assertThat(history.getViolations().getExamples().getFirst().detail())
                .contains("card=card-0", "offset=20", "count=3, spend=50", "model has count=2, spend=30");
    }

    @Test
    void reportsRefusedEventThatIsCounted() {
        events.recordFailure(sendEvent(CARD, 5, 350), ErrorCode.NO_QUORUM);
        readCard(new Read(400, 21, 3, 35));
        assertViolations(WRONG_AGGREGATES);
    }

    @Test
    void countsAnUnknownOutcomeFromItsOriginalPosition() {
        int row = sendEvent(CARD, 5, 350);
        events.recordFailure(row, ErrorCode.OUTCOME_UNKNOWN);
        readCard(new Read(400, 21, 2, 30));
        readCard(new Read(500, 22, 3, 35));
        events.recordAcknowledgement(row, createPosition(0, 22), true, toNanos(9000));
        assertViolations();
    }

    @Test
    void reportsAnUnresolvedOutcomeInsteadOfWrongAggregates() {
        int row = sendEvent(CARD, 5, 350);
        events.recordFailure(row, ErrorCode.OUTCOME_UNKNOWN);
        events.recordFailure(row, ErrorCode.NO_QUORUM);
        readCard(new Read(500, 22, 3, 35));
        assertViolations(UNVERIFIED);
    }

    @Test
    void acceptsPartialAnswerThatNamesTheSourceOfAnOmittedEvent() {
        readWithoutSecondSource(new Read(400, 5, 2, 30).withStaleness(150, 0), 1);
        assertViolations();
    }

    @ParameterizedTest
    @CsvSource({"150, 0", "50, 1"})
    void reportsPartialAnswerThatNamesAnotherSourceOrUnderstatesItsStaleness(long stalenessMillis, int missingSource) {
        readWithoutSecondSource(new Read(400, 5, 2, 30).withStaleness(stalenessMillis, 0), missingSource);
        assertViolations(STALE_ANSWER);
    }

    @Test
    void reportsPartialAnswerThatIsNotLabelledStale() {
        readWithoutSecondSource(new Read(250, 5, 2, 30), 1);
        assertViolations(STALE_ANSWER);
    }

    @Test
    void reportsPartialAnswerThatOmitsItsToken() {
        readWithoutSecondSource(new Read(400, 5, 2, 30).withStaleness(150, 0).withToken(1, 7), 1);
        assertViolations(MINIMUM_POSITION);
    }

    private void readWithoutSecondSource(Read read, int missingSource) {
        history.addMerchantAnswer(read.toAnswer(), Map.of(0, 20L, 1, 0L), List.of(missingSource));
    }

    @Test
    void reportsRepeatedMerchantDelta() {
        readMerchant(new Read(400, 6, 4, 110), 20, 7);
        assertViolations(WRONG_AGGREGATES);
    }

    @Test
    void reportsUnlabelledStaleCardAnswer() {
        readCard(new Read(206, 19, 1, 10));
        assertViolations(STALE_ANSWER);
    }

    @Test
    void reportsUnlabelledStalePositionThatOmitsOnlyAnotherCard() {
        appendEvent(2, 1, 300, createPosition(0, 30));
        readCard(new Read(400, 20, 2, 30));
        assertViolations(STALE_ANSWER);
    }

    @Test
    void reportsUnlabelledStaleMerchantAnswer() {
        readMerchant(new Read(306, 5, 2, 30), 20, 0);
        assertViolations(STALE_ANSWER);
    }

    @Test
    void acceptsHonestStaleness() {
        readCard(new Read(255, 19, 1, 10).withStaleness(50, 50));
        readMerchant(new Read(355, 5, 2, 30).withStaleness(50, 100), 20, 0);
        assertViolations();
    }

    @ParameterizedTest
    @CsvSource({"19, 1, 10, 49, 100", "20, 2, 30, 101, 100", "20, 2, 30, 0, 0"})
    void reportsUnderstatedOrExcessiveStaleness(
            long offset, long count, long spend, long reportedMillis, long boundMillis) {
        readCard(new Read(255, offset, count, spend).withStaleness(reportedMillis, boundMillis));
        assertViolations(STALE_ANSWER);
    }

    @Test
    void reportsIgnoredCardToken() {
        readCard(new Read(210, 19, 1, 10).withStaleness(50, 100).withToken(0, 20));
        assertViolations(MINIMUM_POSITION);
    }

    @Test
    void reportsIgnoredMerchantToken() {
        readMerchant(new Read(310, 99, 2, 30).withStaleness(50, 100).withToken(1, 7), 20, 0);
        assertViolations(MINIMUM_POSITION);
    }

    @Test
    void reportsMerchantAnswerBeforeTheTokenOfAnotherMerchantAnswer() {
        readMerchant(new Read(400, 24, 3, 70).withStaleness(50, 100).withToken(0, 25), 20, 7);
        assertViolations(MINIMUM_POSITION);
    }

    @Test
    void acceptsTokenAfterTheLastEventOfTheMerchant() {
        readMerchant(new Read(400, 25, 3, 70).withStaleness(50, 100).withToken(0, 25), 20, 7);
        readMerchant(new Read(400, 25, 3, 70).withStaleness(50, 100).withToken(1, 9), 20, 7);
        assertViolations();
    }

    @Test
    void reportsPositionThatCoversALaterAppend() {
        readCard(new Read(150, 20, 2, 30));
        assertViolations(REAL_TIME_ORDER);
    }

    @Test
    void reportsAsOfFromAWrongClock() {
        Read read = new Read(400, 20, 0, 0);
        read.asOfMillis = 402 + MAX_CLOCK_SKEW_MILLIS;
        readCard(read);
        assertViolations(WRONG_AS_OF);
    }

    @Test
    void reportsCardThatTwoPartitionsAnswerFor() {
        readCard(new Read(400, 20, 2, 30));
        Read misroutedRead = new Read(400, 0, 0, 0);
        misroutedRead.position = createPosition(1, 7);
        readCard(misroutedRead);
        assertViolations(POSITION_CONFLICT, STALE_ANSWER);
    }

    @Test
    void reportsTwoMerchantStatesAtOnePosition() {
        readMerchant(new Read(302, 5, 2, 30), 20, 0);
        readMerchant(new Read(302, 5, 3, 70), 20, 7);
        assertViolations(POSITION_CONFLICT);
    }
}
