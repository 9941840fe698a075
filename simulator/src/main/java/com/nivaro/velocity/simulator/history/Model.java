package com.nivaro.velocity.simulator.history;

import static com.nivaro.velocity.simulator.history.Invariant.P1_ONE_EFFECT_PER_EVENT;
import static com.nivaro.velocity.simulator.history.Invariant.P1_ONE_OUTCOME_PER_KEY;
import static com.nivaro.velocity.simulator.history.Invariant.P1_REFUNDS_WITHIN_CHARGE;
import static com.nivaro.velocity.simulator.history.Invariant.P3_ACKNOWLEDGED_IS_STORED;
import static com.nivaro.velocity.simulator.history.Invariant.P4_ONE_HISTORY_PER_PARTITION;

import com.nivaro.velocity.checker.AnswerRules;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bind;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadEvent;
import com.nivaro.velocity.simulator.history.Operation.Refund;
import com.nivaro.velocity.simulator.history.Response.AggregateList;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Bound;
import com.nivaro.velocity.simulator.history.Response.Decided;
import com.nivaro.velocity.simulator.history.Response.EventLookup;
import com.nivaro.velocity.simulator.history.Response.Outcome;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import com.nivaro.velocity.simulator.history.Response.StoredEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What took effect, and where. It is derived from a complete history, in which every write was retried to a definite
 * outcome and every event was read at the end. Building it checks P1 and that nothing acknowledged was lost.
 */
final class Model {
    /** An event that took effect. */
    record Charge(Append append, Position position, long time) {}

    private record Decision(Refund refund, Outcome outcome) {}

    private final Map<Integer, Charge> chargesById = new TreeMap<>();
    private final Map<Integer, Decision> decisionsByKey = new TreeMap<>();
    private final Map<Integer, String> boundCardsByKey = new HashMap<>();

    Model(List<Exchange> exchanges, List<Append> submittedAppends) {
        collectCharges(exchanges, submittedAppends);
        Set<Integer> firstAnswers = new HashSet<>();
        for (Exchange exchange : exchanges) {
            switch (exchange.response()) {
                case Appended answer ->
                    checkAppend(
                            Objects.requireNonNull(exchange.operation().findAppend()), answer, firstAnswers, exchange);
                case Bound _ -> addBinding(((Bind) exchange.operation()).refund(), exchange);
                case Decided answer -> addDecision((Refund) exchange.operation(), answer, firstAnswers, exchange);
                default -> {}
            }
        }
        exchanges.forEach(this::checkConflict);
        decisionsByKey.values().forEach(this::checkDecision);
        checkDistinctPositions();
    }

    List<Charge> listCharges(Predicate<Append> filter) {
        return chargesById.values().stream()
                .filter(charge -> filter.test(charge.append()))
                .toList();
    }

    /** Returns the event as it was stored at {@code offset} of its partition, or null. */
    @Nullable
    StoredEvent findEvent(int id, long offset) {
        Charge charge = chargesById.get(id);
        if (charge == null || charge.position().offset() > offset) {
            return null;
        }
        long refunded = 0;
        for (Decision decision : decisionsByKey.values()) {
            Outcome outcome = decision.outcome();
            if (decision.refund().eventId() == id
                    && outcome.isApproved()
                    && outcome.position().offset() <= offset) {
                refunded += decision.refund().amount();
            }
        }
        Append append = charge.append();
        return new StoredEvent(charge.time(), charge.position(), append.merchant(), append.amount(), refunded);
    }

    /** Returns the offsets of {@code charge} and of its approved refunds. */
    LongStream streamEffectOffsets(Charge charge) {
        return LongStream.concat(
                LongStream.of(charge.position().offset()),
                decisionsByKey.values().stream()
                        .filter(decision ->
                                decision.refund().eventId() == charge.append().id()
                                        && decision.outcome().isApproved())
                        .mapToLong(decision -> decision.outcome().position().offset()));
    }

    /** Returns the sum of the approved refunds of {@code charge} up to {@code offset} of its partition. */
    long getRefunded(Charge charge, long offset) {
        return Objects.requireNonNull(findEvent(charge.append().id(), offset)).refunded();
    }

    /** Returns the aggregates of {@code charges}, with the refunds up to the given offset of each partition. */
    AggregateList computeValues(List<Charge> charges, Map<Integer, Long> offsets, long asOf, boolean isMerchant) {
        ToLongFunction<Charge> refundedAmounts = charge ->
                getRefunded(charge, offsets.getOrDefault(charge.position().partition(), 0L));
        return new AggregateList(
                computeTotals(charges, asOf), FunctionModel.computeValues(charges, refundedAmounts, asOf, isMerchant));
    }

    static List<Long> computeTotals(List<Charge> charges, long asOf) {
        List<Long> values = new ArrayList<>();
        for (long window : new long[] {SimulatedCluster.SHORT_WINDOW_MILLIS, SimulatedCluster.LONG_WINDOW_MILLIS}) {
            long count = 0;
            long spend = 0;
            for (Charge charge : charges) {
                if (charge.time() > asOf - window) {
                    count++;
                    spend += charge.append().amount();
                }
            }
            values.add(count);
            values.add(spend);
        }
        return values;
    }

