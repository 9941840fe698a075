package com.nivaro.velocity.client;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Options of an append. Start from {@link #DEFAULTS}.
 *
 * @param timeout null for the client's timeout
 * @param include names of secondary keys whose aggregates to return too, reflecting the event
 */
public record AppendOptions(@Nullable Duration timeout, List<String> include) {
    public static final AppendOptions DEFAULTS = new AppendOptions(null, List.of());

    public AppendOptions {
        include = List.copyOf(include);
    }

    public AppendOptions withTimeout(Duration requestTimeout) {
        return new AppendOptions(requestTimeout, include);
    }

    public AppendOptions withInclude(List<String> keyNames) {
        return new AppendOptions(timeout, keyNames);
    }
}
