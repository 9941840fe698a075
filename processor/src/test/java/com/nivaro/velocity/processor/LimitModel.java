package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A brute-force model of {@link #SCHEMA}. It keeps every event, and recomputes each aggregate from them. */
final class LimitModel {
    static final long WINDOW_MILLIS = 400;
    static final long RETENTION_MILLIS = 1000;
    static final Schema SCHEMA = Schema.parse("""
            streams:
              transactions:
                retention: 1s
                fields: {card: string, merchant: string, amount: int}
                mutable_fields:
                  refunded: {type: int, default: 0}
                  declined: {type: bool, default: false}
                primary_key: card
                state:
                  balance: {type: int, default: 300, min: 0}
                  limit: {type: int, default: 150}
                aggregates:
                  card: &totals
                    declines: {function: count, where: "event.declined", window: 400ms}
                    spend: {function: sum, field: amount, where: "!event.declined", window: 400ms}
                    refunds: {function: sum, field: refunded, window: 400ms}
                    attempts: {function: count, window: 400ms}
                  merchant: *totals
                decisions:
                  authorize:
                    target: append
                    require: [{condition: "aggregates.spend + event.amount <= state.limit", reason: over_limit}]
                    on_decline: {declined: "true"}
                  debit:
                    target: append
                    update: {balance: "state.balance - event.amount"}
                  configure:
                    target: key
                    parameters: {amount: int}
                    require: [{condition: "100 / params.amount > aggregates.declines", reason: suspicious}]
                    update: {balance: "state.balance + state.limit", limit: "params.amount * 5"}
                  refund:
                    target: event
                    parameters: {amount: int}
                    require:
                      - {condition: "!event.declined && event.refunded + params.amount <= event.amount", reason: refused}
                    update: {refunded: "event.refunded + params.amount", balance: "state.balance + params.amount"}
                  decline:
                    target: event
                    parameters: {amount: int}
                    update: {declined: "params.amount % 2 == 0"}
            """, "model.yaml");

    /** The reason of an outcome, and the values after it. */
    record Outcome(String reason, Map<String, Long> fields, Map<String, Long> state) {}

    /** An event as sent; {@code decision} is empty if it names none. */
    record Charge(String id, String card, String merchant, long time, long amount, String decision) {}

    /** A decision with an idempotency key; {@code eventId} is null if it is on a key. */
    record Request(
            String idempotencyKey,
            String decision,
            String card,
            @Nullable String eventId,
            long amount) {}

    /** What the answer to a write must contain; {@code error} is null unless it is refused. */
    private record FeedEntry(String reason, long expiryTime) {}

    record Expectation(
            @Nullable ErrorCode error,
            boolean isRepeated,
            @Nullable Outcome outcome) {}

    private static final class StoredCharge {
        final Charge charge;
        long refunded;
        boolean isDeclined;
        boolean isRejected;

        @Nullable
        Outcome outcome;

        StoredCharge(Charge charge) {
            this.charge = charge;
        }

        Map<String, Long> getFields() {
            return Map.of("refunded", refunded, "declined", isDeclined ? 1L : 0L);
        }
    }

    private final List<StoredCharge> charges = new ArrayList<>();
    private final List<Charge> conflicts = new ArrayList<>();
    private final Map<String, Long> balances = new HashMap<>();
    private final Map<String, Long> limits = new HashMap<>();
    private final Map<String, Request> requestsByKey = new HashMap<>();
    private final Map<String, Outcome> outcomesByKey = new HashMap<>();
    private final List<FeedEntry> feed = new ArrayList<>();

    Expectation applyCharge(Charge charge, long now) {
        StoredCharge original = findCharge(charge.card(), charge.id(), now);
        if (original != null && original.charge.equals(charge)) {
            return new Expectation(null, true, original.outcome);
        }
        if (charge.time() <= now - RETENTION_MILLIS) {
            return new Expectation(ErrorCode.INVALID_INPUT, false, null);
        }
        if (original != null || conflicts.stream().anyMatch(conflict -> isCoveredBy(charge, conflict))) {
            conflicts.add(charge);
            return new Expectation(ErrorCode.IDENTITY_CONFLICT, false, null);
        }
        if (charge.decision().equals("authorize") && charge.time() <= now - WINDOW_MILLIS) {
            return new Expectation(ErrorCode.INVALID_INPUT, false, null);
        }
        StoredCharge stored = new StoredCharge(charge);
        String card = charge.card();
        if (charge.decision().equals("authorize")) {
            stored.isDeclined = computeTotals(card, now).get(1) + charge.amount() > getLimit(card);
            stored.outcome =
                    addOutcome(stored.isDeclined ? "over_limit" : "", card, stored, charge.time() + RETENTION_MILLIS);
        } else if (charge.decision().equals("debit")) {
            stored.isRejected = charge.amount() > getBalance(card);
            balances.put(card, getBalance(card) - (stored.isRejected ? 0 : charge.amount()));
            stored.outcome = addOutcome(
                    stored.isRejected ? "update_out_of_range" : "", card, stored, charge.time() + RETENTION_MILLIS);
        }
        charges.add(stored);
        return new Expectation(null, false, stored.outcome);
    }

    Expectation applyRequest(Request request, long now) {
        Request original = requestsByKey.putIfAbsent(request.idempotencyKey(), request);
        if (original != null && !original.equals(request)) {
            return new Expectation(ErrorCode.IDENTITY_CONFLICT, false, null);
        }
        if (original == null) {
            String eventId = request.eventId();
            StoredCharge stored = eventId == null ? null : findCharge(request.card(), eventId, now);
            String reason = eventId == null ? configureCard(request, now) : correctCharge(request, stored);
            outcomesByKey.put(request.idempotencyKey(), addOutcome(reason, request.card(), stored, Long.MAX_VALUE));
        }
        return new Expectation(null, original != null, outcomesByKey.get(request.idempotencyKey()));
    }

    /** Returns the aggregates of a card or a merchant, in the order of the schema. */
    List<Long> computeTotals(String key, long now) {
        long[] totals = new long[4];
        for (StoredCharge stored : charges) {
            Charge charge = stored.charge;
            boolean hasKey = charge.card().equals(key) || charge.merchant().equals(key);
            if (hasKey && !stored.isRejected && charge.time() > now - WINDOW_MILLIS) {
                totals[0] += stored.isDeclined ? 1 : 0;
                totals[1] += stored.isDeclined ? 0 : charge.amount();
                totals[2] += stored.refunded;
                totals[3]++;
            }
        }
        return Arrays.stream(totals).boxed().toList();
    }

    Map<String, Long> getState(String card) {
        return Map.of("balance", getBalance(card), "limit", getLimit(card));
    }

    int getFeedLength() {
        return feed.size();
    }

    List<String> listFeedReasons(int skipCount, long now) {
        return feed.stream()
                .skip(skipCount)
                .filter(entry -> entry.expiryTime > now)
                .map(FeedEntry::reason)
                .toList();
    }

    /** After a conflict, an id is free only for a later time. */
    private static boolean isCoveredBy(Charge charge, Charge conflict) {
        return charge.card().equals(conflict.card())
                && charge.id().equals(conflict.id())
                && charge.time() <= conflict.time();
    }

    private String configureCard(Request request, long now) {
        String card = request.card();
        if (request.amount() == 0) {
            return "expression_error";
        }
        if (100 / request.amount() <= computeTotals(card, now).getFirst()) {
            return "suspicious";
        }
        balances.put(card, getBalance(card) + getLimit(card));
        limits.put(card, request.amount() * 5);
        return "";
    }

    private String correctCharge(Request request, @Nullable StoredCharge stored) {
        if (stored == null || stored.isRejected) {
            return stored == null ? "event_not_found" : "event_rejected";
        }
        if (request.decision().equals("decline")) {
            stored.isDeclined = request.amount() % 2 == 0;
        } else if (stored.isDeclined || stored.refunded + request.amount() > stored.charge.amount()) {
            return "refused";
        } else {
            stored.refunded += request.amount();
            balances.put(request.card(), getBalance(request.card()) + request.amount());
        }
        return "";
    }

    private Outcome addOutcome(String reason, String card, @Nullable StoredCharge stored, long expiryTime) {
        feed.add(new FeedEntry(reason, expiryTime));
        return new Outcome(reason, stored == null ? Map.of() : stored.getFields(), getState(card));
    }

    private @Nullable StoredCharge findCharge(String card, String id, long now) {
        return charges.stream()
                .filter(stored ->
                        stored.charge.card().equals(card) && stored.charge.id().equals(id))
                .filter(stored -> stored.charge.time() > now - RETENTION_MILLIS)
                .findFirst()
                .orElse(null);
    }

    private long getBalance(String card) {
        return balances.getOrDefault(card, 300L);
    }

    private long getLimit(String card) {
        return limits.getOrDefault(card, 150L);
    }
}
