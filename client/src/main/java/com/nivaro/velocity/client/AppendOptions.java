package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.frame.FeatureRequest;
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
 * @param featureSet the name of the schema's feature set whose values to return in {@link AppendResult#features}, or null
 * @param featuresTimeout for how long after its arrival at a node the append may wait for the secondary keys of that set
 */
public record AppendOptions(
        @Nullable Duration timeout,
        List<String> include,
        boolean excludeCurrent,
        @Nullable String featureSet,
        Duration featuresTimeout) {
    private static final Duration DEFAULT_FEATURES_TIMEOUT = Duration.ofMillis(FeatureRequest.DEFAULT_TIMEOUT_MILLIS);
    private static final Duration MAX_FEATURES_TIMEOUT = Duration.ofMillis(FeatureRequest.MAX_TIMEOUT_MILLIS);

    public static final AppendOptions DEFAULTS = new AppendOptions(null, List.of(), false);

    public AppendOptions {
        include = List.copyOf(include);
        if (featuresTimeout.isNegative() || featuresTimeout.compareTo(MAX_FEATURES_TIMEOUT) > 0) {
            throw new IllegalArgumentException("featuresTimeout must be 0 to %s ms, but is %s"
                    .formatted(FeatureRequest.MAX_TIMEOUT_MILLIS, featuresTimeout));
        }
    }

    /** Creates options without a feature set. */
    public AppendOptions(@Nullable Duration timeout, List<String> include, boolean excludeCurrent) {
        this(timeout, include, excludeCurrent, null, DEFAULT_FEATURES_TIMEOUT);
    }

    public AppendOptions withTimeout(Duration requestTimeout) {
        return new AppendOptions(requestTimeout, include, excludeCurrent, featureSet, featuresTimeout);
    }

    public AppendOptions withInclude(List<String> keyNames) {
        return new AppendOptions(timeout, keyNames, excludeCurrent, featureSet, featuresTimeout);
    }

    public AppendOptions withExcludeCurrent(boolean value) {
        return new AppendOptions(timeout, include, value, featureSet, featuresTimeout);
    }

    /** Asks for the values from before the event of every key of the set {@code name}; for none if it is null. */
    public AppendOptions withFeatureSet(@Nullable String name) {
        return new AppendOptions(timeout, include, excludeCurrent, name, featuresTimeout);
    }

    /** A secondary key that is not ready within {@code value}, by default 15 ms, is in {@link AppendResult#missing}. */
    public AppendOptions withFeaturesTimeout(Duration value) {
        return new AppendOptions(timeout, include, excludeCurrent, featureSet, value);
    }

    @Nullable
    FeatureRequest createFeatureRequest() {
        return featureSet == null ? null : new FeatureRequest(featureSet, (int) featuresTimeout.toMillis());
    }
}
