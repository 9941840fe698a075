package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Selects a page of a primary key's events. Immutable.
 *
 * @param cursor that of the previous page, or null for the newest events
 * @param fromMillis the lowest event time to list
 * @param toMillis the event time from which events are left out
 */
public record ListRequest(String key, int limit, @Nullable String cursor, long fromMillis, long toMillis) {
    public static final int DEFAULT_LIMIT = 100;
    public static final int MAX_LIMIT = Limits.MAX_LISTED_EVENT_COUNT;

    /** Selects the last {@link #DEFAULT_LIMIT} events of the primary key value {@code key}. */
    public static ListRequest forKey(String key) {
        return new ListRequest(key, DEFAULT_LIMIT, null, 0, Long.MAX_VALUE);
    }

    /** {@code newLimit} is 1 to {@link #MAX_LIMIT}. */
    public ListRequest withLimit(int newLimit) {
        return new ListRequest(key, newLimit, cursor, fromMillis, toMillis);
    }

    public ListRequest withCursor(@Nullable String newCursor) {
        return new ListRequest(key, limit, newCursor, fromMillis, toMillis);
    }

    /** Leaves out the events before {@code millis}, in epoch milliseconds. */
    public ListRequest withFrom(long millis) {
        return new ListRequest(key, limit, cursor, millis, toMillis);
    }

    /** Leaves out the events at or after {@code millis}. */
    public ListRequest withTo(long millis) {
        return new ListRequest(key, limit, cursor, fromMillis, millis);
    }

    /** Leaves out the key, which can be sensitive. */
    @Override
    public String toString() {
        return "ListRequest[limit=%s, cursor=%s, fromMillis=%s, toMillis=%s]"
                .formatted(limit, cursor, fromMillis, toMillis);
    }
}
