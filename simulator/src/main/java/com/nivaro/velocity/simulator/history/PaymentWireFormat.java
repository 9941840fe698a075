package com.nivaro.velocity.simulator.history;

import com.nivaro.velocity.protocol.FeedHistory;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.AppendAnswer;
import com.nivaro.velocity.protocol.frame.AppendBody;
import com.nivaro.velocity.protocol.frame.BindingAnswer;
import com.nivaro.velocity.protocol.frame.DecisionAnswer;
import com.nivaro.velocity.protocol.frame.DecisionRequestBody;
import com.nivaro.velocity.protocol.frame.EncodedOutcome;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import com.nivaro.velocity.simulator.history.PaymentQuery.AggregateQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.BindingQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.EventQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.FeedQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.ListingQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.OutcomeQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.StateQuery;
import com.nivaro.velocity.simulator.history.PaymentRequest.Binding;
import com.nivaro.velocity.simulator.history.PaymentRequest.Charge;
import com.nivaro.velocity.simulator.history.PaymentRequest.Erasure;
import com.nivaro.velocity.simulator.history.PaymentRequest.Refund;
import com.nivaro.velocity.simulator.history.PaymentResult.BindingPresence;
import com.nivaro.velocity.simulator.history.PaymentResult.Effect;
import com.nivaro.velocity.simulator.history.PaymentResult.Event;
import com.nivaro.velocity.simulator.history.PaymentResult.Events;
import com.nivaro.velocity.simulator.history.PaymentResult.Outcome;
import com.nivaro.velocity.simulator.history.PaymentResult.Outcomes;
import com.nivaro.velocity.simulator.history.PaymentResult.State;
import com.nivaro.velocity.simulator.history.PaymentResult.Total;
import com.nivaro.velocity.simulator.history.PaymentResult.Totals;
import com.nivaro.velocity.simulator.history.Response.PaymentEffect;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The part of {@link WireFormat} for the stream {@code payments}. */
final class PaymentWireFormat {
    private static final int STREAM = 4;
    private static final int AUTHORIZE = 0;
    private static final int REFUND = 1;
    private static final int MERCHANT_FIELD = 1;
    private static final int AMOUNT_FIELD = 2;
    private static final int NOTE_FIELD = 3;
    private static final int REFUNDED_FIELD = 4;
    private static final int NOTE_PARAMETER = 1;
    private static final int DECISION_COUNT_FIELD = 0;
    private static final int FLAG_LIST_SOURCES = 1;
    private static final int FEED_LIMIT = 24;

    private PaymentWireFormat() {}

    static FrameType getFrameType(PaymentRequest request) {
        return switch (request) {
            case Charge _ -> FrameType.APPEND;
            case Binding _ -> FrameType.BIND;
            case Refund _ -> FrameType.DECIDE;
            case Erasure _ -> FrameType.ERASE;
        };
    }

    static FrameType getFrameType(PaymentQuery query) {
        return switch (query) {
            case EventQuery _ -> FrameType.READ_EVENT;
            case OutcomeQuery _ -> FrameType.READ_OUTCOME;
            case BindingQuery _ -> FrameType.READ_BINDING;
            case StateQuery _ -> FrameType.READ_STATE;
            case AggregateQuery _ -> FrameType.READ_AGGREGATES;
            case ListingQuery _ -> FrameType.LIST_EVENTS;
            case FeedQuery _ -> FrameType.READ_OUTCOME_FEED;
        };
    }

    static void writeRequest(PaymentRequest request, ByteWriter writer) {
        switch (request) {
            case Charge charge -> {
                AppendBody.beginBody(writer, STREAM, AppendBody.NO_TIME, false, charge.isGuarded());
                PackedText.write(writeIdentity(charge.id(), writer), charge.card());
                AppendBody.writeTime(writer, AppendBody.NO_TIME);
                if (charge.isGuarded()) {
                    AppendBody.writeDecision(writer, AUTHORIZE, new ByteWriter());
                }
                PackedText.write(writer.writeVarLong(2L * MERCHANT_FIELD + 1), charge.merchant());
                writer.writeVarLong(2L * AMOUNT_FIELD).writeSignedVarLong(charge.amount());
                PackedText.write(writer.writeVarLong(2L * NOTE_FIELD + 1), charge.note());
            }
            case Binding(Refund refund) -> writeRequest(refund, writer);
            case Refund refund -> {
                DecisionRequestBody.beginBody(writer, STREAM, REFUND);
                PackedText.write(writeIdentity(refund.id(), writer), refund.card());
                writeIdentity(refund.charge().id(), DecisionRequestBody.beginEventId(writer, true));
                writer.writeVarLong(0).writeSignedVarLong(refund.amount());
                PackedText.write(writer.writeVarLong(2L * NOTE_PARAMETER + 1), refund.note());
            }
            case Erasure erasure -> PackedText.write(writer.writeVarLong(STREAM), erasure.card());
        }
    }

    static void writeQuery(PaymentQuery query, ByteWriter writer) {
        switch (query) {
            case EventQuery(Charge charge) ->
                PackedText.write(writeIdentity(charge.id(), writer.writeVarLong(STREAM)), charge.card());
            case OutcomeQuery(Refund refund) ->
                writeIdentity(refund.id(), writer).writeVarLong(STREAM);
            case BindingQuery(Refund refund) -> writeIdentity(refund.id(), writer);
            case StateQuery(String card) -> PackedText.write(writer.writeVarLong(STREAM), card);
            case AggregateQuery read -> {
                writer.writeVarLong(STREAM)
                        .writeVarLong(read.keyName().getIndex())
                        .writeByte(FLAG_LIST_SOURCES);
                read.values().forEach(value -> PackedText.write(writer, value));
            }
            case ListingQuery listing -> {
                PackedText.write(writer.writeVarLong(STREAM), listing.card());
                writer.writeVarLong(listing.limit()).writeSignedVarLong(0).writeSignedVarLong(Long.MAX_VALUE);
                writer.writeString(listing.cursor());
            }
            case FeedQuery feed ->
                writer.writeVarLong(STREAM)
                        .writeVarLong(feed.skipCount())
                        .writeVarLong(FEED_LIMIT)
                        .writeByte(RequestFlags.FEED_REPORTS_EXPIRY);
        }
    }

