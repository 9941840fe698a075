package com.nivaro.velocity.client;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An event to append. Immutable: each {@code with} method returns a copy. */
public final class Event {
    private final String id;
    private final boolean hasTime;
    private final long timeMillis;
    private final @Nullable FieldValue fields;

    private Event(String id, boolean hasTime, long timeMillis, @Nullable FieldValue fields) {
        this.id = id;
        this.hasTime = hasTime;
        this.timeMillis = timeMillis;
        this.fields = fields;
    }

    /** Starts an event. Its stream, primary key and {@code id} identify it, and it takes effect at most once. */
    public static Event withId(String id) {
        return new Event(Objects.requireNonNull(id, "id"), false, 0, null);
    }

    /** Sets the event's time in epoch milliseconds. The default is the time at which it is logged. */
    public Event withTime(long epochMillis) {
        return new Event(id, true, epochMillis, fields);
    }

    public Event with(String fieldName, String value) {
        return new Event(id, hasTime, timeMillis, FieldValue.of(fieldName, value, fields));
    }

    /** Sets an {@code int} or {@code timestamp} field. */
    public Event with(String fieldName, long value) {
        return new Event(id, hasTime, timeMillis, FieldValue.of(fieldName, value, fields));
    }

    public Event with(String fieldName, boolean value) {
        return new Event(id, hasTime, timeMillis, FieldValue.of(fieldName, value, fields));
    }

    public String getId() {
        return id;
    }

    boolean hasTime() {
        return hasTime;
    }

    long getTimeMillis() {
        return timeMillis;
    }

    @Nullable
    FieldValue getFields() {
        return fields;
    }
}
