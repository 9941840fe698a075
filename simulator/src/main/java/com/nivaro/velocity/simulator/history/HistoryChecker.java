package com.nivaro.velocity.simulator.history;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static com.nivaro.velocity.simulator.history.Invariant.NO_UNEXPECTED_ERROR;
import static com.nivaro.velocity.simulator.history.Invariant.P3_EXACT_MERCHANT_VALUES;
import static com.nivaro.velocity.simulator.history.Invariant.P4_ACCURATE_TIME;
import static com.nivaro.velocity.simulator.history.Invariant.P4_AT_OR_AFTER_MIN_POSITION;
import static com.nivaro.velocity.simulator.history.Invariant.P4_EXACT_VALUES_AT_POSITION;
import static com.nivaro.velocity.simulator.history.Invariant.P4_ONE_HISTORY_PER_PARTITION;
import static com.nivaro.velocity.simulator.history.Invariant.P4_RETRY_REPLAYS_FIRST_ANSWER;
import static com.nivaro.velocity.simulator.history.Invariant.P5_TOKEN_IS_REFLECTED;
import static com.nivaro.velocity.simulator.history.Invariant.P6_REAL_TIME_ORDER;
import static com.nivaro.velocity.simulator.history.Invariant.P6_STALENESS_BOUND;

import com.nivaro.velocity.checker.AnswerRules;
import com.nivaro.velocity.checker.ExcludingAnswer;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.history.Model.Charge;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.ExcludingAppend;
import com.nivaro.velocity.simulator.history.Operation.Read;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Operation.ReadEvent;
import com.nivaro.velocity.simulator.history.Response.AggregateList;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Answer;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Bound;
import com.nivaro.velocity.simulator.history.Response.Decided;
import com.nivaro.velocity.simulator.history.Response.Done;
import com.nivaro.velocity.simulator.history.Response.EventLookup;
import com.nivaro.velocity.simulator.history.Response.FeedPage;
import com.nivaro.velocity.simulator.history.Response.ReadAnswer;
import com.nivaro.velocity.simulator.history.Response.ReadHeader;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import com.nivaro.velocity.simulator.history.Response.Stored;
import com.nivaro.velocity.simulator.history.Response.StoredEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Checks every answer of a complete history against the {@link Model} and against real time. */
public final class HistoryChecker {
    /** Healthy clocks differ from the true time by less than this. */
    public static final long MAX_CLOCK_ERROR_MILLIS = 20;

    /** Clock samples can be delayed by the network and by pauses. */
    private static final long MAX_TIME_LAG_MILLIS = 5_000;

    private final Model model;
    private final ClockTolerance clocks;

    /** By partition: the highest offset that any client had seen, from each instant on. */
    private final Map<Integer, NavigableMap<Long, Long>> seenOffsets = new HashMap<>();

    /** By partition: the epoch of each offset that was reported. */
    private final Map<Integer, NavigableMap<Long, Long>> epochsByOffset = new HashMap<>();

    /** The appends that may have taken effect without {@code exclude_current}, so that no first answer is stored. */
    private final Set<Operation> includingAppends = new HashSet<>();

    /** The first answer with values of each append with {@code exclude_current}. */
    private final Map<Append, Appended> excludingAnswers = new HashMap<>();

    private HistoryChecker(Model model, ClockTolerance clocks) {
        this.model = model;
        this.clocks = clocks;
    }

    /** Throws an {@link InvariantViolation} for the first answer that breaks a promise. */
    public static void checkHistory(
            List<Exchange> exchanges,
            List<Append> submittedAppends,
            List<Operation> unansweredAttempts,
            ClockTolerance clocks,
            boolean hasBackfills) {
        HistoryChecker checker = new HistoryChecker(new Model(exchanges, submittedAppends), clocks);
        List<Operation> effectiveAttempts = Stream.concat(
                        unansweredAttempts.stream(),
                        exchanges.stream()
                                .filter(HistoryChecker::mayHaveApplied)
                                .map(Exchange::operation))
                .toList();
        effectiveAttempts.stream()
                .filter(operation -> !(operation instanceof ExcludingAppend))
                .map(Operation::findAppend)
                .filter(Objects::nonNull)
                .forEach(checker.includingAppends::add);
        exchanges.forEach(checker::checkExchange);
        new FeatureSetChecker(checker.model, clocks, checker::getSeenOffset, effectiveAttempts).checkAnswers(exchanges);
        ErrorChecker.checkErrors(exchanges, unansweredAttempts, checker.model);
        AccountChecker.checkHistory(exchanges);
        exchanges.forEach(new PaymentChecker(
                new PaymentModel(exchanges, unansweredAttempts), checker::getSeenOffset, hasBackfills)::checkExchange);
    }

