package com.nivaro.velocity.testkit.workload;

import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.EventResult;
import com.nivaro.velocity.testkit.history.RefundOutcome;
import com.nivaro.velocity.testkit.history.RefundOutcome.Verdict;
import com.nivaro.velocity.testkit.history.StoredEvent;
import java.time.Duration;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names of {@code examples/payments.yaml}, and the translation of its results for the history. */
public final class PaymentsSchema {
    public static final String STREAM = "transactions";
    public static final String CARD = "card";
    public static final String MERCHANT = "merchant";
    public static final String AMOUNT = "amount";
    public static final String COUNT = "count_5m";
    public static final String SPEND = "spend_5m";
    public static final String REFUND = "refund";
    public static final String REFUNDED = "refunded";

    private static final Pattern STREAM_START = Pattern.compile("(?m)^ +" + STREAM + ":.*\\n(?=( +))");

    private PaymentsSchema() {}

    /** Returns {@code schemaText} with {@code retention}, rounded up to whole seconds, on the stream. */
    public static String addRetention(String schemaText, Duration retention) {
        Matcher streamStart = STREAM_START.matcher(schemaText);
        if (!streamStart.find()
                || Pattern.compile("(?m)^ +retention:").matcher(schemaText).find()) {
            throw new IllegalArgumentException(
                    "a retention needs a schema that has none, and has the line '%s:'".formatted(STREAM));
        }
        return streamStart.replaceFirst("$0$1retention: %ss\n".formatted(Math.ceilDiv(retention.toMillis(), 1000)));
    }

    /** {@code isChargeRetained} tells whether the charge is certainly retained at a log time. */
    public static RefundOutcome toRefundOutcome(DecisionResult result, LongPredicate isChargeRetained) {
        Verdict verdict = result.approved()
                ? Verdict.APPROVED
                : switch (result.reason()) {
                    case "exceeds_refundable_amount" -> Verdict.EXCEEDS_REFUNDABLE_AMOUNT;
                    case "event_not_found" ->
                        isChargeRetained.test(result.time()) ? Verdict.EVENT_NOT_FOUND : Verdict.EVENT_EXPIRED;
                    default -> Verdict.OTHER_REASON;
                };
        return new RefundOutcome(
                result.position(),
                verdict,
                result.values().get(REFUNDED) instanceof Long refunded ? refunded : RefundOutcome.NOT_REPORTED,
                result.decisionId().getMostSignificantBits() * 0x9E3779B97F4A7C15L
                        + result.decisionId().getLeastSignificantBits());
    }

    public static @Nullable StoredEvent toStoredEvent(EventResult result) {
        var event = result.event();
        if (event == null) {
            return null;
        }
        Map<String, Object> fields = event.fields();
        return new StoredEvent(
                event.appendPosition(),
                event.time(),
                getInteger(fields, AMOUNT),
                String.valueOf(fields.get(MERCHANT)),
                getInteger(fields, REFUNDED));
    }

    private static long getInteger(Map<String, Object> fields, String name) {
        if (fields.get(name) instanceof Long value) {
            return value;
        }
        throw new IllegalStateException("stored event %s has no integer field %s".formatted(fields, name));
    }
}
