package com.nivaro.velocity.testkit.scorer;

import java.util.Comparator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An acknowledged event, as the model sees it. No decision but its guard has changed it. */
record ModelEvent(
        ScorerFields fields, boolean declined, int partition, long offset, long sentNanos, long acknowledgedNanos) {
    /** By time, and in log order within a millisecond. */
    static final Comparator<ModelEvent> TIME_ORDER =
            Comparator.comparingLong(ModelEvent::getTimeMillis).thenComparingLong(ModelEvent::offset);

    long getTimeMillis() {
        return fields.timeMillis();
    }

    /** Returns a reader of the field, whose result is null if the event lacks it. A key is its number, as an Integer. */
    static Function<ModelEvent, @Nullable Object> findField(String name) {
        return switch (name) {
            case "account" -> event -> event.fields.account();
            case "card" -> event -> event.fields.card();
            case "merchant" -> event -> event.fields.merchant();
            case "device" -> event -> event.fields.device() == ScorerFields.NO_DEVICE ? null : event.fields.device();
            case "country" -> event -> event.fields.country();
            case "channel" -> event -> event.fields.getChannel();
            case "amount" -> event -> (long) event.fields.amount();
            case "amount_squared" -> event -> event.fields.getSquaredAmount();
            case "time", "event_time" -> ModelEvent::getTimeMillis;
            case "declined" -> ModelEvent::declined;
            case "outcome.approved" -> event -> !event.declined;
            case "fraud" -> _ -> false;
            case "captured", "released", "refunded" -> _ -> 0L;
            default -> throw new IllegalArgumentException("the scorer's model has no field '%s'".formatted(name));
        };
    }
}