    private static boolean mayHaveApplied(Exchange exchange) {
        return exchange.response() instanceof Refusal refusal
                ? refusal.code() == ErrorCode.OUTCOME_UNKNOWN
                : exchange.response() instanceof Appended answer && !answer.isDuplicate();
    }

    private void checkExchange(Exchange exchange) {
        switch (exchange.response()) {
            case Refusal refusal -> checkRefusal(refusal, exchange);
            case Appended answer
            when exchange.operation() instanceof ExcludingAppend(Append append) ->
                checkExcludingAnswer(append, answer, exchange);
            case Stored answer -> checkWriteOrder(answer.position(), exchange);
            case Appended answer -> {
                checkWriteOrder(answer.position(), exchange);
                checkCardValues(exchange, answer.position(), answer.asOf(), answer.aggregates());
            }
            case Decided answer when !answer.isReplayed() -> checkWriteOrder(answer.position(), exchange);
            case Response.AccountOutcome answer
            when !answer.isReplayed() -> checkWriteOrder(answer.position(), exchange);
            case Response.PaymentEffect answer
            when !answer.isReplayed() -> checkWriteOrder(answer.position(), exchange);
            case Response.PaymentEffect _, Response.PaymentValues _ -> {}
            case ReadAnswer answer -> checkRead((Read) exchange.operation(), answer, exchange);
            case Bound _, Decided _, Done _, FeedPage _, Response.AccountOutcome _, Response.AccountValues _ -> {}
        }
        if (exchange.response() instanceof Answer answer) {
            addSeenPosition(answer.position(), exchange);
        }
    }

    private void checkRefusal(Refusal refusal, Exchange exchange) {
        Append append = exchange.operation().findAppend();
        boolean isTooFarAhead = refusal.code() == ErrorCode.INVALID_INPUT
                && append != null
                && append.time() != Append.NO_TIME
                && append.time() > Scheduler.toWallMillis(exchange.answeredNanos()) + 10_000;
        NO_UNEXPECTED_ERROR.check(
                refusal.code().isRetryable()
                        || refusal.code() == ErrorCode.IDENTITY_CONFLICT
                        || isTooFarAhead
                        || ErrorChecker.isExpectedRefusal(exchange.operation(), refusal.code()),
                "a valid request was refused",
                exchange);
    }

    private void checkExcludingAnswer(Append append, Appended answer, Exchange exchange) {
        ExcludingAnswer excluding = new ExcludingAnswer(
                answer.position(),
                answer.original(),
                answer.asOf(),
                answer.isDuplicate(),
                !answer.values().isEmpty());
        Appended first = excludingAnswers.get(append);
        String violation = excluding.findViolation(
                first == null ? ExcludingAnswer.NO_AS_OF : first.asOf(), includingAppends.contains(append));
        P4_RETRY_REPLAYS_FIRST_ANSWER.check(violation == null, "an answer " + violation, exchange);
        if (!answer.isDuplicate()) {
            checkWriteOrder(answer.position(), exchange);
            checkTime(answer.asOf(), answer.aggregates(), exchange);
        }
        if (excluding.hasValues()) {
            P4_RETRY_REPLAYS_FIRST_ANSWER.check(
                    first == null || first.aggregates().equals(answer.aggregates()),
                    "two answers differ",
                    exchange,
                    String.valueOf(first));
            excludingAnswers.putIfAbsent(append, answer);
            checkValuesAtPosition(exchange, excluding.getReflectedPosition(), answer.asOf(), answer.aggregates());
        }
    }

