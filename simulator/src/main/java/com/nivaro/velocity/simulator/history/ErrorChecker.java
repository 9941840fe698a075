package com.nivaro.velocity.simulator.history;

import static com.nivaro.velocity.simulator.history.Invariant.ERRORS_KEEP_THEIR_PROMISES;

import com.nivaro.velocity.checker.CallResults;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bind;
import com.nivaro.velocity.simulator.history.Operation.ExcludingAppend;
import com.nivaro.velocity.simulator.history.Operation.ExpiringAppend;
import com.nivaro.velocity.simulator.history.Operation.Refund;
import com.nivaro.velocity.simulator.history.Operation.Write;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Bound;
import com.nivaro.velocity.simulator.history.Response.Decided;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import com.nivaro.velocity.simulator.history.Response.Stored;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Checks what the error code of every attempt promises, against the effects that the whole history shows. */
final class ErrorChecker {
    /** What a binding fixes, and so the payload that identifies it. */
    private record Binding(int idempotencyKey, String card) {}

    private final Map<Object, CallResults> resultsByPayload = new LinkedHashMap<>();

    private ErrorChecker() {}

    static void checkErrors(List<Exchange> exchanges, List<Operation> unansweredAttempts, Model model) {
        ErrorChecker checker = new ErrorChecker();
        unansweredAttempts.forEach(operation -> checker.addResult(operation, CallResults::withLostAttempt));
        exchanges.forEach(checker::addExchange);
        Set<Object> storedAppends = new HashSet<>();
        model.listCharges(_ -> true).forEach(charge -> storedAppends.add(charge.append()));
        checker.resultsByPayload.forEach((payload, results) -> {
            if (results.isAcknowledged() || storedAppends.contains(payload)) {
                report(results.findEffectViolation(), payload);
            }
        });
        checkBindings(exchanges);
    }

    /** Returns whether the workload sends {@code operation} although {@code code} may refuse it for good. */
    static boolean isExpectedRefusal(Operation operation, ErrorCode code) {
        return switch (operation) {
            case ExpiringAppend _ -> code == ErrorCode.INVALID_INPUT;
            case Operation.AccountWrite(AccountRequest.Charge charge) ->
                code == ErrorCode.EVENT_REJECTED
                        || (code == ErrorCode.INVALID_INPUT && charge.time() != Operation.Append.NO_TIME);
            case Operation.PaymentWrite _, Operation.PaymentRead _ -> code == ErrorCode.ERASED;
            case Bind(Refund refund) -> isExpectedRefusal(refund, code);
            case Refund refund when refund.amount() < 1 -> code == ErrorCode.INVALID_INPUT;
            case Refund refund -> refund.isDropped() && code == ErrorCode.UNKNOWN_DECISION;
            default -> false;
        };
    }

    /** A client reports the refusal of a decision's second step as the result of both steps. */
    private static void checkBindings(List<Exchange> exchanges) {
        Set<Refund> bindingRefunds = new HashSet<>();
        for (Exchange exchange : exchanges) {
            if (exchange.operation() instanceof Bind bind
                    && exchange.response() instanceof Bound bound
                    && bound.isNew()) {
                bindingRefunds.add(bind.refund());
            } else if (exchange.operation() instanceof Refund refund
                    && exchange.response() instanceof Refusal refusal
                    && !refusal.code().isTransient()
                    && bindingRefunds.contains(refund)) {
                report(CallResults.NONE.withError(refusal.code()).findBindingViolation(), exchange);
            }
        }
    }

    private static void report(@Nullable String violation, Object evidence) {
        ERRORS_KEEP_THEIR_PROMISES.check(violation == null, "a write " + violation, evidence);
    }

    private void addExchange(Exchange exchange) {
        addResult(exchange.operation(), results -> switch (exchange.response()) {
            case Refusal refusal -> results.withError(refusal.code());
            case Appended answer -> results.withAnswer(answer.isDuplicate());
            case Stored answer -> results.withAnswer(answer.isDuplicate());
            case Bound answer -> results.withAnswer(!answer.isNew());
            case Decided answer -> results.withAnswer(answer.isReplayed());
            case Response.AccountOutcome answer -> results.withAnswer(answer.isReplayed());
            case Response.PaymentEffect answer -> results.withAnswer(answer.isReplayed());
            default -> results;
        });
    }

    private void addResult(Operation operation, UnaryOperator<CallResults> update) {
        // No answer to an erasure says whether its own attempt took effect.
        if (operation instanceof Write && !(operation instanceof Operation.PaymentWrite(PaymentRequest.Erasure _))) {
            Object payload = switch (operation) {
                case ExcludingAppend(Append append) -> append;
                case Operation.FeatureAppend request -> request.append();
                case Bind(Refund refund) -> new Binding(refund.idempotencyKey(), refund.card());
                default -> operation;
            };
            resultsByPayload.put(payload, update.apply(resultsByPayload.getOrDefault(payload, CallResults.NONE)));
        }
    }
}
