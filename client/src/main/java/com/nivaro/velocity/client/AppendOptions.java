package com.nivaro.velocity.client;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Options of an append. Start from {@link #DEFAULTS}.
 *
 * @param timeout null for the client's timeout
 * @param include names of secondary keys whose aggregates to return too, reflecting the event
 * @param excludeCurrent whether to return the primary key's aggregates from just before the event. A duplicate then
 *     replays the first answer's aggregates or has none, and its included keys are missing; see {@link
 *     AppendResult#hasAggregates}.
 */
public record AppendOptions(@Nullable Duration timeout, List<String> include, boolean excludeCurrent) {
    public static final AppendOptions DEFAULTS = new AppendOptions(null, List.of(), false);

    public AppendOptions {
        include = List.copyOf(include);
    }

    public AppendOptions withTimeout(Duration requestTimeout) {
        return new AppendOptions(requestTimeout, include, excludeCurrent);
    }

    public AppendOptions withInclude(List<String> keyNames) {
        return new AppendOptions(timeout, keyNames, excludeCurrent);
    }

    public AppendOptions withExcludeCurrent(boolean value) {
        return new AppendOptions(timeout, include, value);
    }
}