    private void checkWriteOrder(Position position, Exchange exchange) {
        long seenOffset = getSeenOffset(position.partition(), exchange.sentNanos());
        P6_REAL_TIME_ORDER.check(
                position.offset() > seenOffset, "a write precedes a seen offset", exchange, seenOffset);
    }

    private void checkRead(Read read, ReadAnswer answer, Exchange exchange) {
        ReadHeader header = answer.header();
        Position position = header.position();
        List<Integer> missingSources = answer instanceof Aggregates values ? values.missingSources() : List.of();
        P6_STALENESS_BOUND.check(
                missingSources.isEmpty() || (read instanceof ReadAggregates request && request.isMerchant()),
                "a primary key has missing sources",
                exchange);
        P6_STALENESS_BOUND.check(
                AnswerRules.isWithinStalenessBound(
                        read.bounds().maxStalenessMillis(),
                        header.isStale(),
                        header.stalenessMillis(),
                        !missingSources.isEmpty()),
                "staleness exceeds the request's bound",
                exchange);
        Invariant freshness = header.isStale() ? P6_STALENESS_BOUND : P6_REAL_TIME_ORDER;
        long freshNanos = computeFreshNanos(header.isStale(), header.stalenessMillis(), exchange);
        P4_AT_OR_AFTER_MIN_POSITION.check(
                read.bounds().minPositions().stream()
                        .noneMatch(minimum -> AnswerRules.precedesMinimum(position, minimum)),
                "min_position is not reached",
                exchange);
        if (read instanceof ReadAggregates request && request.isMerchant()) {
            checkMerchantRead(request, (Aggregates) answer, freshness, exchange);
            return;
        }
        long seenOffset = getSeenOffset(position.partition(), freshNanos);
        freshness.check(position.offset() >= seenOffset, "a read misses a seen offset", exchange, seenOffset);
        switch (answer) {
            case Aggregates aggregates -> checkCardValues(exchange, position, header.asOf(), aggregates.aggregates());
            case EventLookup lookup -> {
                StoredEvent expected = model.findEvent(((ReadEvent) read).id(), position.offset());
                P4_EXACT_VALUES_AT_POSITION.check(
                        Objects.equals(lookup.event(), expected), "wrong event", exchange, String.valueOf(expected));
            }
        }
    }

    private void checkCardValues(Exchange exchange, Position position, long asOf, AggregateList values) {
        checkTime(asOf, values, exchange);
        checkValuesAtPosition(exchange, position, asOf, values);
    }

    private void checkValuesAtPosition(Exchange exchange, Position position, long asOf, AggregateList values) {
        String card = exchange.operation().getRoutingKey();
        List<Charge> charges = model.listCharges(append -> append.card().equals(card)).stream()
                .filter(charge -> charge.position().offset() <= position.offset())
                .toList();
        AggregateList expected =
                model.computeValues(charges, Map.of(position.partition(), position.offset()), asOf, false);
        P4_EXACT_VALUES_AT_POSITION.check(values.matchesModel(expected), "wrong card values", exchange, expected);
    }

    private void checkMerchantRead(ReadAggregates read, Aggregates answer, Invariant freshness, Exchange exchange) {
        checkTime(answer.header().asOf(), answer.aggregates(), exchange);
        List<Charge> reflected = new ArrayList<>();
        for (Charge charge : model.listCharges(append -> append.merchant().equals(read.key()))) {
            int source = charge.position().partition();
            long offset = charge.position().offset();
            long freshNanos = computeSourceFreshNanos(read, answer, source, exchange);
            if (offset <= answer.sourceOffsets().getOrDefault(source, 0L)) {
                reflected.add(charge);
                long reflectedRefunds =
                        model.getRefunded(charge, answer.sourceOffsets().getOrDefault(source, 0L));
                long seenRefunds = model.getRefunded(charge, Math.max(offset, getSeenOffset(source, freshNanos)));
                freshness.check(reflectedRefunds >= seenRefunds, "a read misses a refund", exchange, charge);
                long tokenRefunds = model.getRefunded(charge, Math.max(offset, getMinOffset(read, source)));
                P5_TOKEN_IS_REFLECTED.check(
                        reflectedRefunds >= tokenRefunds, "a token's refund is missing", exchange, charge);
            } else {
                freshness.check(offset > getSeenOffset(source, freshNanos), "a read misses a charge", exchange, charge);
                P5_TOKEN_IS_REFLECTED.check(
                        offset > getMinOffset(read, source), "a token's charge is missing", exchange, charge);
            }
        }
        AggregateList expected = model.computeValues(
                reflected, answer.sourceOffsets(), answer.header().asOf(), true);
        P3_EXACT_MERCHANT_VALUES.check(
                answer.aggregates().matchesModel(expected), "wrong merchant values", exchange, expected);
    }

