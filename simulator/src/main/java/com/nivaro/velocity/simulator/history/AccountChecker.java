package com.nivaro.velocity.simulator.history;

import static com.nivaro.velocity.simulator.history.Invariant.ERRORS_KEEP_THEIR_PROMISES;
import static com.nivaro.velocity.simulator.history.Invariant.P1_ONE_OUTCOME_PER_KEY;
import static com.nivaro.velocity.simulator.history.Invariant.P1_SERIAL_ACCOUNT_DECISIONS;
import static com.nivaro.velocity.simulator.history.Invariant.P4_EXACT_VALUES_AT_POSITION;
import static com.nivaro.velocity.simulator.history.Invariant.P6_REAL_TIME_ORDER;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.simulator.history.Operation.AccountRead;
import com.nivaro.velocity.simulator.history.Operation.AccountWrite;
import com.nivaro.velocity.simulator.history.Response.AccountOutcome;
import com.nivaro.velocity.simulator.history.Response.AccountValues;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Checks the answers of the stream {@code accounts} against the {@link AccountModel}. Every stored write must have an answer. */
final class AccountChecker {
    private AccountChecker() {}

    static void checkHistory(List<Exchange> exchanges) {
        // An account lies in one partition, so the order of offsets is its log order. A read follows the write at its
        // offset.
        List<Exchange> steps = new ArrayList<>(listFirstOutcomes(exchanges));
        exchanges.stream()
                .filter(exchange -> exchange.response() instanceof AccountValues)
                .forEach(steps::add);
        steps.sort(Comparator.comparingLong(AccountChecker::getOffset));
        AccountModel model = new AccountModel();
        for (Exchange step : steps) {
            if (step.operation() instanceof AccountWrite(AccountRequest request)
                    && step.response() instanceof AccountOutcome outcome) {
                ERRORS_KEEP_THEIR_PROMISES.check(
                        !model.hasRejected(request.id()), "a rejected charge was stored", step);
                AccountModel.Expectation expected = model.applyWrite(request, outcome.time());
                P1_SERIAL_ACCOUNT_DECISIONS.check(
                        expected.equals(new AccountModel.Expectation(outcome.reason(), outcome.state())),
                        "wrong outcome",
                        step,
                        expected);
            } else {
                checkRead(step, model, exchanges);
            }
        }
        for (Exchange exchange : exchanges) {
            if (exchange.operation() instanceof AccountWrite(AccountRequest request)
                    && exchange.response() instanceof Refusal refusal
                    && refusal.code() == ErrorCode.EVENT_REJECTED) {
                ERRORS_KEEP_THEIR_PROMISES.check(
                        model.hasRejected(request.id()), "no reversal has rejected the charge", exchange);
            }
        }
    }

    private static List<Exchange> listFirstOutcomes(List<Exchange> exchanges) {
        Map<Operation, AccountOutcome> firstOutcomes = new HashMap<>();
        List<Exchange> firstExchanges = new ArrayList<>();
        for (Exchange exchange : exchanges) {
            if (exchange.response() instanceof AccountOutcome answer) {
                AccountOutcome replay =
                        new AccountOutcome(answer.position(), answer.time(), true, answer.reason(), answer.state());
                AccountOutcome first = firstOutcomes.putIfAbsent(exchange.operation(), replay);
                P1_ONE_OUTCOME_PER_KEY.check(
                        first == null || first.equals(replay), "two outcomes differ", exchange, String.valueOf(first));
                if (first == null) {
                    firstExchanges.add(exchange);
                }
            }
        }
        return firstExchanges;
    }

    private static void checkRead(Exchange exchange, AccountModel model, List<Exchange> exchanges) {
        AccountRead read = (AccountRead) exchange.operation();
        AccountValues answer = (AccountValues) exchange.response();
        List<Optional<?>> expected = model.computeValues(
                read.keyIndex(), read.values(), answer.header().asOf());
        List<Optional<?>> values = answer.values();
        P4_EXACT_VALUES_AT_POSITION.check(
                values.size() == expected.size()
                        && IntStream.range(0, values.size())
                                .allMatch(index -> values.get(index).equals(expected.get(index))
                                        || values.get(index)
                                                .filter(AggregateValues.Incomplete.class::isInstance)
                                                .isPresent()),
                "wrong values of an account's key",
                exchange,
                expected);
        P6_REAL_TIME_ORDER.check(
                answer.header().isStale()
                        || exchanges.stream()
                                .noneMatch(write -> write.response() instanceof AccountOutcome
                                        && write.answeredNanos() < exchange.sentNanos()
                                        && write.operation().getRoutingKey().equals(read.getRoutingKey())
                                        && getOffset(write) > getOffset(exchange)),
                "a read misses an answered write",
                exchange);
    }

    /** A merchant is read only after the last write. */
    private static long getOffset(Exchange exchange) {
        if (exchange.response() instanceof AccountOutcome outcome) {
            return outcome.position().offset();
        }
        return ((AccountRead) exchange.operation()).keyIndex() == AccountRead.MERCHANT
                ? Long.MAX_VALUE
                : ((AccountValues) exchange.response()).header().position().offset();
    }
}