    private void collectCharges(List<Exchange> exchanges, List<Append> submittedAppends) {
        Map<Integer, EventLookup> lastLookups = new HashMap<>();
        for (Exchange exchange : exchanges) {
            if (exchange.operation() instanceof ReadEvent read
                    && read.bounds().equals(Bounds.LINEARIZABLE)
                    && exchange.response() instanceof EventLookup lookup) {
                lastLookups.put(read.id(), lookup);
            }
        }
        for (Append append : submittedAppends) {
            StoredEvent event =
                    Objects.requireNonNull(lastLookups.get(append.id())).event();
            if (event != null
                    && event.merchant().equals(append.merchant())
                    && event.amount() == append.amount()
                    && (append.time() == Append.NO_TIME || event.time() == append.time())) {
                chargesById.put(append.id(), new Charge(append, event.position(), event.time()));
            }
        }
        lastLookups.forEach((id, lookup) -> P3_ACKNOWLEDGED_IS_STORED.check(
                lookup.event() == null || chargesById.containsKey(id),
                "a stored event was never submitted",
                id,
                lookup));
    }

    private void checkAppend(Append append, Appended answer, Set<Integer> firstAnswers, Exchange exchange) {
        Charge charge = chargesById.get(append.id());
        P3_ACKNOWLEDGED_IS_STORED.check(charge != null, "an acknowledged event is not stored at the end", exchange);
        Objects.requireNonNull(charge);
        P1_ONE_EFFECT_PER_EVENT.check(
                charge.append().equals(append)
                        && charge.position().equals(answer.original())
                        && (answer.isDuplicate() || firstAnswers.add(append.id())),
                "the event also took effect at another position or with another payload",
                exchange,
                charge);
    }

    private void addBinding(Refund refund, Exchange exchange) {
        String card = boundCardsByKey.computeIfAbsent(refund.idempotencyKey(), _ -> refund.card());
        P1_ONE_OUTCOME_PER_KEY.check(card.equals(refund.card()), "the key was bound to two cards", exchange, card);
    }

    private void addDecision(Refund refund, Decided answer, Set<Integer> firstAnswers, Exchange exchange) {
        Decision decision = new Decision(refund, answer.outcome());
        Decision first = decisionsByKey.computeIfAbsent(refund.idempotencyKey(), _ -> decision);
        P1_ONE_OUTCOME_PER_KEY.check(
                first.equals(decision) && (answer.isReplayed() || firstAnswers.add(refund.idempotencyKey())),
                "the key was decided twice",
                exchange,
                first);
    }

    private void checkConflict(Exchange exchange) {
        if (!(exchange.response() instanceof Refusal refusal) || refusal.code() != ErrorCode.IDENTITY_CONFLICT) {
            return;
        }
        Append append = exchange.operation().findAppend();
        if (append != null) {
            Charge charge = chargesById.get(append.id());
            P1_ONE_EFFECT_PER_EVENT.check(
                    charge != null && !charge.append().equals(append), "a conflict without another payload", exchange);
        } else if (exchange.operation() instanceof Refund refund) {
            Decision decision = decisionsByKey.get(refund.idempotencyKey());
            P1_ONE_OUTCOME_PER_KEY.check(
                    decision != null && !decision.refund().equals(refund),
                    "a conflict without the outcome of another payload",
                    exchange);
        } else if (exchange.operation() instanceof Bind(Refund refund)) {
            P1_ONE_OUTCOME_PER_KEY.check(
                    !boundCardsByKey
                            .getOrDefault(refund.idempotencyKey(), refund.card())
                            .equals(refund.card()),
                    "a conflict without another card",
                    exchange);
        } else {
            P1_ONE_EFFECT_PER_EVENT.check(
                    exchange.operation() instanceof Operation.ExpiringAppend, "a conflict without a write", exchange);
        }
    }

    private void checkDecision(Decision decision) {
        Outcome outcome = decision.outcome();
        long amount = decision.refund().amount();
        StoredEvent before =
                findEvent(decision.refund().eventId(), outcome.position().offset() - 1);
        boolean isExpected;
        if (before == null) {
            isExpected = !outcome.isApproved() && outcome.reason().equals("event_not_found");
        } else if (!AnswerRules.isRefundable(before.amount(), before.refunded(), amount)) {
            isExpected = !outcome.isApproved() && outcome.reason().equals("exceeds_refundable_amount");
        } else {
            isExpected = outcome.isApproved() && outcome.refunded() == before.refunded() + amount;
        }
        P1_REFUNDS_WITHIN_CHARGE.check(isExpected, "wrong outcome for the charge", decision, String.valueOf(before));
    }

    private void checkDistinctPositions() {
        Set<Object> seen = new HashSet<>();
        for (Charge charge : chargesById.values()) {
            P4_ONE_HISTORY_PER_PARTITION.check(seen.add(charge.position()), "two effects share a position", charge);
        }
        for (Decision decision : decisionsByKey.values()) {
            P4_ONE_HISTORY_PER_PARTITION.check(
                    seen.add(decision.outcome().position()), "two effects share a position", decision);
            P1_ONE_OUTCOME_PER_KEY.check(seen.add(decision.outcome().decisionId()), "decision id is reused", decision);
        }
    }
}
