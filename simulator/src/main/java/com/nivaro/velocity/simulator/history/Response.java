package com.nivaro.velocity.simulator.history;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.FeedHistory;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A decoded response. */
public sealed interface Response {
    /** A response that names a position. */
    sealed interface Answer extends Response {
        Position position();
    }

    /** The answer to a read. */
    sealed interface ReadAnswer extends Answer {
        ReadHeader header();

        @Override
        default Position position() {
            return header().position();
        }
    }

    /** What every read answer starts with. */
    record ReadHeader(Position position, long asOf, boolean isStale, long stalenessMillis) {}

    /** The aggregates of a key: four plain counts and sums, then those of {@link FunctionModel}.
     *
     * @param isTimeUncertain whether even the totals are marked as incomplete, which only wrong clocks cause
     */
    record AggregateList(List<Long> totals, List<Optional<?>> functionValues, boolean isTimeUncertain) {
        public AggregateList(List<Long> totals, List<Optional<?>> functionValues) {
            this(totals, functionValues, false);
        }

        /** Returns whether every value is that of {@code expected} or is marked as incomplete. */
        public boolean matchesModel(AggregateList expected) {
            return totals.equals(expected.totals)
                    && functionValues.size() == expected.functionValues.size()
                    && IntStream.range(0, functionValues.size())
                            .allMatch(index -> isIncomplete(functionValues.get(index))
                                    || functionValues.get(index).equals(expected.functionValues.get(index)));
        }

        public boolean isComplete() {
            return isTimeUncertain || functionValues.stream().noneMatch(AggregateList::isIncomplete);
        }

        private static boolean isIncomplete(Optional<?> value) {
            return value.filter(AggregateValues.Incomplete.class::isInstance).isPresent();
        }
    }

    /** A response with aggregates. */
    interface HasAggregates {
        AggregateList aggregates();

        /** Returns the count and spend in the short window and then in the long one. */
        default List<Long> values() {
            return aggregates().totals();
        }
    }

    /** An error. */
    record Refusal(ErrorCode code, String message, int ownerNodeId) implements Response {}

    /** The empty answer to an operator command. */
    record Done() implements Response {}

    /** Answers a read of the feed; {@code timelines} count outcomes. */
    record FeedPage(List<Outcome> outcomes, FeedHistory history) implements Response {}

    /** One key of a feature set. */
    record KeyValues(ReadHeader header, AggregateList aggregates) {}

    /** The keys of a feature set. A missing one is null. */
    record Features(
            @Nullable KeyValues card,
            @Nullable KeyValues merchant,
            @Nullable KeyValues cardMerchant) {}

    /** Answers an append; {@code original} is where the event took effect. {@code features} is null unless it has asked for them. */
    record Appended(
            Position position,
            long asOf,
            boolean isDuplicate,
            Position original,
            AggregateList aggregates,
            @Nullable Features features)
            implements Answer, HasAggregates {}

    /** Answers an {@link Operation.ExpiringAppend} or an {@link Operation.Erase}. */
    record Stored(Position position, boolean isDuplicate) implements Answer {}

    /** Answers a bind; {@code isNew} if this attempt created the binding. */
    record Bound(Position position, boolean isNew) implements Answer {}

    /** A stored decision; {@code reason} is empty if it was approved. */
    record Outcome(Position position, long time, boolean isApproved, String reason, String decisionId, long refunded) {}

    /** Answers a refund. */
    record Decided(boolean isReplayed, Outcome outcome) implements Answer {
        @Override
        public Position position() {
            return outcome.position();
        }
    }

    /** Answers a read of aggregates; {@code sourceOffsets} is by partition, for a merchant. */
    record Aggregates(
            ReadHeader header, AggregateList aggregates, Map<Integer, Long> sourceOffsets, List<Integer> missingSources)
            implements ReadAnswer, HasAggregates {}

    /** Answers an {@link Operation.AccountWrite}. {@code state} is by field id, and {@code reason} is empty for an approval. */
    record AccountOutcome(Position position, long time, boolean isReplayed, String reason, Map<Integer, Object> state)
            implements Answer {}

    /** Answers an {@link Operation.AccountRead}. */
    record AccountValues(ReadHeader header, List<Optional<?>> values) implements Response {}

    /** Answers an {@link Operation.PaymentWrite}; {@code isReplayed} if an earlier attempt may have had the effect. */
    record PaymentEffect(PaymentResult.Effect effect, boolean isReplayed) implements Answer {
        @Override
        public Position position() {
            return effect.position();
        }
    }

    /** Answers an {@link Operation.PaymentRead}. */
    record PaymentValues(ReadHeader header, PaymentResult result) implements Answer {
        @Override
        public Position position() {
            return header.position();
        }
    }

    /** A charge as a replica stores it. */
    record StoredEvent(long time, Position position, String merchant, long amount, long refunded) {}

    /** Answers a read of an event. */
    record EventLookup(ReadHeader header, @Nullable StoredEvent event) implements ReadAnswer {}
}
