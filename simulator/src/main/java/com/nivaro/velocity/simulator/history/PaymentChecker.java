package com.nivaro.velocity.simulator.history;

import static com.nivaro.velocity.simulator.history.Invariant.ERASED_KEY_IS_HIDDEN;
import static com.nivaro.velocity.simulator.history.Invariant.P1_ONE_OUTCOME_PER_KEY;
import static com.nivaro.velocity.simulator.history.Invariant.P3_ACKNOWLEDGED_IS_STORED;
import static com.nivaro.velocity.simulator.history.Invariant.P3_EXACT_MERCHANT_VALUES;
import static com.nivaro.velocity.simulator.history.Invariant.P4_EXACT_VALUES_AT_POSITION;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.simulator.history.FeatureSetChecker.SeenOffsets;
import com.nivaro.velocity.simulator.history.Operation.PaymentRead;
import com.nivaro.velocity.simulator.history.Operation.PaymentWrite;
import com.nivaro.velocity.simulator.history.PaymentModel.Range;
import com.nivaro.velocity.simulator.history.PaymentModel.Write;
import com.nivaro.velocity.simulator.history.PaymentQuery.AggregateQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.BindingQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.EventQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.FeedQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.KeyName;
import com.nivaro.velocity.simulator.history.PaymentQuery.ListingQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.OutcomeQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.StateQuery;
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
import com.nivaro.velocity.simulator.history.Response.PaymentValues;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks each read of the stream {@code payments} against the {@link PaymentModel}, and each refusal with {@code erased}. */
final class PaymentChecker {
    private final PaymentModel model;
    private final SeenOffsets seenOffsets;
    private final boolean hasBackfills;

    PaymentChecker(PaymentModel model, SeenOffsets seenOffsets, boolean hasBackfills) {
        this.hasBackfills = hasBackfills;
        this.model = model;
        this.seenOffsets = seenOffsets;
    }

    void checkExchange(Exchange exchange) {
        String card = findCard(exchange.operation());
        switch (exchange.response()) {
            case Refusal refusal
            when refusal.code() == ErrorCode.ERASED && !(exchange.operation() instanceof Operation.Erase) ->
                Invariant.NO_UNEXPECTED_ERROR.check(
                        card != null && mayBeErased(card, exchange), "a key was not erased", exchange);
            case PaymentEffect _
            when card != null && exchange.operation() instanceof PaymentWrite(PaymentRequest request) ->
                ERASED_KEY_IS_HIDDEN.check(
                        request instanceof Erasure
                                || request instanceof PaymentRequest.Binding
                                || !followsErasure(card, exchange),
                        "a write of an erased card is answered",
                        exchange);
            case PaymentValues answer ->
                checkRead(((PaymentRead) exchange.operation()).query(), card, answer, exchange);
            default -> {}
        }
    }

    /** Returns the card whose erasure can refuse {@code operation}. */
    private static @Nullable String findCard(Operation operation) {
        return switch (operation) {
            case PaymentWrite(PaymentRequest request) -> request instanceof Erasure ? null : request.card();
            case PaymentRead(AggregateQuery query, Operation.Bounds _) ->
                query.keyName() == KeyName.MERCHANT ? null : query.values().getLast();
            case PaymentRead(PaymentQuery query, Operation.Bounds _) ->
                query instanceof BindingQuery || query instanceof FeedQuery ? null : query.getRoutingKey();
            default -> null;
        };
    }

    private boolean mayBeErased(String card, Exchange exchange) {
        return model.getErasure(card).startNanos() <= exchange.answeredNanos();
    }

    private boolean followsErasure(String card, Exchange exchange) {
        return model.getErasure(card).answeredNanos() < exchange.sentNanos();
    }