    /** Returns the instant before which {@code answer} must reflect every answered write of {@code source}. */
    private long computeSourceFreshNanos(ReadAggregates read, Aggregates answer, int source, Exchange exchange) {
        ReadHeader header = answer.header();
        long labelNanos = computeFreshNanos(header.isStale(), header.stalenessMillis(), exchange);
        if (answer.missingSources().isEmpty() || answer.missingSources().contains(source)) {
            return labelNanos;
        }
        // The other sources of a partial answer are within the read's bound, or as current as in a default read.
        long boundMillis = read.bounds().maxStalenessMillis();
        return Math.max(
                labelNanos, Math.min(exchange.sentNanos(), computeFreshNanos(boundMillis > 0, boundMillis, exchange)));
    }

    private long computeFreshNanos(boolean isStale, long stalenessMillis, Exchange exchange) {
        return isStale
                ? clocks.computeFreshNanos(exchange.nodeId(), exchange.answeredNanos(), stalenessMillis * MILLISECOND)
                : exchange.sentNanos();
    }

    private void checkTime(long asOf, AggregateList values, Exchange exchange) {
        P4_ACCURATE_TIME.check(
                !values.isTimeUncertain() || exchange.answeredNanos() >= clocks.firstFaultNanos(),
                "correct clocks are reported as uncertain",
                exchange);
        boolean mayTimeLag = values.isTimeUncertain() && exchange.answeredNanos() >= clocks.firstLossNanos();
        P4_ACCURATE_TIME.check(
                asOf
                                <= Scheduler.toWallMillis(exchange.answeredNanos())
                                        + 2 * MAX_CLOCK_ERROR_MILLIS
                                        + clocks.leadMillis()
                        && (mayTimeLag || asOf >= Scheduler.toWallMillis(exchange.sentNanos()) - MAX_TIME_LAG_MILLIS),
                "as_of is far from the true time",
                exchange,
                Scheduler.toWallMillis(exchange.answeredNanos()));
    }

    private void addSeenPosition(Position position, Exchange exchange) {
        if (position.offset() > getSeenOffset(position.partition(), Long.MAX_VALUE)) {
            getTimeline(seenOffsets, position.partition()).put(exchange.answeredNanos(), position.offset());
        }
        NavigableMap<Long, Long> epochs = getTimeline(epochsByOffset, position.partition());
        Map.Entry<Long, Long> before = epochs.floorEntry(position.offset());
        Map.Entry<Long, Long> after = epochs.ceilingEntry(position.offset());
        P4_ONE_HISTORY_PER_PARTITION.check(
                (before == null || before.getValue() <= position.epoch())
                        && (after == null || after.getValue() >= position.epoch()),
                "epochs do not rise with offsets",
                exchange);
        epochs.put(position.offset(), position.epoch());
    }

    private long getSeenOffset(int partition, long beforeNanos) {
        Map.Entry<Long, Long> entry = getTimeline(seenOffsets, partition).lowerEntry(beforeNanos);
        return entry == null ? 0 : entry.getValue();
    }

    private static NavigableMap<Long, Long> getTimeline(
            Map<Integer, NavigableMap<Long, Long>> timelines, int partition) {
        return timelines.computeIfAbsent(partition, _ -> new TreeMap<>());
    }

    private static long getMinOffset(Read read, int partition) {
        return read.bounds().minPositions().stream()
                .filter(position -> position.partition() == partition)
                .mapToLong(Position::offset)
                .max()
                .orElse(0);
    }
}
