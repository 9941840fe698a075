package com.nivaro.velocity.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.Position;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/** An empty history of two partitions. Tests give times in milliseconds since its origin. */
abstract class HistoryFixture {
    static final long ORIGIN_MILLIS = 1_800_000_000_000L;
    static final long WINDOW_MILLIS = 1000;
    static final long MAX_CLOCK_SKEW_MILLIS = 5000;
    static final int PARTITION_COUNT = 2;

    static final KeyNames NAMES = new KeyNames() {
        @Override
        public String getCardNumber(int card) {
            return "card-" + card;
        }

        @Override
        public String getMerchantId(int merchant) {
            return "merchant-" + merchant;
        }

        @Override
        public String getEventId(long eventIndex) {
            return "event-" + eventIndex;
        }

        @Override
        public String getIdempotencyKey(int refundRow) {
            return "refund-" + refundRow;
        }
    };

    final History history = new History(
            new HistoryOptions(PARTITION_COUNT, WINDOW_MILLIS, ORIGIN_MILLIS, MAX_CLOCK_SKEW_MILLIS), NAMES);
    final EventTable events = history.getEvents();
    final RefundTable refunds = history.getRefunds();

    @AfterEach
    void closeHistory() {
        history.close();
    }

    static long toNanos(long millis) {
        return millis * 1_000_000;
    }

    static Position createPosition(int partition, long offset) {
        return new Position(partition, 1, offset);
    }

    /** Adds an event of merchant 0 whose time is its send time. */
    int sendEvent(int card, int amount, long sentMillis) {
        return events.addEvent(events.getRowCount(), card, 0, amount, ORIGIN_MILLIS + sentMillis, toNanos(sentMillis));
    }

    /** Adds an event that is acknowledged 5 ms after it is sent. */
    int appendEvent(int card, int amount, long sentMillis, Position position) {
        int row = sendEvent(card, amount, sentMillis);
        events.recordAcknowledgement(row, position, false, toNanos(sentMillis + 5));
        return row;
    }

    void assertViolations(ViolationKind... expectedKinds) {
        history.check();
        assertThat(history.getViolations().getExamples())
                .extracting(Violation::kind)
                .as("%s", history.getViolations().getExamples())
                .hasSameElementsAs(List.of(expectedKinds));
    }
}
