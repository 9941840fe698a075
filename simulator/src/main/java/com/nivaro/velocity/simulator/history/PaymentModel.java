package com.nivaro.velocity.simulator.history;

import static com.nivaro.velocity.simulator.history.Invariant.ERASED_KEY_IS_HIDDEN;
import static com.nivaro.velocity.simulator.history.Invariant.P1_ONE_EFFECT_PER_EVENT;
import static com.nivaro.velocity.simulator.history.Invariant.P1_ONE_OUTCOME_PER_KEY;
import static com.nivaro.velocity.simulator.history.Invariant.P1_REFUNDS_WITHIN_CHARGE;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.simulator.history.Operation.PaymentWrite;
import com.nivaro.velocity.simulator.history.PaymentRequest.Binding;
import com.nivaro.velocity.simulator.history.PaymentRequest.Charge;
import com.nivaro.velocity.simulator.history.PaymentRequest.Erasure;
import com.nivaro.velocity.simulator.history.PaymentRequest.Refund;
import com.nivaro.velocity.simulator.history.PaymentResult.Effect;
import com.nivaro.velocity.simulator.history.Response.PaymentEffect;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The writes to the stream {@code payments}, each of which was retried until it was answered or its card was erased.
 * Building it checks their outcomes.
 *
 * <p>An erasure hides for good whether an attempt with an unknown outcome has taken effect. Such a write is
 * <b>uncertain</b>, and widens each {@link Range} that it could change. All ranges of the other cards are one value.
 */
final class PaymentModel {
    /** A charge or a refund that has or may have taken effect. {@code effect} is null if it is uncertain. */
    record Write(int id, PaymentRequest request, @Nullable Effect effect) {
        boolean isKnownAt(long offset) {
            return effect != null && effect.position().offset() <= offset;
        }

        boolean hasOutcome() {
            return !(request instanceof Charge charge) || charge.isGuarded();
        }
    }

    /** The values that an answer may have. Both ends are inclusive. */
    record Range(long min, long max) {
        boolean contains(long value) {
            return min <= value && value <= max;
        }
    }

