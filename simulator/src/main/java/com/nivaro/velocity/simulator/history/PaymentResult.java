package com.nivaro.velocity.simulator.history;

import com.nivaro.velocity.protocol.Position;
import java.util.List;
import java.util.Map;

/** What a {@link PaymentQuery} returns after the header of its answer. */
public sealed interface PaymentResult {
    /** What a write has done. A write without a decision has an empty reason, and 0 for both values. */
    record Effect(Position position, String reason, long refunded, long decisionCount) {
        Effect(Position position) {
            this(position, "", 0, 0);
        }
    }

    /** The outcome of the refund or the guarded charge with {@code id}. */
    record Outcome(int id, Effect effect) {}

    /** A charge with its current value of {@code refunded}. */
    record Event(int id, Position position, String merchant, long amount, String note, long refunded) {}

    /** A page of a listing, or at most one event of a lookup. {@code cursor} is empty unless a page follows. */
    record Events(List<Event> events, String cursor) implements PaymentResult {}

    /** A page of the feed, which has passed {@code erasedCount} further outcomes, or at most one outcome of a lookup. */
    record Outcomes(List<Outcome> outcomes, long erasedCount) implements PaymentResult {}

    /** The lifetime aggregates of a key. {@code sourceOffsets} is by partition, for a secondary key. */
    record Totals(Total count, Total refunded, Map<Integer, Long> sourceOffsets) implements PaymentResult {}

    /** The value of one aggregate. */
    record Total(long value, boolean isComplete) {}

    /** The state of a card. */
    record State(long decisionCount) implements PaymentResult {}

    /** The result of a {@link PaymentQuery.BindingQuery}. */
    record BindingPresence(boolean isBound) implements PaymentResult {}
}
