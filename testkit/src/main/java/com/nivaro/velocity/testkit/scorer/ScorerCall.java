package com.nivaro.velocity.testkit.scorer;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.protocol.CompositeKeys;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import com.nivaro.velocity.testkit.workload.Transaction;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that depends on how a scorer asks for its features: the event, the options and the meaning of the answer. It
 * asks for the schema's first feature set, or else includes every key. Thread-safe.
 */
public final class ScorerCall {
    private static final String ACCOUNT = "account";

    private final Workload workload;
    private final KeySpace keys;
    private final ScorerModel model;
    private final @Nullable String featureSet;
    private final List<String> includedKeys;
    private final boolean hasAccountAsPrimaryKey;

    /** Whether the schema has fields in place of {@code field: time} and {@code stddev}. */
    private final boolean hasDerivedFields;

    /** Throws {@link IllegalArgumentException} if the model does not support the schema. */
    public ScorerCall(Workload workload, KeySpace keys, String schemaText) {
        this.workload = workload;
        this.keys = keys;
        model = new ScorerModel(schemaText, workload.guardDecision());
        featureSet = model.findFeatureSetName();
        includedKeys = model.getKeys().keySet().stream()
                .filter(name -> !name.equals(model.getPrimaryKeyName()))
                .toList();
        hasAccountAsPrimaryKey = model.getPrimaryKeyName().equals(ACCOUNT);
        hasDerivedFields = model.hasField("event_time");
    }

    /** {@code event} has the id, the time, the card, the merchant and the amount. */
    public Event addFields(Event event, Transaction transaction, long timeMillis) {
        Event[] extended = {event};
        forEachOwnField(
                ScorerFields.createFields(workload, keys, transaction, timeMillis),
                (name, value) -> extended[0] = value instanceof Long number
                        ? extended[0].with(name, number)
                        : extended[0].with(name, (String) value));
        return extended[0];
    }

    /** Returns all fields of the event of {@code transaction} by name, as strings and longs. */
    public Map<String, Object> listFields(Transaction transaction, long timeMillis) {
        ScorerFields fields = ScorerFields.createFields(workload, keys, transaction, timeMillis);
        Map<String, Object> values = new HashMap<>();
        values.put(PaymentsSchema.CARD, keys.getCardNumber(fields.card()));
        values.put(PaymentsSchema.MERCHANT, keys.getMerchantId(fields.merchant()));
        values.put(PaymentsSchema.AMOUNT, (long) fields.amount());
        forEachOwnField(fields, values::put);
        return values;
    }

    public AppendOptions requestFeatures(AppendOptions options) {
        return featureSet == null ? options.withInclude(includedKeys) : options.withFeatureSet(featureSet);
    }

    /** Returns whether the aggregates of an append are those of its card. */
    public boolean hasCardAsPrimaryKey() {
        return !hasAccountAsPrimaryKey;
    }

    public String formatPrimaryKey(int card) {
        return hasAccountAsPrimaryKey
                ? formatAccount(ScorerFields.findAccount(workload, card))
                : keys.getCardNumber(card);
    }

    /** Returns the value by which a read names the key {@code card}. */
    public String formatCardKey(int card) {
        String number = keys.getCardNumber(card);
        return hasAccountAsPrimaryKey ? CompositeKeys.joinValues(formatPrimaryKey(card), number) : number;
    }

    ScorerModel getModel() {
        return model;
    }

    boolean usesFeatureSet() {
        return featureSet != null;
    }

    /** Returns the keys that {@code result} has values for. Included keys have the event itself, and those of a set do not. */
    List<KeyAnswer> listAnswers(AppendResult result, long sentNanos, long receivedNanos) {
        List<KeyAnswer> answers = new ArrayList<>();
        if (featureSet == null) {
            Map<Integer, Long> offsets = toOffsets(result.position());
            answers.add(new KeyAnswer(
                    model.getPrimaryKeyName(), result.aggregates().toMap(), result.asOf(), offsets, null));
            result.included()
                    .forEach((keyName, read) -> answers.add(new KeyAnswer(
                            keyName,
                            read.aggregates().toMap(),
                            read.asOf(),
                            offsets,
                            new KeyAnswer.Interval(
                                    subtractMillis(sentNanos, read.stalenessMillis()), receivedNanos, null))));
            return answers;
        }
        Position event = Objects.requireNonNullElse(result.originalPosition(), result.position());
        result.features().forEach((keyName, key) -> {
            Map<String, @Nullable Object> values = key.aggregates().toMap();
            answers.add(
                    model.isSecondaryKey(keyName)
                            ? new KeyAnswer(
                                    keyName,
                                    values,
                                    key.asOf(),
                                    Map.of(),
                                    new KeyAnswer.Interval(
                                            subtractMillis(sentNanos, key.stalenessMillis()), receivedNanos, event))
                            : new KeyAnswer(
                                    keyName, values, key.asOf(), Map.of(event.partition(), event.offset() - 1), null));
        });
        return answers;
    }

    /** Passes the fields that only a scorer's events have. */
    private void forEachOwnField(ScorerFields fields, BiConsumer<String, Object> action) {
        action.accept(ACCOUNT, formatAccount(fields.account()));
        action.accept("country", fields.country());
        action.accept("channel", fields.getChannel());
        if (hasDerivedFields) {
            action.accept("event_time", fields.timeMillis());
            action.accept("amount_squared", fields.getSquaredAmount());
        }
        if (fields.device() != ScorerFields.NO_DEVICE) {
            action.accept("device", "d" + keys.getCardNumber(fields.device()));
        }
    }

    private String formatAccount(int account) {
        return "a" + keys.getCardNumber(account);
    }

    private static Map<Integer, Long> toOffsets(Position position) {
        return Map.of(position.partition(), position.offset());
    }

    private static long subtractMillis(long nanos, long millis) {
        return nanos - TimeUnit.MILLISECONDS.toNanos(millis);
    }
}