    private void checkRead(PaymentQuery query, @Nullable String card, PaymentValues answer, Exchange exchange) {
        if (query instanceof AggregateQuery read && read.keyName() != KeyName.CARD) {
            ERASED_KEY_IS_HIDDEN.check(
                    card == null || answer.header().isStale() || !followsErasure(card, exchange),
                    "a composite key with an erased card is served",
                    exchange);
            checkTotals(read, answer, exchange);
            return;
        }
        Position position = answer.position();
        long offset = position.offset();
        Invariant.P6_REAL_TIME_ORDER.check(
                offset >= getFreshOffset(position.partition(), answer, exchange),
                "a read misses a seen offset",
                exchange);
        // Only a stored outcome tells a replica the card of an idempotency key.
        ERASED_KEY_IS_HIDDEN.check(
                card == null
                        || offset < model.getErasure(card).maxOffset()
                        || answer.result().equals(new Outcomes(List.of(), 0)),
                "an erased card is served",
                exchange);
        switch (query) {
            case EventQuery(Charge charge) -> {
                List<Event> events = ((Events) answer.result()).events();
                events.forEach(event -> checkEvent(event, charge.card(), offset, exchange));
                checkPresence(charge.id(), offset, !events.isEmpty(), exchange);
            }
            case OutcomeQuery(Refund refund) -> {
                List<Outcome> outcomes = ((Outcomes) answer.result()).outcomes();
                outcomes.forEach(outcome -> checkOutcome(outcome, offset, exchange));
                checkPresence(refund.id(), offset, !outcomes.isEmpty(), exchange);
            }
            case BindingQuery(Refund refund) ->
                P1_ONE_OUTCOME_PER_KEY.check(
                        ((BindingPresence) answer.result()).isBound() || !model.isBoundAt(refund, offset),
                        "a binding is missing",
                        exchange);
            case StateQuery(String key) -> {
                Range expected = model.countApprovals(key, offset);
                P4_EXACT_VALUES_AT_POSITION.check(
                        expected.contains(((State) answer.result()).decisionCount()),
                        "wrong state",
                        exchange,
                        expected);
            }
            case AggregateQuery read -> checkTotals(read, answer, exchange);
            case ListingQuery listing -> checkListing(listing, (Events) answer.result(), offset, exchange);
            case FeedQuery feed -> checkFeed(feed, (Outcomes) answer.result(), position, exchange);
        }
    }

    private void checkPresence(int id, long offset, boolean isFound, Exchange exchange) {
        Write write = model.findWrite(id);
        P3_ACKNOWLEDGED_IS_STORED.check(
                isFound || write == null || !write.isKnownAt(offset), "a write is missing", exchange, id);
    }

    private void checkEvent(Event event, String card, long offset, Exchange exchange) {
        Write write = model.findWrite(event.id());
        P4_EXACT_VALUES_AT_POSITION.check(
                write != null
                        && write.request() instanceof Charge charge
                        && (write.effect() == null || write.effect().position().equals(event.position()))
                        && event.position().offset() <= offset
                        && charge.card().equals(card)
                        && charge.merchant().equals(event.merchant())
                        && charge.amount() == event.amount()
                        && charge.note().equals(event.note())
                        && model.sumRefunds(charge, offset).contains(event.refunded()),
                "wrong event",
                exchange,
                event);
    }

    private void checkOutcome(Outcome outcome, long offset, Exchange exchange) {
        Write write = model.findWrite(outcome.id());
        P1_ONE_OUTCOME_PER_KEY.check(
                write != null
                        && (write.effect() == null || write.effect().equals(outcome.effect()))
                        && outcome.effect().position().offset() <= offset,
                "wrong outcome",
                exchange,
                String.valueOf(write));
        ERASED_KEY_IS_HIDDEN.check(
                offset
                        < model.getErasure(
                                        Objects.requireNonNull(write).request().card())
                                .maxOffset(),
                "an outcome of an erased card is served",
                exchange,
                outcome);
    }

