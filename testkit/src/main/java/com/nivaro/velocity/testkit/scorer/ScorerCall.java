package com.nivaro.velocity.testkit.scorer;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import com.nivaro.velocity.testkit.workload.Transaction;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Everything that depends on how a scorer asks for its features: the event, the options and the meaning of the answer. Thread-safe. */
public final class ScorerCall {
    private static final List<String> INCLUDED_KEYS =
            List.of("account", "card_merchant", PaymentsSchema.MERCHANT, "device");

    private final Workload workload;
    private final KeySpace keys;

    public ScorerCall(Workload workload, KeySpace keys) {
        this.workload = workload;
        this.keys = keys;
    }

    /** {@code event} has the id, the time, the card, the merchant and the amount. */
    public Event addFields(Event event, Transaction transaction, long timeMillis) {
        ScorerFields fields = ScorerFields.createFields(workload, keys, transaction, timeMillis);
        Event extended = event.with("account", "a" + keys.getCardNumber(fields.account()))
                .with("country", fields.country())
                .with("channel", fields.getChannel())
                .with("event_time", timeMillis)
                .with("amount_squared", fields.getSquaredAmount());
        return fields.device() == ScorerFields.NO_DEVICE
                ? extended
                : extended.with("device", "d" + keys.getCardNumber(fields.device()));
    }

    public AppendOptions requestFeatures(AppendOptions options) {
        return options.withInclude(INCLUDED_KEYS);
    }

    /** Returns the keys that {@code result} has values for. Each includes the event itself. */
    static List<KeyAnswer> listAnswers(AppendResult result, long sentNanos, long receivedNanos) {
        Map<Integer, Long> offsets =
                Map.of(result.position().partition(), result.position().offset());
        List<KeyAnswer> answers = new ArrayList<>();
        answers.add(new KeyAnswer(PaymentsSchema.CARD, result.aggregates().toMap(), result.asOf(), offsets, null));
        result.included()
                .forEach((keyName, read) -> answers.add(new KeyAnswer(
                        keyName,
                        read.aggregates().toMap(),
                        read.asOf(),
                        offsets,
                        new KeyAnswer.Interval(
                                sentNanos - TimeUnit.MILLISECONDS.toNanos(read.stalenessMillis()), receivedNanos))));
        return answers;
    }
}