    static PaymentEffect readEffect(PaymentRequest request, int partition, ByteReader reader) {
        PaymentEffect answer = switch (request) {
            case Charge charge
            when !charge.isGuarded() -> {
                AppendAnswer appended = AppendAnswer.read(reader, partition);
                Position original = appended.originalPosition();
                yield new PaymentEffect(
                        new Effect(original == null ? appended.position() : original), original != null);
            }
            case Charge _, Refund _ -> {
                DecisionAnswer decided = DecisionAnswer.read(reader, partition);
                yield new PaymentEffect(convertOutcome(decided.outcome()).effect(), decided.isReplayed());
            }
            case Binding _ -> {
                BindingAnswer bound = BindingAnswer.read(reader, partition);
                yield new PaymentEffect(new Effect(bound.position()), !bound.isNew());
            }
            // The answer does not say whether this attempt has erased the card.
            case Erasure _ -> new PaymentEffect(new Effect(Position.read(reader, partition)), true);
        };
        reader.skipBytes(reader.getRemaining());
        return answer;
    }

    static PaymentResult readResult(PaymentQuery query, int partition, ByteReader reader) {
        PaymentResult result = switch (query) {
            case EventQuery(Charge charge) ->
                new Events(
                        reader.readBoolean()
                                ? List.of(createEvent(charge.id(), readEventPosition(partition, reader), reader))
                                : List.of(),
                        "");
            case OutcomeQuery _ ->
                new Outcomes(reader.readBoolean() ? List.of(readOutcome(partition, reader)) : List.of(), 0);
            case BindingQuery _ -> new BindingPresence(reader.readBoolean());
            case StateQuery _ -> new State(getNumber(WireFormat.readFields(reader), DECISION_COUNT_FIELD));
            case AggregateQuery _ -> {
                List<Total> totals = reader.readList(PaymentWireFormat::readTotal);
                yield new Totals(totals.get(0), totals.get(1), WireFormat.readSources(reader));
            }
            case ListingQuery _ -> readListing(partition, reader);
            case FeedQuery _ -> {
                List<Outcome> outcomes = reader.readList(in -> readOutcome(partition, in));
                long[] erasedCounts = new long[outcomes.size() + 1];
                FeedHistory.read(reader, Timeline.CURRENT_CLUSTER, erasedCounts);
                yield new Outcomes(outcomes, erasedCounts[outcomes.size()]);
            }
        };
        reader.skipBytes(reader.getRemaining());
        return result;
    }

    private static Events readListing(int partition, ByteReader reader) {
        PackedText.skip(reader);
        List<Event> events = new ArrayList<>();
        while (reader.readBoolean()) {
            int id = WireFormat.parseIdentity(PackedText.read(reader));
            Position position = readEventPosition(partition, reader);
            // No decision of the stream rejects an event.
            reader.readBoolean();
            events.add(createEvent(id, position, reader.readFrame(new ByteReader())));
            if (reader.readBoolean()) {
                EncodedOutcome.read(reader, partition);
            }
        }
        return new Events(events, reader.readString());
    }

    /** Skips the time of an event, and reads the position of its append. */
    private static Position readEventPosition(int partition, ByteReader reader) {
        reader.readVarLong();
        return Position.read(reader, partition);
    }

    private static Event createEvent(int id, Position position, ByteReader encodedFields) {
        Map<Integer, Object> fields = WireFormat.readFields(encodedFields);
        return new Event(
                id,
                position,
                (String) Objects.requireNonNull(fields.get(MERCHANT_FIELD)),
                getNumber(fields, AMOUNT_FIELD),
                (String) Objects.requireNonNull(fields.get(NOTE_FIELD)),
                getNumber(fields, REFUNDED_FIELD));
    }

    private static Outcome readOutcome(int partition, ByteReader reader) {
        return convertOutcome(EncodedOutcome.read(reader, partition));
    }

    private static Outcome convertOutcome(EncodedOutcome outcome) {
        DecisionRequestBody request = outcome.request();
        String identity = request.decisionIndex() == REFUND ? request.readIdempotencyKey() : request.readEventId();
        return new Outcome(
                WireFormat.parseIdentity(Objects.requireNonNull(identity)),
                new Effect(
                        outcome.position(),
                        outcome.reason(),
                        getNumber(WireFormat.readFields(outcome.eventValues()), REFUNDED_FIELD),
                        getNumber(WireFormat.readFields(outcome.state()), DECISION_COUNT_FIELD)));
    }

    private static Total readTotal(ByteReader reader) {
        Object value = Objects.requireNonNull(AggregateValues.read(reader));
        return value instanceof AggregateValues.Incomplete(Long partialValue)
                ? new Total(partialValue, false)
                : new Total((Long) value, true);
    }

    private static long getNumber(Map<Integer, Object> fields, int fieldId) {
        return (Long) fields.getOrDefault(fieldId, 0L);
    }

    private static ByteWriter writeIdentity(int id, ByteWriter writer) {
        PackedText.write(writer, WireFormat.formatIdentity(id));
        return writer;
    }
}