    /** A page has every event from its last one up to the previous page. The last page has all that remain. */
    private void checkListing(ListingQuery query, Events page, long offset, Exchange exchange) {
        long startOffset = query.endOffset();
        for (Event event : page.events()) {
            checkEvent(event, query.card(), offset, exchange);
            P4_EXACT_VALUES_AT_POSITION.check(
                    event.position().offset() < startOffset, "a listing repeats or reorders events", exchange);
            startOffset = event.position().offset();
        }
        Set<Integer> listedIds = page.events().stream().map(Event::id).collect(Collectors.toSet());
        for (Write write : model.listWrites(query.card())) {
            if (write.request() instanceof Charge
                    && write.isKnownAt(query.endOffset() - 1)
                    && (page.cursor().isEmpty() || !write.isKnownAt(startOffset))) {
                checkPresence(write.id(), offset, listedIds.contains(write.id()), exchange);
            }
        }
    }

    /** A page has every outcome from the previous page up to its last one, unless its card may be erased. */
    private void checkFeed(FeedQuery query, Outcomes page, Position position, Exchange exchange) {
        long lastOffset = query.lastOffset();
        for (Outcome outcome : page.outcomes()) {
            checkOutcome(outcome, position.offset(), exchange);
            P1_ONE_OUTCOME_PER_KEY.check(
                    outcome.effect().position().offset() > lastOffset, "the feed repeats an outcome", exchange);
            lastOffset = outcome.effect().position().offset();
        }
        long endOffset = page.outcomes().isEmpty() && page.erasedCount() == 0 ? position.offset() : lastOffset;
        Set<Integer> listedIds = page.outcomes().stream().map(Outcome::id).collect(Collectors.toSet());
        for (Write write : model.listWrites()) {
            Effect effect = write.effect();
            if (effect != null
                    && effect.position().partition() == position.partition()
                    && effect.position().offset() > query.lastOffset()
                    && write.hasOutcome()
                    && !mayBeErased(write.request().card(), exchange)) {
                checkPresence(write.id(), endOffset, listedIds.contains(write.id()), exchange);
            }
        }
    }

    /** A secondary key keeps what it has counted of an erased card, but a backfill omits it. */
    private void checkTotals(AggregateQuery query, PaymentValues answer, Exchange exchange) {
        Totals totals = (Totals) answer.result();
        long[] minTotals = new long[2];
        long[] maxTotals = new long[2];
        for (Write write : model.listWrites()) {
            Charge charge = write.request() instanceof Refund refund ? refund.charge() : (Charge) write.request();
            Effect effect = write.effect();
            if (!query.keyName().listValues(charge).equals(query.values())
                    || (effect != null && !effect.reason().isEmpty())) {
                continue;
            }
            int index = write.request() instanceof Refund ? 1 : 0;
            long weight = write.request() instanceof Refund refund ? refund.amount() : 1;
            if (effect == null) {
                maxTotals[index] += weight;
                continue;
            }
            int source = effect.position().partition();
            long offset = query.keyName() == KeyName.CARD
                    ? answer.position().offset()
                    : totals.sourceOffsets().getOrDefault(source, 0L);
            boolean mayBeOmitted =
                    hasBackfills && query.keyName() != KeyName.CARD && mayBeErased(charge.card(), exchange);
            if (write.isKnownAt(Math.max(offset, getFreshOffset(source, answer, exchange))) && !mayBeOmitted) {
                minTotals[index] += weight;
            }
            maxTotals[index] += write.isKnownAt(offset) ? weight : 0;
        }
        Invariant invariant = query.keyName() == KeyName.CARD ? P4_EXACT_VALUES_AT_POSITION : P3_EXACT_MERCHANT_VALUES;
        checkTotal(invariant, totals.count(), new Range(minTotals[0], maxTotals[0]), exchange);
        checkTotal(invariant, totals.refunded(), new Range(minTotals[1], maxTotals[1]), exchange);
    }

    private static void checkTotal(Invariant invariant, Total total, Range expected, Exchange exchange) {
        invariant.check(!total.isComplete() || expected.contains(total.value()), "wrong total", exchange, expected);
    }

    /** Returns the offset of {@code partition} that {@code answer} must reflect, unless it is labelled as stale. */
    private long getFreshOffset(int partition, PaymentValues answer, Exchange exchange) {
        return answer.header().isStale() ? 0 : seenOffsets.getSeenOffset(partition, exchange.sentNanos());
    }
}