    /** What clients know of an erasure. Its offset is at most {@code maxOffset}. */
    record ErasureBounds(long startNanos, long answeredNanos, long maxOffset) {
        static final ErasureBounds NONE = new ErasureBounds(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    private final Map<Integer, Write> writesById = new LinkedHashMap<>();
    private final Map<String, List<Write>> writesByCard = new HashMap<>();
    private final Map<String, ErasureBounds> erasuresByCard = new HashMap<>();

    /** By idempotency key: the lowest offset at which it was reported as bound. */
    private final Map<Integer, Long> bindingOffsets = new HashMap<>();

    private final Set<PaymentRequest> appliedRequests = new HashSet<>();

    PaymentModel(List<Exchange> exchanges, List<Operation> unansweredAttempts) {
        List<Operation> unknownAttempts = new ArrayList<>(unansweredAttempts);
        for (Exchange exchange : exchanges) {
            if (exchange.operation() instanceof PaymentWrite(PaymentRequest request)
                    && exchange.response() instanceof PaymentEffect answer) {
                addAnswer(request, answer, exchange);
            }
        }
        exchanges.stream()
                .filter(this::hasUnknownEffect)
                .forEach(exchange -> unknownAttempts.add(exchange.operation()));
        for (Operation attempt : unknownAttempts) {
            if (attempt instanceof PaymentWrite(Charge charge)) {
                addWrite(new Write(charge.id(), charge, null));
            } else if (attempt instanceof PaymentWrite(Refund refund)) {
                addWrite(new Write(refund.id(), refund, null));
            }
        }
        writesById.values().forEach(this::checkWrite);
    }

    @Nullable
    Write findWrite(int id) {
        return writesById.get(id);
    }

    List<Write> listWrites() {
        return List.copyOf(writesById.values());
    }

    List<Write> listWrites(String card) {
        return writesByCard.getOrDefault(card, List.of());
    }

    ErasureBounds getErasure(String card) {
        return erasuresByCard.getOrDefault(card, ErasureBounds.NONE);
    }

    boolean isBoundAt(Refund refund, long offset) {
        return bindingOffsets.getOrDefault(refund.id(), Long.MAX_VALUE) <= offset;
    }

    Range sumRefunds(Charge charge, long offset) {
        return sumWeights(
                charge.card(),
                offset,
                write -> write.request instanceof Refund refund
                                && refund.charge().equals(charge)
                        ? refund.amount()
                        : 0);
    }

    Range countApprovals(String card, long offset) {
        return sumWeights(card, offset, write -> write.hasOutcome() ? 1 : 0);
    }

    /** Sums {@code weights} over the writes of {@code card} up to {@code offset} that were not declined. */
    Range sumWeights(String card, long offset, ToLongFunction<Write> weights) {
        long knownSum = 0;
        long uncertainSum = 0;
        for (Write write : listWrites(card)) {
            if (write.effect == null) {
                uncertainSum += weights.applyAsLong(write);
            } else if (write.isKnownAt(offset) && write.effect.reason().isEmpty()) {
                knownSum += weights.applyAsLong(write);
            }
        }
        return new Range(knownSum, knownSum + uncertainSum);
    }

    /** A forwarded write can get {@code erased} although it took effect, but not one that was sent after the erasure. */
    private boolean hasUnknownEffect(Exchange exchange) {
        return exchange.operation() instanceof PaymentWrite(PaymentRequest request)
                && exchange.response() instanceof Refusal refusal
                && (refusal.code() == ErrorCode.OUTCOME_UNKNOWN
                        || (refusal.code() == ErrorCode.ERASED
                                && exchange.sentNanos() <= getErasure(request.card()).answeredNanos));
    }

    private void addAnswer(PaymentRequest request, PaymentEffect answer, Exchange exchange) {
        Invariant invariant = request instanceof Charge ? P1_ONE_EFFECT_PER_EVENT : P1_ONE_OUTCOME_PER_KEY;
        long offset = answer.position().offset();
        Effect firstEffect = switch (request) {
            case Charge charge -> addWrite(new Write(charge.id(), charge, answer.effect())).effect;
            case Refund refund -> addWrite(new Write(refund.id(), refund, answer.effect())).effect;
            case Binding(Refund refund) -> {
                bindingOffsets.merge(refund.id(), offset, Math::min);
                yield answer.effect();
            }
            case Erasure(String card, long startNanos) -> {
                ErasureBounds earlier = getErasure(card);
                erasuresByCard.put(
                        card,
                        new ErasureBounds(
                                Math.min(earlier.startNanos, startNanos),
                                Math.min(earlier.answeredNanos, exchange.answeredNanos()),
                                Math.min(earlier.maxOffset, offset)));
                yield answer.effect();
            }
        };
        invariant.check(
                answer.effect().equals(firstEffect) && (answer.isReplayed() || appliedRequests.add(request)),
                "the write took effect twice",
                exchange,
                String.valueOf(firstEffect));
    }

    /** Returns the first write with that id. */
    private Write addWrite(Write write) {
        return writesById.computeIfAbsent(write.id, _ -> {
            writesByCard
                    .computeIfAbsent(write.request.card(), _ -> new ArrayList<>())
                    .add(write);
            return write;
        });
    }

    private void checkWrite(Write write) {
        String card = write.request.card();
        Effect effect = write.effect;
        if (effect == null) {
            Invariant.LIVENESS.check(erasuresByCard.containsKey(card), "a write has no definite outcome", write);
            return;
        }
        long offset = effect.position().offset();
        ERASED_KEY_IS_HIDDEN.check(offset < getErasure(card).maxOffset, "a write follows its card's erasure", write);
        if (write.hasOutcome()) {
            Range approvals = countApprovals(card, offset);
            Invariant.P4_EXACT_VALUES_AT_POSITION.check(
                    approvals.contains(effect.decisionCount()), "wrong state in an outcome", write, approvals);
        }
        if (write.request instanceof Refund refund) {
            Write charge = findWrite(refund.charge().id());
            boolean isStored = charge != null && charge.isKnownAt(offset);
            boolean mayBeStored = isStored || (charge != null && charge.effect == null);
            Range refunded = sumRefunds(refund.charge(), offset);
            long chargeAmount = refund.charge().amount();
            P1_REFUNDS_WITHIN_CHARGE.check(
                    switch (effect.reason()) {
                        case "event_not_found" -> !isStored;
                        case "" ->
                            mayBeStored && refunded.contains(effect.refunded()) && effect.refunded() <= chargeAmount;
                        default ->
                            mayBeStored
                                    && refunded.contains(effect.refunded())
                                    && effect.refunded() + refund.amount() > chargeAmount;
                    },
                    "wrong outcome for the charge",
                    write,
                    refunded);
        }
    }
}
